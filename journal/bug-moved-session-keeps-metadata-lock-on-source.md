# A moved session kept a metadata lock on the source

Found by an independent model's test.

Without autocommit, a call of a function or a read of a MyISAM table holds its lock although MySQL reports no transaction. The session moved, and its idle
connection blocked the reverse stream's DDL and the rollback. The export now ends that transaction, for one more statement.

**Test.** `test/repro/regression/moved_session_keeps_metadata_lock_on_source.py`, which fails on 443ddc7.
