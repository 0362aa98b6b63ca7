# Index DDL kept restarting a keyless table with JSON

Found by an independent model's test.

Such a table kept no prefix, because its first scan may omit rows. The prefix's proof of exactness does not depend on the order, so it now keeps one; if rows were omitted, the overlap check restarts it as before.

**Test.** `test/repro/regression/index_ddl_restarts_keyless_load.py`.
