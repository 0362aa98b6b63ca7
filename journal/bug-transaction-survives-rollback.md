# A transaction survived a rollback and a second cutover

Found by an independent model's test.

**Symptom.** The late COMMIT stored stale row images over the source's acknowledged writes, and broke a unique key.

**Cause.** The stream takes no locks, and a commit checked only the gate's present mode.

**Fix.** The epoch keeps a chain of `GatePeriod`s. A transaction notes the period of its first lock on each table. Each later lock, and the
submission under the epoch's mutex, fail with 1213 if `AcceptsUpstream` of that database has changed since. The check travels in the
context, so large transactions and every commit of a schema change pass through it. Databases outside the migration, and a rollback that
is aborted before the source is unfenced, are unaffected.

**Siblings.** Shared locks, spilled transactions and all DDL on tables, including partition DDL and ADD UNIQUE.

**Cost.** One more cause of 1213. No format changes.

**Test.** `test/repro/regression/transaction_survives_rollback.py`, which fails on 443ddc7.
