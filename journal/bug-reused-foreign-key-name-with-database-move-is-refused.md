# A reused foreign key name was refused in another database

Found by an independent model's test.

An `ALTER TABLE` that drops and adds one foreign key name and moves the table got error 1826. MySQL accepts it.

**Cause.** 2c183597 compared with the old table's names, but MySQL checks those of the target database.

**Fix.** The old names are free if the statement's `RENAME TO` names another database and MySQL copies the table. In place, as with `foreign_key_checks=0`, MySQL gives 1826 too.

**Tried and undone.** Comparing the builder's old and new database changed nothing, because the rename is applied later.

**Siblings.** Generated names, and a name that the target database has, were compared with MySQL 8.4.

**Test.** `TestForeignKeyNameIsReusableInAnotherDatabase`.

**Cost.** None.
