# A recopy of a table with a discarded partition crashes MySQL 5.7.20

Found by an independent model's test.

**Cause.** That version aborts when a query reads a discarded partition, and the automatic recopy sends such a query.

**Open.** Probing the partition first crashes it too. Blocking the table from the streamed statement alone was not tried.

**Test.** `test/repro/open/progress/mysql57_discarded_partition_crashes_source.py`.
