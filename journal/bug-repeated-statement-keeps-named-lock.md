# A statement locked each table only at its first use

Scripts: `repeated_statement_keeps_named_lock`, `statement_fails_when_it_meets_ddl_midway`, `write_reads_table_without_metadata_lock`, `function_reads_state_inside_lock_tables`,
from an independent model's tests.

**Cause.** A statement could meet DDL or `LOCK TABLES` after it had read rows or had effects. It then ran again with those effects, failed, or kept a snapshot from inside the table lock.
The plain reads of a write kept no metadata lock.

**Fix.** A plan lists the tables, views and functions that its triggers and functions may use. A statement that writes or locks first takes an intention lock on all of them, in the order
that DDL uses. A plain read passes them to its first `LockForRead`. Undoing named locks and temporary tables instead would have fixed only the first script.

**Siblings.** `LOAD DATA` and writes with programs also lock the tables of their foreign keys first (a scenario in test/isolation).
The values of `SET` and `CALL` lock their tables one after another, so a repetition also releases the named locks that the first attempt has taken.

**Cost.** One more lock request for each table, except for a write of one table without programs. As in MySQL, DDL waits for a transaction whose trigger could have used its table.
