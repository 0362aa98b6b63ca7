# A non-ASCII byte in an ascii column stopped the load of a dump

Found by a tester. **Cause.** A new check of clients' values also applied to dumps, but MySQL 5.7 and 8.0.21 store such bytes.

**Fix.** That check was undone. **Test.** `TestASCIIColumnKeepsDumpedBytes`. **Cost.** None.
