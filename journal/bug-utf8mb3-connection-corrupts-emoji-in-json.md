# Utf8mb3 connection corrupts emoji in json

Found by an independent model's test (`utf8mb3_connection_corrupts_emoji_in_json.py`).

**Symptom.** Trigger: SET NAMES utf8, and a four-byte character in a JSON literal or an argument of JSON_OBJECT, in strict mode. Result: the write is acknowledged and stores four question marks.

**Cause.** ConvertClientText (f5e4ab4) keeps the bytes, but they are then transcoded from utf8mb3 for JSON; MySQL takes utf8mb3 text as utf8mb4 unchanged.

**Fix.** Valid UTF-8 in a utf8mb3 string is taken unchanged.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
