# Strings with many commas made a keyless load from MySQL 5.7 quadratic

Found by a tester of [the fix for large documents](bug-mysql57-keyless-json-stops-load.md), which caused it.

**Cause.** The estimate of a document's values counts the commas in its strings too. With a limit of 1,024, ordinary 2 KB rows were each read again by their offset.

**Fix.** The estimate applies only beyond 1 MiB, and so to at most 256 rows. Below that, the exact count decides.

**Test.** `TestLargeDocumentsWithoutKeyKeepTheirTypes`. **Cost.** Documents of up to 4,096 values are as slow as before both fixes.
