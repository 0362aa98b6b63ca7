# A replay repeated DDL of 96ea947 with this release's semantics

**Found by** an independent model's test of the fixes. It was a regression.

**Symptom.** An archive of `96ea947` failed to restore, or restored other values, if it had a stored comparison of `MONTHNAME`, `DEFAULT (DATABASE())`,
`DEFAULT (CONNECTION_ID())` or `TEXT(0)` after its last backup.

**Cause.** The fixes of values changed what those statements do, and a replay did not know which release had executed one.

**Fix.** No earlier release writes the `replay=` comment, so its absence identifies one. This release now writes it, even empty, wherever the two can differ:
for a row change of a table with expressions, and when the planner passes `selectCurrentSemantics`. That one call both decides a changed case and marks the statement.
Without the comment, expressions have the default collation and no current database.

**Siblings.** `SET DEFAULT (1)`, the order of an index that is dropped and added again, and the instant of a repeated hour are repeated in the same way. A standby shares the code.
The earlier implementations of the functions in `functionChanges` are gone. A replay that would store their value for an existing row fails, and names the earlier binary.

**Rejected.** The backup's version cannot decide, because a rolling upgrade mixes both leaders in one binlog. A field of the event needs entry version 11, which an upgraded leader may not have yet.

**Test.** `replay_of_earlier_release_ddl_differs.py`, with an archive of each release.

**Cost.** More DDL has the comment in the binlog.

**Open.** Three statements of `637b8e9` fail a replay with an error: a generated `TIMESTAMP` under legacy defaults, `DROP DEFAULT` of a column that `DEFAULT()` reads, and `KEY (ſ)` for the column `s`.
The missing comment does not tell that release from `96ea947`. No fix was attempted; `open/progress/replay_rejects_ddl_of_637b8e9.py` shows the first.
