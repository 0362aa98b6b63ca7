# A spill on a full disk hung with its locks

Found by an independent model's test.

Pebble calls `Fatalf`, which never returns, if it cannot write a manifest. No scratch database is ever reopened, so its manifest and markers are now discarded instead of written. This covers spilled locks and the stream too. Stopping the node was rejected, because the transaction alone can fail.

**Test.** `test/repro/full_disk/spill_on_full_disk_hangs_with_locks.py`.
