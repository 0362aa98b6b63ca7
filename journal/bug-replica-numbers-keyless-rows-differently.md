# A replica numbers keyless rows in its own order (open)

Found by the author of [the fix for replays](bug-replay-renumbers-keyless-rows.md).

**Symptom.** After `ADD id SERIAL`, rows have each other's ids on an ordinary replica, if their transactions overlapped.

**Cause.** The cluster numbers rows in the order of their inserts, and a replica in that of its applier. MySQL's manual describes the same for its own replicas.

**Why no logged statement can fix it.** The only clause that could fix the order is `ORDER BY`, which InnoDB ignores once the table has a clustered key. The order of commits would not do either: a replica that was loaded in parallel has another, and MySQL itself numbers by inserts. Only logging every row again would, which was not tried. Until `finish` the statement is refused, so a rollback is safe.

**Test.** `test/repro/open/answers/replica_numbers_keyless_rows_differently.py`.
