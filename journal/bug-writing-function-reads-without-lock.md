# Functions and triggers lost updates

Scripts: `writing_function_reads_without_lock`, `trigger_subquery_deadlocks_on_its_own_counter`, `serializable_write_reads_snapshot_under_autocommit`, from an independent model's tests.

**Cause.** MySQL opens a table for writing if any statement of the function or trigger writes it, so a subquery of `SET`, `IF` or `RETURN` locks its rows exclusively.
Here it took a shared lock, or none below `SELECT`. At SERIALIZABLE, an autocommit statement read the snapshot even if it wrote.

**Fix.** `listExclusiveTables` gives those subqueries, and plain reads at SERIALIZABLE, exclusive locks. An autocommit statement whose programs may write locks its plain reads at SERIALIZABLE.

**Siblings.** A `SELECT ... INTO` between a locking `SET` and a second function dropped the shared lock. Scenarios in test/isolation compare both with MySQL at each level.

**Cost.** Such calls queue, as in MySQL. Unlike MySQL, this ignores aliases, and so may lock more.
