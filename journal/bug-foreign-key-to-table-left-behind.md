# A foreign key to a table left behind passed the cutover

Found by an independent model's test.

Inserts then got 1452. `checkKeys` now covers keys without a cascade, and the cutover repeats it on the current catalog, together with the checks of privileges and binlog filters.

**Test.** `test/repro/regression/foreign_key_to_table_left_behind.py`.
