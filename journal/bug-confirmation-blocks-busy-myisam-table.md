# A confirmation blocked an equal MyISAM table

Script: `confirmation_blocks_busy_myisam_table`.

- **Found by** an independent model's review, before a release.
- **Symptom.** Beside a function that creates a temporary table, a steadily updated MyISAM table was invalidated, and its recopy was blocked.
- **Cause.** Its rows were [confirmed](unconfirmed-rows.md) as possibly rolled back. The deciding lookup uses a snapshot, in which MyISAM shows later writes.
- **Fix.** No rollback undoes a row outside InnoDB, so the stream does not record it.
- **Siblings.** MEMORY, and a hidden trigger.
- **Test.** The script.
- **Cost.** None.
