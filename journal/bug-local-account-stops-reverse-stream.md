# A statement on a local account stopped the reverse stream

**Found by** an independent model's test.

**Symptom.** `ALTER USER` on an account from before the cutover stopped the old source with error 1396.

**Cause.** The source never got its `CREATE USER`.

**Fix.** Such a statement is logged with a marker. The old source's connection gets a statement without effect of the same length in its place; other replicas and a point-in-time recovery execute it. A statement that names both kinds of account gets error 1235 until `migrate finish`.

**Rejected without a trial.** Leaving it out of the binlog would make a recovery restore a dropped account. Creating the account on the source would give it access there.

**Test.** `TestStatementsOnLocalAccountsBypassTheOldSource`.

**Cost.** The new refusal. A node of an earlier release sends the statement unchanged.
