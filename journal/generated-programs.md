# Generated stored programs

## Problem

Only transcripts covered stored programs, and each new probe found a fault. Three strict-mode errors and the locking of `SELECT ... INTO` were known to differ.

## Method

Every generated program declares the same variable names with random types, so a context-free grammar needs no symbol table. A trace variable
records the path and the values. A differing case is reduced by deleting statements, which turns about 10 KB into one or two lines; without that, triage was impractical.

| Run | Equal statements | Differing cases |
|---|---|---|
| After the first fixes, seed 1 | 2,101 | 32, at which the run stopped |
| Seed 2 | 20,464 | 31, stopped |
| Seed 3 | 36,709 | 15 |
| Seed 4, with `ON UPDATE` and a generated column added to the table | 23,022 | 32, stopped |
| Seed 5 | 43,847 | 20 |
| Seed 6 | 40,557 | 28 |
| Seed 7 | 54,854 | 11 |
| Seed 8 | 54,744 | 4 |

docs/reference/sql-compatibility.md has the last runs. Part of the decline comes from the grammar, which now avoids the listed faults of MySQL and two known differences.

## Decisions

- **Strict mode is a scope, not a flag of a statement.** A strict write reaches the conditions and `IGNORE` writes of what it invokes, and a strict assignment also
  reaches `SELECT` and `SET`. Three special cases would have fixed the known differences and missed the others.
- **`SELECT ... INTO` evaluates its own select list.** MySQL assigns each item before it evaluates the next, so `SELECT b, a INTO a, b` does not swap. Wrapping the items in
  an assigning function would also have run under `ORDER BY` of an alias, so the final projection is detached from the plan instead.
- **No handler catches error 1235.** `CONTINUE HANDLER FOR SQLEXCEPTION` had turned each refusal into a silent difference.
- **A complete result set is ended only before an error.** Ending it at once made a follower, which adds its own end packet, send two.

## Wrong guesses

- A function's string result seemed to convert to a number without a warning. The test value had two bytes after the number, for which MySQL omits the warning of any `VARCHAR`.
- A failed `SET NEW.column` seemed to leave NULL. It leaves NULL, the old value or a partial result, by the kind of expression, so a handler for it is refused.
- MySQL's crashes seemed to come from `UPDATE IGNORE` alone. About 1% of the cases crash 8.4.2 without it, so each session has its own server and restarts it.
