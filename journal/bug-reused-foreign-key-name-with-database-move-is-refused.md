# A reused foreign key name was refused in another database

Found by an independent model's test.

An `ALTER TABLE` that drops and adds one foreign key name and moves the table got error 1826. MySQL accepts it.

**Cause.** 2c183597 compared with the old table's names, but MySQL checks those of the target database.

**Open.** Comparing the builder's old and new database in `buildForeignKeys` changed nothing, probably because the rename is applied later. That change was undone.

**Test.** `test/repro/open/progress/reused_foreign_key_name_with_database_move_is_refused.py`.
