# The `SET` clause of `LOAD DATA` ignored the source's version

**Found by** a model's review of [the change to `REGEXP`](bug-mysql57-regexp-changes-at-cutover.md).

**Showed.** At version 50720, `SET r = s REGEXP '\\d'` stored the result of MySQL 8.4 if `s` was a loaded column. So did `ROUND`, `GREATEST`, `STR_TO_DATE` and `CASE` of a date. At every version, date arithmetic on `JSON_VALUE` lost the hidden fraction.

**Cause.** Such a value was bound like a table's definition, which follows 8.4 because an index may hold it.

**Fix.** `BindLoadedValue` binds it like the expression of any statement. All six forms then agree with 5.7.20 and 8.4, where those have the function.

**Test.** `TestLoadDataAssignmentsFollowMySQLVersion`. **Cost.** None.
