# Load data delimiter is transcoded

Found by an independent model's test (`load_data_delimiter_is_transcoded.py`).

**Symptom.** Trigger: a latin1 connection and file, and a section sign (0xA7) as the field terminator. ENCLOSED BY a thorn (0xFE) gets error 1083. Result: success with (1, NULL, NULL).

**Cause.** decodeStatements (server/text_decoder.go) converts the literal to UTF-8, and newFileSource compares those bytes with the file.

**Fix.** A delimiter is not converted.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
