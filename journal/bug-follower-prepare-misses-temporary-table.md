# A follower prepared statements without the temporary tables

Found by an independent model's test.

It described each statement in its own session, which lacks them, and answered 1146 or with a hidden table's columns. The leader now reports whether the session has any,
and then describes for `COM_STMT_PREPARE` and `COM_FIELD_LIST`. A leader of 443ddc7 would execute such a request. It never reports temporary tables, so it gets none.

**Test.** `test/repro/regression/follower_prepare_misses_temporary_table.py`, which fails on 443ddc7.
