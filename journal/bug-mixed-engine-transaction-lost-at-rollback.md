# A transaction on MyISAM and InnoDB lost rows at the rollback

Found by an independent model's test (`mixed_engine_transaction_lost_at_rollback.py`).

**Symptom.** The old source recorded the GTID after the MyISAM row and stopped.

**Cause.** All rows had one GTID, which MySQL ends with the first nontransactional statement.

**Fix.** Each table outside InnoDB gets its own GTID, before the InnoDB rows. All of them still commit in one log entry.

**Siblings and limits.** Triggers, MEMORY tables and transactions in files are covered. The cluster also accepts the order that MySQL refuses with 1785. A replay can stop between the GTIDs of one transaction.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "mixed engines").

**Cost.** [Entry version 8](entry-version-8.md). One more pass over the rows for each such table, and a replica applies these GTIDs serially.
