# JSON_SCHEMA_VALID followed the specification instead of MySQL

**Found by** an independent model's test (`json_schema_check_accepts_other_documents.py`, `json_schema_price_stops_reverse_stream.py`).

**Cause.** MySQL's validator lets a string default satisfy `required`, counts required names as declared, computes `multipleOf` in floating point, and matches patterns against bytes.

**Fix.** `json_schema_rules.go` adapts the schema and the library to those four rules.

**Tests.** The scripts, and `json_schema_rules.txt`. **Cost.** As in MySQL, 19.99 is no multiple of 0.01. Indexes on that function are checked after the upgrade.
