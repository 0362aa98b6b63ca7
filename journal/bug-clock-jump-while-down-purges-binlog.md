# A fast clock at a start purged the binlog

Found by an independent model's test.

**Symptom.** A node that started 30 days ahead purged commits that were seconds old.

**Cause.** After a restart, a file's age came from its modification time and the present clock.

**Fix.** At a start, the newest file gets the age zero, and the others keep their distance to it. From there the monotonic clock counts.

**Siblings and limits.** A node that writes under the wrong clock and restarts under it again sees the jump as the age of its earlier files.

**Test.** `clock_jump_while_down_purges_binlog.py`.

**Cost.** Files stay longer, by the time from the last write to the restart.
