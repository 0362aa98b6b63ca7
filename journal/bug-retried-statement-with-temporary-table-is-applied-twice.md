# The rows of a failed statement were applied

Script: `retried_statement_with_temporary_table_is_applied_twice`.

- **Found by** an independent model's test.
- **Symptom.** An `INSERT` failed with 1205 and was repeated. The cluster had its first rows twice after the cutover.
- **Cause.** MySQL 8 keeps the rows of a rolled-back statement in the binlog if a program in it created or dropped a temporary table. The events have no mark of the failure.
- **Fix.** Every row of a statement that may run such a trigger or function, or a trigger that the account cannot see, is [confirmed](unconfirmed-rows.md) in all columns. The rows are served until then: hiding them would make the tables of such a trigger unreadable.
- **Siblings.** A function, a procedure that either calls, an unmigrated program, and a prepared XA transaction.
- **Tests.** The script, and `TestMisleadingRowsEventsAreRepaired`.
- **Cost.** The binlog does not show which statements call a function. One such function therefore has every written row looked up, and a written table without any index compared in the freeze.
