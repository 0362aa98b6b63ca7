# A founder that was removed, wiped and added again formed a second cluster

Found by an independent model's test.

[An earlier fix](bug-wiped-node-joins-other-cluster.md) made an empty node ignore a cluster that has only added its address, so that it waits for its own peers. The founder has none, and formed a cluster of its own for good.

**Fix.** A node that is about to form a cluster joins one that has added its address instead. A node that still waits for an initial peer does not. If a voter that its machine remembers answers from the earlier cluster or a successor, the node waits for `member add`.

**Cost.** To reuse a removed founder with the same flags as a new cluster, pass `--trust-disk` once. On a new machine, run `member add` first or name a member in `--peers`: before that, nobody dials it.

**Test.** `TestRemovedFounderWithAnEmptyDiskIsAddedAgain`.
