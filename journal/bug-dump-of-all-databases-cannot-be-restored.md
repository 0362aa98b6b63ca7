# A dump of all databases could not be restored

Found by an independent model's test.

Its header sets the global `innodb_stats_auto_recalc`, and it has `CREATE DATABASE IF NOT EXISTS mysql`. Both were refused, and now do nothing.
The dump has no accounts, because the cluster keeps none in tables; a backup has them.

**Test.** `test/repro/regression/dump_of_all_databases_cannot_be_restored.py`, which fails on 443ddc7.
