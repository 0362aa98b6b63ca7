# A latin1 client's view gets another column name

Open. Found by an independent model's test; the script is `test/repro/open/answers/latin1_view_column_is_renamed.py`.

**Cause.** The fix for re-encoded literals rewrites `_latin1'é'` as a hexadecimal literal, and an item without an alias is named after its text.
That fix stays, because the earlier bug stored wrong bytes.

**Not tried.** Copying such a view from the source, whose definition has the alias.
