# Each rotation left a file open

Found by an independent model's test.

**Symptom.** After about 1,000 `FLUSH LOGS`, the nodes ran out of file descriptors, and again at each replay.

**Cause.** Only a sync closed rotated files, and no rotation caused one.

**Fix.** The next transaction syncs the log once 16 files await it. That covers rotations by time too.

**Test.** `flush_logs_stops_every_node_at_each_start.py`.

**Cost.** One sync in the apply for every 16 rotations.
