# mysql2's integers rounded BIGINT values

Found by an independent model's test.

`SET ref = ref + ?` stored a value rounded to 53 bits. A node declared every placeholder as a string, and mysql2 sends a number as an integer only if its placeholder is declared as one.

**Fix.** The response to a prepare declares the placeholders whose context is an integer (`sql/engine/parameter_types.go`). Converting an integral DOUBLE at execution was rejected, because MySQL keeps a DOUBLE that a client has chosen.

Of 283 neighbouring cases through mysql2, 51 more now equal MySQL 8.4's. One no longer does: for a negative parameter in `IF(..., ?, unsigned_column)`, MySQL rounds the column and Transload does not. The default of `LAG` [remains undeclared](bug-remaining-parameter-conversions.md).

**Cost.** A prepare walks its expressions, and binds twice if it has integer arithmetic beside other placeholders.

**Test.** `test/clients/testdata/node/check.js`.
