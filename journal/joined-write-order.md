# Joined writes and stateful calls: fix, reject or leave to the plan

**Problem.** Four statements left other rows or counts than MySQL 8.4. It was unknown which of them MySQL defines.

**Method.** A generator wrote deletions and updates of two to four tables with `CASCADE`, `SET NULL`, `RESTRICT`, triggers, all join kinds and subqueries.
After a difference, MySQL ran the statement again under `JOIN_PREFIX` and `JOIN_ORDER` hints for the permutations of its tables, and under several optimizer switches.
Five seeds gave 15,000 statements. The fixes were developed on the same seeds.

| Result against MySQL's default plan | 637b8e9 | Now |
|---|---|---|
| Equal | 13,833 | 13,867 |
| Error 1235 | 821 | 824 |
| Equal to another plan of MySQL | 274 | 274 |
| MySQL's plans disagree, and none gives this result | 38 | 29 |
| Different, although the tried plans agree | 34 | 6 |

The last six update a row with several partners, whose order MySQL does not define. Of the rejections, 820 are the existing one of an `UPDATE` that reads a column
which it has assigned earlier; the generator writes many of those. Two statements that were equal now follow another plan of MySQL, and one is rejected.

## Fixes

- **Consecutive outer joins keep their order.** So a 1:1 child after a 1:n child is not a constant table, and its row is left to the cascade.
- **A constant table is first wherever it appears.** A target that precedes it in the text reads its old value in the first joined row, and the new one afterwards.
- **A column that is only a lookup key does not delay its table's update.** The join is then buffered, so that it still sees the old keys.
- **The first table of a nested outer join is an immediate target**, and `STRAIGHT_JOIN` within it is obeyed.
- **Where the join must be read first**, the first row of each immediate target is counted and fires its triggers. The statement is undone with error 1235 if a cascade
  sets a later target's row to NULL or deletes only some of those rows. That rejected three more of about 9,000 deletions.

## Wrong guesses

- "An outer-joined table follows its whole left side", and then "follows its predecessor". Each broke a statement with a constant table. The evidence for both came
  from the generator: `JOIN_PREFIX` alone did not reach the other plans of a join with a constant table, and `JOIN_ORDER` did.
- "The first table is updated at once unless its own conditions read the assigned column." That broke 4 of 4,000 statements. A filter that compares the column with
  another table delays the update, even of a constant table.
- Rejecting every read-first deletion whose cascade reaches an immediate target. It would reject `DELETE o, i ... WHERE o.id = 1 AND EXISTS (...)` over its count alone.

## Left to the plan

Where MySQL selects the first table by cost, its own result changes with the statistics. joined_write_plans.txt records MySQL giving Transload's rows under
`JOIN_PREFIX`, for a `DELETE` and an `UPDATE`. A rejection would cover `DELETE p, c FROM p JOIN c`. Forcing a first table would remove most of the 29, but could scan and
lock a whole table that an index spares today, so it was not built.

## RAND(seed) and functions with side effects

82 statement forms ran with two seeds, two counting functions and a function that reads the target. Many early differences were only MySQL's scan of a covering index;
they vanished when that index had the order of the primary key. The rest:

| Form | Outcome |
|---|---|
| A seed in `IN` with a union, join, aggregate or unindexed column | Error 1235 |
| A function with side effects in `IN` with a join or aggregate, or compared with a constant | Error 1235 |
| Either one in a column of a merged derived table that is read twice | Error 1235 |
| Other differences of functions, including all of the one that reads the target | Equal to MySQL under an optimizer switch or hint |

Rejecting every seed in a subquery or derived table was wider than the bug: scalar subqueries, `EXISTS` and materialized tables all agreed.
The analysis of a function had missed `@n := ...` and `SELECT ... INTO @n`; both now count as side effects.

**Tests.** joined_write_plans.txt in internal/sql/engine/testdata, `TestWriteWithUnknownCallCountIsRejected` and `TestPostponedDeletionThatCascadesToTargetIsUndone`.

**Cost.** One more walk of a write's plan when it is built. Speed was not measured. No format changes.
