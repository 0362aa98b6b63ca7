# `verify` reported an equal index whose letter case changed

**Found by** an independent model's test.

**Showed.** With `q AS (CONCAT(LEFT(b, 3), amount / 7)), KEY (q, b(5))`, up to half of the verifications under writes reported the index, which blocks a cutover. They passed without writers, and with `KEY (q)`.

**Cause.** `compareInferredIndex` assumes that a snapshot can only hide entries. But if a row gets an update of an unrelated column after the snapshot, and then one that changes only the letter case of `q`,
MySQL 8.4 returns the new value from the index and the old one from the table. That needs no concurrency, and either update alone does not show it. Without changes of case, 15 of 15 verifications of the first workload passed.

**Fix.** The comparison of such an index hashes the sort key and the length of each text, which is what searches and uniqueness depend on.

**Remaining.** An expression with a temporal function or input is still compared by bytes, because a month name of another `lc_time_names` may differ only in case. So it can still be reported,
as can an update that changes the length of a text and not its sort key. A repetition on a new snapshot would meet the same writes.

**Cost.** An entry of these indexes that really differs only in case or accents is accepted. Its expression would have to select the letter by a session's division scale or `sql_mode`.

**Test.** `regression/verify_reports_index_whose_letter_case_changes.py`.
