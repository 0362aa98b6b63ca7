# Two random migrations from MySQL 5.7 once failed verification

Reported by a developer, without the seeds or the output. About 100 new seeds of `TestMySQL57DifferentialMigration` did not repeat it.

**Likely cause.** MySQL 5.7.20 corrupts a row to which one DELETE cascades through a CASCADE and then a SET NULL: the row returns in the table, but not in all of its indexes. The test's workload alone, without a cluster, left a table that fails CHECK TABLE for 3 of 60 seeds. Seed 1, which CI runs, stayed intact for 40,000 transactions. MySQL 8.0.21 deletes the row.

**No change.** The cluster deletes that row too, and `migrate verify` reports it. The preflight already refuses cascades on that version unless the operator passes `--exclude defect:lost-cascades`.
