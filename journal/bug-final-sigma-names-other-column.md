# A query took the column `ς` for `σ`

**Found by** an independent model's test of a standby, whose comparison of a table with both columns failed with error 1052.

**Cause.** DDL compared names as MySQL does, by their lowercase forms. Queries used Unicode case folding, which equates `ς` with `σ`, and not `İ` with `i`.
A subquery could therefore read its own table's column instead of the outer one.

**Fix.** Columns, aliases, `USING`, natural joins and index hints use `catalog.EqualNames`.

**Test.** The transcript `final_sigma_in_names.txt`.

**Cost.** A spelling that MySQL rejects now gets error 1054 too.
