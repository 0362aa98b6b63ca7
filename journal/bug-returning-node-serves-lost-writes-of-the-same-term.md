# A returning node can serve lost writes of the same term (K26, open)

**Found by** an independent model's check.

**Showed.** After a wrong `member proceed-without` or `--trust-disk`, a dead node returns with the lost writes. It stops only if their term differs from that of their replacements.

**What failed.** Commit da76a8a4 made either override skip 1,000 terms. A trusted old disk then deposed a running leader, which thereby forgot what that node had acknowledged,
so the heartbeat no longer found the old disk. `TestOldDiskUnderALiveLeaderCatchesUp` failed in a full run, and the commit was reverted.

**Left to try.** Skip the terms only when the node has seen no leader.
