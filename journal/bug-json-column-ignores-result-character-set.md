# A JSON column ignored character_set_results

Found by an independent model's test (`json_column_ignores_result_character_set.py`).

**Symptom.** A latin1 client read UTF-8, and corrupted the text when it wrote it back.

**Cause.** A stored type without a collation was never converted.

**Fix.** JSON is converted from utf8mb4.

**Test.** `testCharacterSetWithinRequest` in test/clients/character_sets_test.go, which also runs on MySQL.

**Cost.** None measured; no format changes.
