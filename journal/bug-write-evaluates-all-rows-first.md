# A write evaluated all rows before the first change

Found by an independent model's test (`write_evaluates_all_rows_first.py`).

**Symptom.** `INSERT ... SELECT next_number()` stored one number, and `DELETE ... WHERE count_copies(g) > 1` deleted every copy.

**Cause.** Every write buffered its whole query. MySQL does so only where it could meet its own rows.

**Fix.** sql/dml/feedback.go writes each row before reading the next if the query can see earlier ones: through a volatile call, a user variable, or a table that a referential action can reach. It still buffers where MySQL does: a query that reads the target, and an UPDATE with ORDER BY or of the searched key. An UPDATE or DELETE with a join always buffers; there MySQL's result depends on its plan. A row whose key a trigger moves is remembered, so that no later range updates it again.

**Test.** row_feedback.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Other statements run as before.

**What failed.** Error 1235 for such statements was the first plan, but applications send them.
