# A GTID replica passed `abort --discard` without an error

Found by a model's review, and reproduced with a MySQL 8.4 replica.

**Symptom.** A replica of the cluster was stopped before a rollback, `abort --discard`, a new load and a second cutover. It then resumed without error 1236, and lacked what only the second load had copied.

**Cause.** The binlog has neither the discard nor the loaded rows, and an idle source adds no GTID that the replica could lack. Every GTID reader passed the discard's [gap marker](bug-replay-skips-second-load.md), because the old source must.

**Fix.** The discard stores the upstream set under its marker's number, in the kind of record that a rollback writes. A GTID reader gets 1236 at that marker, except the old source's account, a reader with a later transaction of the source (whose rows are therefore the source's), and one with no transaction of the source. The error names the marker's time, so a replay still reaches every earlier target.

**Rejected.** Stopping every reader at every marker: a replica of the source that moves to the cluster after an ordinary second cutover would be refused.

**Siblings.** `migrate recopy` after a rollback replaced rows without a GTID too, and now logs such a marker. A recopy that the stream starts has a GTID of the source. Excluding a table drops the cluster's copy; a replica keeps a table that nothing writes.

**Before the first cutover** no marker was logged at first, so a copy of the cluster passed if the source stayed idle. Two designs were rejected, because each makes
`gtid_executed` differ from the source's while the cluster follows, and scripts compare the two: a GTID for each load, and a marker at the first recopy.
Instead a record keeps the executed set of that moment. A reader with nothing newer stops at the cluster's first own GTID, whether that is a marker or a client's write.
If neither side has logged anything by the cutover, the cutover logs the marker, so that later copies can be told apart. If the source has, older copies lack purged transactions, and the record is deleted.
A replica that stays connected gets the error only with that first GTID. A member of release `637b8e9` ignores the record.

**Cost.** If the source logs nothing between the marker and the cutover, a replica of that source is refused until it has received the marker through the source, or has it in `gtid_purged`. One GTID and one record for each such command.

**Tests.** `test/repro/regression/gtid_replica_passes_discard.py`, `gtid_replica_passes_recopy.py` and `gtid_replica_from_before_cutover_passes_discard.py`.
