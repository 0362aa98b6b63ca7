# A replay skipped the source's writes after a rollback

Found by an independent model's test of an earlier fix (`replay_skips_source_writes_after_rollback.py`).

[The earlier fix](bug-rollback-makes-retained-binlog-unreadable.md) assumed that they follow the whole binlog, but unmigrated databases stay writable. A dump that lacks them now ends at the first transaction after the rollback.

**Cost.** Such a transaction is unreachable even if it preceded the source's first write.

**Test.** `test/repro/regression/replay_skips_source_writes_after_rollback.py`.
