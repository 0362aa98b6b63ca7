# A replay ignored the session's week format and division scale

Found by an independent model's test (`replay_ignores_session_expression_settings.py`).

**Symptom.** Stored values and a definition differed.

**Cause.** The binlog carries neither, and the refusal held only while the old source followed.

**Fix.** WEEK is logged with its mode. Storing a quotient or EXTRACT(WEEK) in existing rows under a session's override always gets 1235.

**Siblings and limits.** A replay also took the logged root@localhost for the definer; a comment now marks it (`global_settings_differ_from_old_source.py`).

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "session settings of schema changes").

**Cost.** None measured.

**Global values** were still read at the time of the replay: after `SET GLOBAL`, a stored quotient had 9 digits instead of 18. The logged statement now starts with a comment that has the three settings.
A new status variable would need a new entry format, and the reader of earlier releases rejects an unknown one. A MySQL replica ignores the comment, and uses its own values as it does behind MySQL.
The test is `test/repro/regression/replay_renumbers_keyless_rows.py`.
