# A GTID replica passed `abort --discard` without an error

Found by a model's review, and reproduced with a MySQL 8.4 replica.

**Symptom.** A replica of the cluster was stopped before a rollback, `abort --discard`, a new load and a second cutover. It then resumed without error 1236, and lacked what only the second load had copied.

**Cause.** The binlog has neither the discard nor the loaded rows, and an idle source adds no GTID that the replica could lack. Every GTID reader passed the discard's [gap marker](bug-replay-skips-second-load.md), because the old source must.

**Fix.** The discard stores the upstream set under its marker's number, in the kind of record that a rollback writes. A GTID reader gets 1236 at that marker, except the old source's account, a reader with a later transaction of the source (whose rows are therefore the source's), and one with no transaction of the source. The error names the marker's time, so a replay still reaches every earlier target.

**Rejected.** Stopping every reader at every marker: a replica of the source that moves to the cluster after an ordinary second cutover would be refused.

**Siblings.** `migrate recopy` after a rollback replaced rows without a GTID too, and now logs such a marker. A recopy that the stream starts has a GTID of the source. Excluding a table drops the cluster's copy; a replica keeps a table that nothing writes.

**Limits.** Before the first cutover, a copy of the cluster has exactly the GTID set of a replica of the source, which must pass. So, as in MySQL after a write with `sql_log_bin=0`, a dump request cannot reveal such a copy if the source logs nothing from then until the cutover. One transaction of the source stops it (`test/repro/open/loss/gtid_replica_from_before_cutover_passes_discard.py`, expected to fail).

**Cost.** If the source logs nothing between the marker and the cutover, a replica of that source is refused until it has received the marker through the source, or has it in `gtid_purged`. One GTID and one record for each such command.

**Tests.** `test/repro/regression/gtid_replica_passes_discard.py` and `gtid_replica_passes_recopy.py`.
