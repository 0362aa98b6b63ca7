# A multibyte connection changed _binary literals

Found by an independent model's test (`multibyte_connection_corrupts_binary_literal.py`).

**Symptom.** They were stored in UTF-8, or got error 1300.

**Cause.** That of [the utf8mb3 connection](bug-utf8mb3-connection-corrupts-blobs.md).

**Fix.** The same.

**Test.** `testClientBytesAreKept` in test/clients/character_sets_test.go, which also runs on MySQL.

**Cost.** None measured; no format changes.
