# `verify` reports an equal index whose letter case changes (open)

**Found by** an independent model's test.

**Showed.** With `q AS (CONCAT(LEFT(b, 3), amount / 7)), KEY (q, b(5))`, up to half of the verifications under writes reported the index, which blocks a cutover. They passed without writers, and with `KEY (q)`.

**Cause.** `compareInferredIndex` assumes that a snapshot can only hide entries. But if a row gets an update of an unrelated column after the snapshot, and then one that changes only the letter case of `q`,
MySQL 8.4 returns the new value from the index and the old one from the table. That needs no concurrency, and either update alone does not show it. Without changes of case, 15 of 15 verifications of the first workload passed.

**Attempted and undone.** `669048b5` compared the sort key and length of each text, and the script passed. But it accepted an entry that really differs only in case or accents, and a missed difference is worse than a false one. A repetition on a new snapshot meets the same writes.

**Test.** `open/progress/verify_reports_index_whose_letter_case_changes.py`.
