# The archive's readers pass over what is missing

**Found by** an independent model's test, `verify_misses_last_manifest_of_following_cluster.py`.

**Symptom.** Also `archive_binlog_passes_over_gap` and `replay_from_directory_ends_at_shorter_copy`. `verify`, `archive binlog` and `restore --replay-from` succeeded without the last backup, the transactions of a gap, or the end of the last file.

**Cause.** A following cluster wrote no head. `archive binlog` joined the ranges. The end of a directory came from the copy that sorted last.

**Fix.** Each backup of a following cluster writes a head. `archive binlog` fails at a gap that omits a GTID. Of the files that start at one GTID, the longest counts.

**Siblings and alternatives.** A shorter copy of an earlier file is covered too. A stop time in a following period now gets the number of the backup to pass.

**Tests.** The three scripts.

**Cost.** One more object for each backup.
