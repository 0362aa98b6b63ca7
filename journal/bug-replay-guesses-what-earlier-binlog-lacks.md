# A replay guessed what the binlog of an earlier release lacks (K20, K47)

**Found by** an independent model's reading of the documented limits, and reproduced on `637b8e9`.

**Symptom.** A restore succeeded with half of a commit, with quotients of another scale, or with rows that had each other's ids.

**Cause.** Those binlogs lack the flag of a continued commit, three settings of DDL, and the row IDs of updates and deletes. Nothing else has that information.

**Fix.** The replay fails where its result depends on it, and leaves the directory empty.

| Missing | Refused |
|---|---|
| The flag | Files whose last transaction can start a longer commit. InnoDB's rows are always a commit's last GTID, so that is only a change of another engine's table, a generated `CREATE TABLE`, or the `TRUNCATE` of a resend. |
| The settings | DDL that stores a value under them, if the running cluster's global value differs from the backup's. `637b8e9` refused such DDL under a session's own value. |
| The row IDs | DDL that numbers a table's rows, after a change that matched several equal rows |

**Limits.** No state distinguishes a backup of `96ea947` from one of `26026d2`, so the first refusal covers both. A global setting that was changed back, or a replay from files, shows no sign of the change; only `637b8e9` logs such DDL.

**Test.** `replay_guesses_what_earlier_binlog_lacks.py`. Its control restores each case. `replay_of_637b8e9_misses_reverted_setting.py` shows the limit: two histories leave the same backup, binlog and settings, so no replay can be right for both.

**Cost.** Some of those restores were right, and now need `--stop-before-gtid` or the earlier binary.
