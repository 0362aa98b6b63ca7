# A snapshot was awaited from a full disk

Found by an independent model's test.

The source blocked in its checkpoint and kept reporting. A nearly full source is now the last choice, and one that is exhausted is abandoned after 5 s without progress.

**Test.** `test/repro/full_disk/snapshot_waits_for_full_source.py`.
