# The first statement ignored the handshake's character set

Found by an independent model's test (`first_statement_ignores_handshake_character_set.py`).

**Symptom.** A binary literal in it was stored in UTF-8.

**Cause.** The collation was applied after that statement was parsed.

**Fix.** It is applied when the session opens.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
