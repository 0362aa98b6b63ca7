# A streamed ENUM label became a question mark

Found by an independent model's test.

CREATE TABLE ... SELECT logs a character beyond U+FFFF as `?`. The table is now copied again, and blocked if a row shows the true label. [DDL on temporary tables](bug-temporary-table-ddl-hits-base-table.md) has the cause and the fix.

**Test.** `test/repro/regression/verify_misses_replaced_enum_label.py`.
