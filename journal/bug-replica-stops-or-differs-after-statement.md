# A replica numbered partitioned and MyISAM rows differently

Found by an independent model's test (`replica_stops_or_differs_after_statement.py`).

**Symptom.** Each row had another id. The second case of the script is [a version comment](bug-account-statement-ends-in-version-comment.md).

**Cause.** The logged statement did not determine the numbers.

**Fix.** See [numbering](bug-renumbering-corrupts-old-source.md).

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "numbering").

**Cost.** None measured.
