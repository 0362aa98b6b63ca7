# A table lock survived a rollback

Found by an independent model's test.

[The check of write authority](bug-transaction-survives-rollback.md) covered transactions but not LOCK TABLES, whose holder then wrote back a stale balance.
The session now notes its period too, and loses its locks with 1152.

**Test.** `test/repro/regression/table_lock_survives_rollback.py`, which fails on 443ddc7.
