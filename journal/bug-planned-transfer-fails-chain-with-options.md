# A planned leader change could fail a chain that began with options (K112)

**Found by** an independent model's reading.

**Cause.** The client's node splits `COMMIT AND CHAIN` only if it knows the transaction's characteristics, and it gave up at any option of `START TRANSACTION`.

**Fix.** `READ WRITE` and `WITH CONSISTENT SNAPSHOT` leave them known, so such a chain is split too. A chain after `CALL`, or in a stored program, still has the age of its first transaction.

**Test.** `TestChainOfAReadWriteTransactionIsSplit`. **Cost.** None.
