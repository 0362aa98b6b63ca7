# Character sets within a request and after a reset

Found by an independent model's test (`connection_character_set_differences.py`).

**Symptom.** `SET NAMES` did not apply to the rest of its request, `N'...'` was converted, and a reset restored the handshake's character set and dropped roles.

**Cause.** That of [the utf8mb3 connection](bug-utf8mb3-connection-corrupts-blobs.md).

**Fix.** The rest of a request is decoded again when a statement changes the settings. A reset acts as in MySQL.

**Test.** `testCharacterSetWithinRequest` in test/clients/character_sets_test.go, which also runs on MySQL. The script, now in test/repro/regression, has the reset.

**Cost.** None measured; no format changes.
