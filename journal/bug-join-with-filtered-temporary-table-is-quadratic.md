# Joins with unstored rows took quadratic time

- **Found by:** An independent model's test.
- **Symptom:** A join of two tables of 30,000 rows did not end in 30 s.
- **Cause:** Statistics measure stored data, which has neither temporary nor uncommitted rows. With an estimate of one row, the planner scanned the other table for each row.
- **Fix:** Such ranges are not measured, and get the default selectivity. A transaction counts its insertions by table, and from 256 on the planner adds them. A cached plan assumes a similar count.
- **Siblings:** Rows that a transaction has moved into a range by an update are still not counted.
- **Tests:** `join_with_filtered_temporary_table_is_quadratic.py`, `join_with_table_filled_in_transaction_is_quadratic.py`.
- **Cost:** One more assumption for each table of a plan that uses statistics.
