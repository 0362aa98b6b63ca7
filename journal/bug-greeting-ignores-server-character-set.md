# The greeting ignored the server's character set

Found by an independent model's test (`greeting_ignores_server_character_set.py`).

**Symptom.** PHP's driver takes its character set from the greeting, so the application of a latin1 server read and stored corrupt text.

**Cause.** The greeting had a constant.

**Fix.** It has the global `collation_server`.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
