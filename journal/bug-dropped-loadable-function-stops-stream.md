# DROP FUNCTION of a loadable function stopped the stream

Found by a tester.

**Cause and fix.** The stream took it for a stored function, which needs a database. It now skips such a statement, and the `CREATE FUNCTION ... SONAME` too.

**Test.** `TestLoadableFunctionsDoNotStopStream`. **Cost.** None.
