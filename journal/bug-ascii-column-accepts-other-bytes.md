# An ascii column accepts other bytes

Found by an independent model's test. Open.

**Symptom.** `x'41FF'` is stored, as in MySQL 5.7 and 8.0.21. MySQL 8.4 reports error 1366.

**Cause.** Every byte counts as valid in a single-byte character set.

**What failed.** Checking each binary string caused two worse bugs, and was undone. A copy of a `BLOB` column into `TEXT`, which MySQL does not check, was
truncated (`blob_copy_to_ascii_text_is_truncated.py`). A dump of an older source no longer loaded (`dump_with_non_ascii_byte_stops_load.py`).

**Test.** test/repro/open/answers/remaining_query_differences.py. parameter_contexts.txt in internal/sql/engine/testdata has the copy.

**Later.** [Closed](parameter-types-and-mysql-version.md), with other tests.
