# One commit filled every disk

Found by an independent model's test.

An UPDATE of compressible rows was committed, and its uncompressed binlog then filled all disks at the apply. Admission looked only at the disk level.

**Fix.** Members report their spare bytes. The rows of an insert, update or deletion must fit on the leader and on every voter that can stop growth. Concurrent large transactions reserve their size until it is measured. Index builds and table rewrites write no rows to the binlog, and are measured file by file.

**Cost.** Error 1114 comes earlier, and reports have one more varint. The spare bytes of a follower that lags do not include its backlog.

**Test.** `test/repro/full_disk/large_commit_fills_every_disk.py`.
