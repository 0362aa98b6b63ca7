# Weaker locks than InnoDB's

Script: `weaker_row_locks_than_innodb`, a known issue with three cases. It stays open for the last two.

**Fixed.** In READ COMMITTED, no subquery of a write took a lock. InnoDB omits it only for `INSERT ... SELECT` and a single-table `UPDATE`; see `mayReadSnapshot`.
`LOCK TABLES` also missed the tables of a trigger that was created during its wait, and its holder got error 1100. Scenarios in test/isolation compare both with MySQL.
The cost is that such writes block as they do in MySQL.

Renaming a table that only a foreign key without a cascade locks fails in MySQL too, with error 1099. The cluster gave 1100.

**Not built.**

- A gap lock that reaches the neighboring rows needs two more seeks for each scan, and blocks only inserts that the scan could not have seen.
- Uncommitted rows are private to their transaction on the leader, so READ UNCOMMITTED cannot show them. Error 1235 would fail ordinary reports whenever a writer is open.

**Tried and undone.** `SELECT DISTINCT k ... WHERE k = 5 FOR UPDATE` locks one row of the group. Locking all of them differed from MySQL, which locked one row too in the tested table.
