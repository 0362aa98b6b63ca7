# A restored node served without its peers

Found by an independent model's test (`cut_off_restored_node_acknowledges_writes.py`, `restored_minority_stops_healthy_majority.py`, `two_copies_of_restored_directory_accept_writes.py`).

**Symptom.** A node that was restored in a partition acknowledged writes as a second cluster. With one empty peer, it stopped the healthy majority. Two copies of a restored directory both served.

**Cause.** `restore` and `recover` wrote a valid witness, so the node led alone for 40 s. It took silence for a stopped original.

**Fix.** With other peers they write no valid witness, so the first start polls a majority. A restored backup also waits in `confirmRestore` until a majority has left the original cluster, and no member stops for it before that.

**Siblings and limits.** If `--peers` is a subset of the original's members, such as a founder's own address, a majority of the original's voters must agree too. At another address than a voter's, any response counts: my first rule blocked `wiped_node_joins_other_cluster.py`.

**Test.** The first script. `TestRestoredMinorityWaitsInAPartitionAndStopsNobody` and `TestCopyOfARecoveredDirectoryWaitsForItsLearners` replace the two slower ones, which pass unchanged. The last step of `restore_on_one_member_stops_healthy_majority.py` started a restored node alone, which is the bug, and now passes `--trust-disk`.

**Cost.** A restored or recovered node that must serve without its peers needs `--trust-disk`, which takes effect at once.
