# Independent check of writes and DDL validation

Someone who did not write the fixes of [implicit values](implicit-values-in-writes.md), [rejected keys](keys-that-mysql-rejects.md) and
[joined writes](joined-write-order.md) sent generated statements to MySQL 8.4.2, to release 637b8e9 and to a follower of three nodes.
A regression is a case in which only 637b8e9 agreed with MySQL.

| Generator | Cases | Result |
|---|---|---|
| `TIMESTAMP` histories with binary parameters, and procedures created under other settings | 639 steps on 8.4, 626 on 5.7.20 | 8 differed: 3 zero defaults that only MySQL validates again, 2 error numbers, 2 joined `DEFAULT`s, 1 hidden default |
| Default expressions, likewise | 1,293 steps | No difference; 10 got error 1235 |
| Foreign keys, generated columns and indexes | 8,222 | 6 regressions; 8 succeeded only here; 4 older rejections of valid statements |
| Index expressions | 672 | 1 regression; 6 succeeded only here; 7 older rejections |
| Undo records in four row formats, on one node after a cutover | 2,032 | The first seed found 7 changes that only MySQL rejects. Now none, and 14 are rejected only here. |
| `AUTO_INCREMENT` histories with changes of the series | 200 | 73 differed, then 2; one of those is now fixed too |
| Text of 1,500 floating-point values in 3 columns | 19 expressions | Up to 520 values differed, now none |
| Joined writes | 2,000 | No regression; 1,810 equal, 61 older rejections, 120 equal to another plan, 9 equal to no plan |
| Stateful calls in derived tables | 90 | 8 got error 1235, half of them upserts that had agreed without a duplicate; 16 differed, and the 5 examined had `GROUP BY` |
| `LOAD DATA` | 500 files | All equal |
| Collation IDs | 125 | The decimal `8.0` is accepted as an ID, unlike in MySQL |

A migration from each version loaded and streamed such tables, cut over, wrote through a follower and rolled back, with three equal comparisons.
`migrate check` reported the stateful writes in a procedure and, on 8.4, in the recorded statements.

## Regressions

- With `explicit_defaults_for_timestamp=OFF`, `DISABLE KEYS` added `ON UPDATE` or gave error 1067. Every dump has that statement. `TRUNCATE PARTITION` failed too.
  The generator lacked these forms; a written probe found them.
- A foreign key to its own table, added with its index, is valid in a table copy without `foreign_key_checks`. Accepting it first stopped the reverse stream,
  because the binlog omitted `ALGORITHM=COPY`. The clause now stays.
- `bit_column & ?` rounded a text parameter.

## Older differences

- **Hidden defaults.** `DROP DEFAULT` also only hides `CURRENT_TIMESTAMP`, under any setting. So `ON UPDATE` cannot identify such a column, and the catalog has a flag behind a named feature.
- **The implicit `ON UPDATE` in the stream.** Its absence blocked the cutover. The source's global value would be wrong for a tool that sets the variable in its session,
  which is how such a column arises. A recopy would follow ordinary DDL on MySQL 8. The stream instead reads the column from the source, with one query for each such statement.
- **`AUTO_INCREMENT`.** The counter now ends just before the next value of the series. Nothing changes for the increment 1. MySQL 5.7 can return a smaller value after a decrease.
- **Error 1713.** An expression counts as a virtual column. The misses were unexpected: InnoDB logs a value on the page whole, even if ten bytes of it are indexed.
- **`FLOAT` as text.** A column has 12 characters, and a `DOUBLE` column 24. MySQL 5.7 has no limit. Following the source's version would make index keys depend on a variable, so the cluster follows 8.4.

## Undefined in MySQL

In each of the nine joined deletions, MySQL's plans disagree with each other. Seven leave the rows of one plan with another count. In the other two, no plan leaves the cluster's rows.
A rejection would cover the ordinary deletion of a customer with orders and notes. Copying an arbitrary plan would leave joined rows behind without giving MySQL's default result. Neither was built.

Three forms of `? / ?`, and its scale as seconds, give Transload's result in MySQL once an unrelated parameter has another type. `TestMySQLContradictsItself` has them.

## The replaced tests

The test of stateful calls is as strict as its script, which allowed error 1235. joined_write_plans.txt was weaker in two ways. It counted one of three triggers, and now counts all.
It ran the first deletion only with a hint, and did not show that MySQL has two results. mysql_write_depends_on_plan_or_cache.py runs it without one, and tries every order in MySQL.

## What remains

- The load loses a hidden default, as a dump does. `OPTIMIZE TABLE` was not changed to add one. If a lagging stream finds the column renamed, the cutover asks for a recopy.
- Index expressions with `REPLACE`, `QUOTE`, `CONCAT_WS` or a negative `SUBSTR` get another length, so either side may reject one near the limit. Only MySQL rejects `NULLIF(datetime, '')` there.
- The undo bound ignores functional indexes without entries, and was measured only with 16 KiB pages.
- A generated `TIMESTAMP NOT NULL` that computes NULL gets error 1048, as in 8.4, also after a takeover from 5.7.
