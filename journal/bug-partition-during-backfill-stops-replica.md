# A rebuilt node took its partial binlog for the whole

Found by an independent model's test (`partition_during_backfill_stops_replica.py`, `cut_off_rebuilt_node_keeps_own_binlog_files.py`, `replica_of_rebuilt_node_skips_transactions.py`, `disks_replaced_in_turn_lose_binlog.py`).

**Symptom.** A replica got 1236 for retained transactions, or silently started at the newest file. A node kept file boundaries of its own. Three replacements in a row lost the binlog behind a healthy status.

**Cause.** The log did not know that it was incomplete, and a silent peer counted as one without the file. The first backfill came after 10 s.

**Fix.** A marker file records the loss of files. It ends when the log is whole or every member has reported that it lacks the next file. Until then the backfill runs every 250 ms, a replica that needs earlier files is disconnected instead of getting 1236, the status warns, and the node is not ready.

**Siblings and limits.** A dump without a file name and `SHOW BINARY LOGS` complete the backfill first. A file that was active at a snapshot installation is taken from a peer, who has its Rotate event. `@@gtid_purged` still shows the missing transactions, so that readers select another node.

**Test.** The last two scripts. `TestSilentPeerMakesNoTransactionPurgedAndNoBoundaryFinal` and `TestResponseOfEveryPeerEndsTheRestoreAcrossRestarts` replace the first two, which pass unchanged.

**Cost.** While a member is down and no other has the files, a rebuilt node serves nothing from before its last alignment. A rebuilt node becomes ready later. The report between peers has one more flag.
