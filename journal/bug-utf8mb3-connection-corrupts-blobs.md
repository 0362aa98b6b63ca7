# A utf8mb3 connection corrupted binary data

Found by an independent model's test (`utf8mb3_connection_corrupts_blobs.py`).

**Symptom.** Each byte that is not UTF-8 was stored as `?`.

**Cause.** Text went from the client's character set to UTF-8 before it was scanned, and from there to the connection's, ignoring any loss. MySQL scans the client's bytes, and converts only between different character sets.

**Fix.** Nothing is converted to utf8mb3. For other character sets, server/text_decoder.go scans the client's bytes, and checks that each literal and parameter survives the round trip; if not, it keeps its bytes under an introducer. Siblings found and fixed: user variables, `EXECUTE ... USING`, and the unassigned bytes of single-byte character sets.

**Test.** `testClientBytesAreKept` in test/clients/character_sets_test.go, which also runs on MySQL.

**Cost.** Non-ASCII text outside UTF-8 is converted once more. During a rolling upgrade, an old leader still converts as before.
