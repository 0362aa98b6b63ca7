# Cascades that the source executed differently

Scripts: `unchecked_child_insert_during_cascade_is_lost`, `checked_child_insert_during_cascade_is_lost`, `child_insert_during_misdated_cascade_is_lost`, `cutover_misses_later_skipped_cascade`, `skipped_cascade_is_served_until_comparison` and `trigger_that_restores_key_checks_loses_children`.

- **Found by** `TestDifferentialMigration`, once, and then by an independent model's tests.
- **Symptom.** The cluster deleted or changed child rows that the source has, and the cutover succeeded.
- **Cause.** The stream repeats cascades, and checked only the first 16 of a foreign key. The source differs if a child is [written during the cascade](concurrent-cascades.md), if MySQL skips the cascade, or if a program changes `foreign_key_checks` so that the event's flag is not the value that InnoDB had.
- **Fix.** [The source confirms every cascade](unconfirmed-rows.md), and every change that the flag exempts from one. The queries for orphans are gone; they could also accuse the source wrongly.
- **Siblings.** A minimal image, a later change or cascade that hides the row, a function in a `WHERE` clause, a leader change before the confirmation, and a cascade just before the fence. The rule for `foreign_key_checks` also applied to a standby, whose source logs exact flags.
- **Tests.** The scripts, and `mysql_confirmation_test.go`, which requires the repair where the scripts accept a refusal.
- **Cost.** See the design. A program that toggles the checks now causes a recopy only if the guess was wrong.
