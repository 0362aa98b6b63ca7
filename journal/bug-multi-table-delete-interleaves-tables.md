# A joined DELETE alternated between its tables

Found by an independent model's test (`multi_table_delete_interleaves_tables.py`).

**Symptom.** A parent went after its first child, so other children skipped their trigger or gave 1451.

**Cause.** All targets were written for each joined row.

**Fix.** UPDATE and DELETE write one table after the other, in the order of the FROM clause.

**Test.** row_feedback.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** The rows are buffered once for each target.
