# A follower's view of a transaction pinned a full disk

Found by an independent model's test.

A follower keeps a view for each transaction that is open on the leader. `KillOldSnapshots` saw only local transactions, so DROP freed nothing there. It now closes those connections too.

**Test.** `test/repro/full_disk/follower_snapshot_pins_full_disk.py`.
