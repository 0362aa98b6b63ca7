# An account statement was logged with half a version comment

Found by an independent model's test (`account_statement_ends_in_version_comment.py`).

**Symptom.** Replicas and replays stopped with 1064.

**Cause.** The text was cut at the last token, and rewritten clauses dropped marks.

**Fix.** Comments and their marks become spaces before any rewrite. A replay does the same to older binlogs.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "objects and accounts").

**Cost.** None measured.
