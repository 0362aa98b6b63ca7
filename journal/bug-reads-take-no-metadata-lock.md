# A repeated read returned another table's rows

Found by an independent model's test.

After a RENAME swap, or `DROP n, ADD n`, a REPEATABLE READ transaction silently read other values, because names resolve in the newest catalog. Such a read now
gets 1412, on any node; `test/repro/regression/repeated_read_after_ddl.py` checks that.

`reads_take_no_metadata_lock.py` still fails. It asks that DDL wait for plain reads and that those wait for LOCK TABLES. Reads run on any node, so that needs a
lock on the leader for each, and it contradicts the promise that plain reads never wait for DDL.
