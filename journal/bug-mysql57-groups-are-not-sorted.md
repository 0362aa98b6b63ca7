# Queries followed MySQL 8.4 after a takeover from 5.7 or 8.0 (K37)

**Found by** a developer's comparison of 49 statements in forms that applications use, with MySQL 5.7.20 and 8.0.21.

| Showed | Fix, by `transload_mysql_version` |
|---|---|
| `GROUP BY` without `ORDER BY` was not sorted, so `LIMIT` returned other groups. | It is sorted below 80000. |
| `GREATEST(stock - 1, '0')`, as drivers that quote numbers send it, compared text. | It compares numbers below 80000. The result is a `DOUBLE`, where MySQL sends a binary string. |
| `ROUND(price, 4)` and `ROUND(double, 2)` lacked trailing zeros. | They have them below 80022. MySQL 8.0.21 has them and 8.4 does not; the threshold is assumed. |

**Cause.** The semantics were those of 8.4 at every version. A table's own expressions keep them, because an index may hold their values.

**Remaining, not attempted.** 5.7's JSON shows `1.0` as `1`, and finds nothing for `j->'$.b' IN ('x', 'y')`. Both versions end `FROM_UNIXTIME` in 2038.
[`REGEXP` and `STR_TO_DATE`](bug-mysql57-regexp-changes-at-cutover.md) were fixed later. A comparison with a constant that is no date gets error 1235 for 5.7.

**Test.** `TestGroupsAndNumbersFollowMySQL57`. **Cost.** A sort of the groups, which `ORDER BY NULL` avoids as in MySQL.
