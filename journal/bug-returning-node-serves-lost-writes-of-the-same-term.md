# A returning node served lost writes of the same term (K26)

**Found by** an independent model's check.

**Showed.** After a wrong `member proceed-without` or `--trust-disk`, a dead node returned with the lost writes. It stopped only if their term differed from that of their replacements, and otherwise served them for good.

**Cause.** The remaining voters took the next term, which the dead node may have led. Raft treats entries of equal term and index as equal.

**Fix.** An override adds 1,000 to the highest term that any peer reports, unless the leader of that term responds. A trusted node therefore asks its peers once before it starts.

**Sibling.** A returning node accepted a read index equal to its own commit index, and served that read without comparing any entry. A leader of a later term has always committed more, so the node now requires a higher index.

**What failed.** Commit da76a8a4 skipped the terms always. A trusted old disk then deposed a running leader, which thereby forgot what that node had acknowledged,
so the heartbeat no longer found the old disk. `TestOldDiskUnderALiveLeaderCatchesUp` failed in a full run, and the commit was reverted.

**Test.** `TestNodeStopsAfterAnOverrideHasLostItsTerm`.

**Cost.** Term numbers jump. A start with `--trust-disk` waits up to 2 s for silent peers.
