# A latin1 client's view got another column name

Found by an independent model's test (`latin1_view_column_is_renamed.py`).

**Cause.** The fix for re-encoded literals rewrites `_latin1'é'` as a hexadecimal literal, and an item without an alias is named after its text.

**Fix.** The load and the stream parse each select list before and after that rewrite, and add an alias where the names differ.

**Siblings.** Procedures, subqueries and derived tables are covered. A client's own query lost the bytes of such a name that were not UTF-8; they are now converted from the introducer's character set.

**Limits.** In a procedure, such an item still gets another name if it is repeated or longer than 64 characters.

**Test.** `test/repro/regression/latin1_view_column_is_renamed.py`.

**Cost.** None measured.
