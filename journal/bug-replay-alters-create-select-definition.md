# A replay changed the definition of CREATE TABLE ... SELECT

Found by an independent model's test (`replay_alters_create_select_definition.py`).

**Symptom.** TIMESTAMP columns, backslashes and the counter differed.

**Cause.** The generated definition was logged with the session's settings and no counter.

**Fix.** It is logged with the settings for which it is written, and with the counter. So is LIKE of a temporary table.

**Test.** `test/repro/regression/replay_alters_create_select_definition.py`.

**Cost.** None measured.
