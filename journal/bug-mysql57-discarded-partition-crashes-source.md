# A recopy of a table with a discarded partition crashes MySQL 5.7.20

Found by an independent model's test.

**Cause.** That version aborts when a query reads a discarded partition, and the automatic recopy sends such a query.

**Fix.** The streamed `DISCARD` blocks the table without a query, also if it already waits for a recopy. The other causes that need an operator now block such a table too.

**What failed.** Probing the partition first crashes the source as well.

**Limit.** A first load, or an operator's `recopy`, before the import still reads the partition (`test/repro/open/progress/mysql57_load_reads_discarded_partition.py`).

**Test.** `test/repro/regression/mysql57_discarded_partition_crashes_source.py`.
