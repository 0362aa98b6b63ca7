# Name resolution

## Problem

go-mysql-server's binder resolves names by its own rules. The first release patched single cases in the syntax tree and refused others.
Reading the binder showed that the faults have few causes, and that each cause has many forms:

| Cause | Example |
|---|---|
| Names match without letter case, and `HAVING` finds columns without their table | `GROUP BY b.x HAVING SUM(b.x + 1) > 0` in a join gives error 1054 |
| Aggregates are identified by their text, also across query blocks | An inner `SUM(x)` can become the outer one |
| `USING` is forgotten by the next join, and compares names with letter case | `a JOIN b USING (id) JOIN c USING (id)` |
| A CTE is visible after its query, and hides `database.table` | |
| `ON DUPLICATE KEY UPDATE` sees only the select list | Error 1054 for a valid statement |
| Views are expanded in a callback, after our pass over the tree | A CTE over a view with `UUID()` was evaluated twice |

## Options

1. Patch each form. Without the catalog, a patch cannot know whether a name is a column or an alias, so each one was a guess from
   the statement's text. There were about 600 lines of these.
2. Correct the bound plan. By then the binder has failed, or has lost what the name was.
3. Write a binder. That is a second planner.
4. Resolve the names first, with the catalog, and hand the binder a tree in which every name is unique. This is package `resolve`.

Option 4 also gave exact column privileges, writes through views, and error 1356, because one pass knows every reference.

`HAVING` needed one more step, since the binder resolves it in a scope that lacks columns. Its operands are bound as hidden children of
the first select item, and `HAVING` reads the results.

## What MySQL does

I wrote the rules from memory of `Item_field::fix_fields` and `find_order_in_list`, and a generator of statements with unqualified names,
hidden aliases and `USING`. Its first 8,000 statements had 189 different answers. The rules that I had wrong:

- `GROUP BY name` prefers a column to an alias, but not if two tables have that column, even when `USING` merges them. It also prefers
  the alias of a column of a merged view, but only the last alias of that column. We refuse the repeated case.
- A key of `GROUP BY` or `ORDER BY` is compared with the select items before it is resolved, so `ABS(x)` finds `ABS(b.x)` although `x`
  is ambiguous.
- `IN` and `EXISTS` drop a `GROUP BY` without aggregates, before `ONLY_FULL_GROUP_BY` is checked.
- The row alias of an `INSERT` into a view has the names of the table's columns.
- `COUNT(*)` in the `WHERE` of a subquery can be an aggregate of the outer query.

The generator compares the table after each write, which the older one did not. That found two faults outside name resolution:

- `UPDATE t SET c = (SELECT ... FROM (SELECT * FROM t) d ...)` read its own writes. Such values are now evaluated before the first write.
  Caching the derived table would not do, because joins merge it.
- A sorted `UNION` found its columns by ascending id, so a plain column after a computed one was confused with it.

It also finds faults of MySQL, about 1 in 5,000 statements. I checked each by moving the subquery to the select list, or by removing `DISTINCT`.

## What failed

- Wrapping a recursive CTE in a derived table of its own lost outer references. It now stays in a `WITH` clause of the block that reads it.
- Planning every upsert with the analyzer, over a derived table of its operands, took 1 ms where the old code took 0.08 ms. Now only
  an upsert with a subquery does.

## Cost

Time of a statement without a cached plan, on an empty table of six columns. Medians of three alternating runs on a machine with a load
average of 70 on 32 cores; the allocations are exact.

| Statement | Before | After | Allocations before | After |
|---|---|---|---|---|
| Point read of one column | 81 µs | 87 µs | 405 | 445 |
| Point read of `*` | 98 µs | 114 µs | 446 | 521 |
| Join with `GROUP BY` and `HAVING` | 459 µs | 474 µs | 2,062 | 2,184 |
| `INSERT IGNORE` of 1,000 rows | 23 ms | 17 ms | 105,203 | 104,236 |
| Upsert of one row (after: one later run) | 84 µs | 182 µs | 344 | 527 |

`INSERT` no longer goes through the binder's own code for it. A cached plan pays none of this.
