# A replay stopped at CREATE TABLE IF NOT EXISTS ... SELECT

Found by an independent model's test (`replay_stops_at_create_if_not_exists_select.py`).

**Symptom.** No point after such a statement on an existing table could be recovered.

**Cause.** The binlog had its text with the query.

**Fix.** It is not logged, nor is the same form with LIKE of a temporary table. A replay skips the text in older binlogs.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "create table from a query").

**Cost.** None measured.
