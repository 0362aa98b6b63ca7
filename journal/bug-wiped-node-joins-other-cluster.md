# A wiped node joined another cluster

Found by an independent model's test.

The [discovery of unknown members](bug-wiped-founder-forms-second-cluster.md) caused this before it was released: an empty node joined any cluster that dialed it, such as a restored one whose `--peers` named it. A cluster that no initial peer belongs to now counts only if a node has joined it at that address before.

**Test.** `test/repro/regression/wiped_node_joins_other_cluster.py`.
