# DISCARD TABLESPACE stopped the stream, and CREATE TABLE ... SELECT gained defaults

Both were found by a tester's random DDL.

**Cause and fix.** The copy that follows `DISCARD TABLESPACE` got error 1814, which stopped the migration. It now blocks that table and names the remedy. At first it blocked every table being copied (`discarded_tablespace_blocks_other_tables.py`). A probe with `LIMIT 1` then missed a later partition (`discarded_partition_blocks_other_tables.py`), and blocking all partitioned tables in that case blocked intact ones (`discarded_partition_blocks_other_partitioned_tables.py`). Each partition and subpartition is now probed.
MySQL logs `CREATE TABLE ... SELECT` as a definition, in which a nullable column without `DEFAULT` has none. The stream gave it `DEFAULT NULL`, so the cutover was refused. It now takes the defaults from the text read as a definition. Copying such a table instead refused reads after an ordinary `SELECT MAX(id)`.

**Tests.** `TestDroppedDefaultAndDiscardedTablespace`, `TestDiscardedPartitionBlocksOnlyItsTable`. **Cost.** None.
