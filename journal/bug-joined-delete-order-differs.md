# A joined DELETE deleted in another order than MySQL

Found by an independent model's fuzzer, in about 16% of its joined deletions over tables with cascades.

**Symptom.** Other rows, triggers, counts or error 1451.

**Cause.** MySQL deletes from its constant tables and from the next table as soon as a joined row has them, even if a cascade of that joined row has just removed the row.
The other targets follow in the order of the join tree, in which `RIGHT JOIN` swaps its operands, and each by its primary key. Here only one table was immediate,
constant tables were ignored, so were the cascades of a table to itself, and the others followed in the order of the join's rows.

**Fix.** `joinOrder` derives the tables whose position MySQL cannot choose, and `interleaveDeletion` makes the planner read them first.

**Siblings.** A fuzzer ran 36,000 deletions of up to four tables with `CASCADE`, `SET NULL`, `RESTRICT`, triggers, views and subqueries. On MySQL 8.4 it also ran each with every
`JOIN_PREFIX` hint and several optimizer switches. The counts are those of statements with any difference from MySQL's default plan, without refusals:

| Statements | Count | Differed before | Differ now |
|---|---|---|---|
| All tried plans agree | 25,342 | 2,010, of them 166 in rows | 41, of them 7 in rows |
| The same with a view or derived table, which ignores the hints | 8,669 | 669 | 125 |
| MySQL's plans disagree | 1,989 | 1,078 | 622 |

24 statements agreed before and do not now. Those that were examined depend on which of several tables MySQL reads first.

**Open.** If MySQL chooses the first table by cost, the join is still read before the first deletion. A refusal would reject ordinary statements such as
`DELETE p, c FROM p JOIN c`. An unindexed subquery on a cascading child also disables the immediate deletions.

**What failed.** Always reading a child directly after its constant parent fired triggers that MySQL usually skips if another table precedes the child.
A constant target within a nested join was read again after its deletion, which lost joined rows; `readsTargetsInOrder` now falls back to reading first.

**Test.** joined_deletion_order.txt in internal/sql/engine/testdata, recorded on MySQL 8.4. [joined-write-order.md](joined-write-order.md) continues with the open forms.

**Cost.** The keys of the delayed targets are sorted. No format changes.
