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
- **`FLOAT` as text.** A column has 12 characters, and a `DOUBLE` column 24. MySQL 5.7 has no limit. Index keys must not depend on a variable, so they follow 8.4.

## Undefined in MySQL

In each of the nine joined deletions, MySQL's plans disagree with each other. Seven leave the rows of one plan with another count. In the other two, no plan leaves the cluster's rows.
A rejection would cover the ordinary deletion of a customer with orders and notes. Copying an arbitrary plan would leave joined rows behind without giving MySQL's default result. Neither was built.

Three forms of `? / ?`, and its scale as seconds, give Transload's result in MySQL once an unrelated parameter has another type. `TestMySQLContradictsItself` has them.

## The replaced tests

The test of stateful calls is as strict as its script, which allowed error 1235. joined_write_plans.txt was weaker in two ways. It counted one of three triggers, and now counts all.
It ran the first deletion only with a hint, and did not show that MySQL has two results. mysql_write_depends_on_plan_or_cache.py runs it without one, and tries every order in MySQL.

## Second check

A third person closed the differences above, and tested the fixes of the first check.

**Stateful calls in derived tables.** 29 derived queries ran with a counting function and with `RAND(8)`, in 16 forms of writes.
Of the 928 statements, 690 are now equal and 180 get error 1235. The other 58 evaluate the call in the select list or order of groups.

| Form | Outcome |
|---|---|
| In the select list of `GROUP BY` | Undefined. MySQL calls it for each row, but for each group under `SQL_BIG_RESULT`, as the cluster does. mysql_write_depends_on_plan_or_cache.py shows both. |
| An alias that `HAVING` reads | Error 1235. No tried plan of MySQL makes one call for each result row. |
| Groups that are sorted by a function with side effects | Error 1235. The guess that an index would give one call for each group was wrong. |
| `LIMIT` or `ORDER BY` over a materialized table, in an `INSERT` | Fixed: the table is stored first. |
| `LIMIT` over such a table with side effects, and a filter or join | Error 1235. MySQL pushes the filter down, so storing all rows would give other values. This also rejects some that had agreed, 11 of them joins. |
| A merged column in `ON DUPLICATE KEY UPDATE` | Fixed: the call repeats for each duplicate. Error 1235 stays for a join, a sort, a query of the target, an item that reads a column, and a `RAND` that is not inserted. |

**Index expressions.** 100 expressions, and 9 forms over 27 column types, were compared with 8.4. `SUBSTR` ignored its start, `QUOTE` added two characters,
a binary concatenation counted characters, and a `DOUBLE(M,D)` counted M instead of 22. The last gave `SUBSTR(price, -12)` the length 0, which an index rejects since 637b8e9.
Constants of an index were not checked, so every comparison with an invalid date was accepted, not only `NULLIF`. index_expression_types.txt has the limits.
MySQL underestimates `REPLACE`. Copying that everywhere made `CREATE TABLE ... SELECT` truncate values, so only the validation of an index copies it.

**`FLOAT` as text** now follows `transload_mysql_version`. MySQL 8.0.21 has no limit either. The first release with one is unknown; 8.0.22 is assumed.
On 400 values, 17 of 19 forms equal 5.7.20, including generated and indexed virtual columns, and two get error 1235. Under an older version, a query does not use
a functional index on such text.

**Tests of the first check's fixes.**

| Subject | Result |
|---|---|
| Hidden defaults beside a 637b8e9 member | All members agree, and the feature starts after the upgrade (hidden_default_in_rolling_upgrade.py) |
| Six sessions with changing series, rollbacks and three killed leaders | No repetition in at least 12,000 IDs (auto_increment_series_across_leaders.py) |
| 200 `AUTO_INCREMENT` histories | 4 differ, all at the end of a `TINYINT`; 3 only in the error number |
| Histories after `DROP DEFAULT` | The run timed out. Its first 7 differences had a nullable column. |
| Error 1713 on 91 tables of up to 60 columns | 27 changes fail on both sides, and none only in MySQL. Two fail only here; both update all 60 columns, of which 10 are indexed. |
| replay_alters_create_select_definition.py without `NO_ZERO_DATE` | As strict: release 443ddc7 fails all three comparisons, and MySQL gives error 1067 for the former statement |

## What remains

- The load loses a hidden default, as a dump does. `OPTIMIZE TABLE` was not changed to add one. If a lagging stream finds the column renamed, the cutover asks for a recopy.
- dropped_default_and_last_ids_differ.py has two cases of a nullable column after `DROP DEFAULT`, and one of a nearly exhausted series.
- An index on a `REPLACE` whose result exceeds MySQL's estimate accepts the row, where strict MySQL gives error 3907. The reverse stream applied such rows.
- An integer variable accepts `1.0`, as in 637b8e9. MySQL gives error 1232.
- The undo bound ignores functional indexes without entries, and was measured only with 16 KiB pages.
- A generated `TIMESTAMP NOT NULL` that computes NULL gets error 1048, as in 8.4, also after a takeover from 5.7.

## A fix for dropped defaults that was not adopted

A patch gave error 1364 for the `CREATE TABLE ... SELECT` copy of a column without a default, and the implicit default for a non-strict `SET column = DEFAULT`.
It added two differences. A joined `UPDATE` stored the implicit default in every table, where MySQL does so only in its plan's first table.
A point-in-time recovery gave the copy `DEFAULT NULL`, because the logged definition cannot express the missing default. [A later entry](dropped-defaults-and-mysql57-dates.md) closes these cases, the load of hidden defaults, and error 3907.
MySQL is inconsistent about the last IDs of a series: it rejected ID 124 as the second row of an `INSERT ... SELECT`, and accepted it as the first or third.
