# A long read blocked the source behind DDL on another table

Found by an independent model's test.

A read yielded only to statements that name its table. It now also yields to any flush, to DDL on its database or on a table that a foreign key relates to it, and to any exclusive request for its table that the Performance Schema shows. A backup therefore restarts a copy that needs a single snapshot.

**Test.** `test/repro/regression/load_read_blocks_source.py`.
