# A follower's transaction lost its metadata locks

Scripts: `call_through_follower_releases_metadata_lock`, `paused_follower_loses_metadata_lock`. A known issue, reproduced by an independent model's tests.

**Cause.** Only the follower knew the locks of its reads. It released them before `CALL` and `ROLLBACK TO SAVEPOINT`, and DDL ignores a silent node. A read of a dropped table or column
then failed while it was planned, before the fallback to the snapshot's catalog.

**Fix.** Each forwarded statement carries the locks, and the leader's session adopts them. A `CALL` is preceded by an empty statement, so that the locks have no gap.
A plain read that fails for a missing name is planned on the snapshot's catalog if DDL has passed one of its transaction's locks.

**Remaining.** READ COMMITTED has no such catalog, so a transaction that DDL has passed sees the new definitions. DDL [no longer passes later readers](bug-ddl-passes-later-reader.md).

**Cost.** The names in each request, which earlier releases ignore, and one round trip for a `CALL` after reads on a follower.
