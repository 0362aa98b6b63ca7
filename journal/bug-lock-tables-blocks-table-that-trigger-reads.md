# LOCK TABLES blocked a table that a trigger reads

Found by an independent model's test.

[The expansion of triggers](bug-table-lock-differences.md) first locked every table of a write exclusively, which blocked shared locks on the source of `INSERT ... SELECT`.
Subqueries now get shared locks. All joined tables of a multi-table UPDATE or DELETE still get exclusive ones.

**Test.** `test/repro/regression/lock_tables_blocks_table_that_trigger_reads.py`, which failed before this fix.
