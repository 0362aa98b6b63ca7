# A streamed change from TEXT to BLOB stored other values than MySQL 5.7

Found by an independent model's test.

Stored generated columns kept their old values, and a new `AUTO_INCREMENT` column got other ids. The comparison caught it.

**Cause.** 2c183597 predicted an in-place change for every version, but 5.7 copies the table.

**Fix.** `requiresCopy` applies that rule only from MySQL 8 on, at no cost. The tester compared 56 such statements on each of three versions.

**Test.** `test/repro/regression/mysql57_text_to_blob_changes_rows.py`.
