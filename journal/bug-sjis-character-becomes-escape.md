# A fullwidth backslash acted as the escape character

Found by an independent model's test (`sjis_character_becomes_escape.py`).

**Symptom.** On a sjis or ujis connection an escaped value was changed, or ran as SQL.

**Cause.** That of [the utf8mb3 connection](bug-utf8mb3-connection-corrupts-blobs.md).

**Fix.** The same: literals are found and unescaped before any conversion.

**Test.** `testClientBytesAreKept` in test/clients/character_sets_test.go, which also runs on MySQL.

**Cost.** None measured; no format changes.
