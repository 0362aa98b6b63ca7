# A table's expressions ignored its collation

**Found by** an independent model's test (`migrated_virtual_column_ignores_collation_of_table.py`, `check_of_general_ci_table_stops_reverse_stream.py`).

**Showed.** A virtual column had other values than on the source, and a check that MySQL rejects stopped the reverse stream.

**Cause.** MySQL evaluates generated columns, defaults and checks with the table's collation as `collation_connection`. The cluster used `utf8mb4_0900_ai_ci`.

**Fix.** `binder.BindStoredDefinition` serves the engine and the functional indexes. Three details came from probes of 5.7, 8.0 and 8.4, or from existing data:

- The type of a functional key still comes from the session's collation: `UNIQUE ((TO_BASE64(id)))` ignores case in a `utf8mb4_bin` table.
- Literals keep their own collation, also those without an introducer in generated partition conditions.
- An expression that 96ea947 has stored and MySQL would reject keeps the old collation. Otherwise its table would become unwritable. New ones get error 1267.

**Remaining.** In a utf16, utf32 or ucs2 table, `HEX` and similar functions still return utf8mb4. `STORED` columns keep the values that 96ea947 computed.
A change of the table's collation rebuilds its functional indexes, but not an indexed virtual column.

**Tests.** Both scripts, `table_collation_in_expressions.txt`, and `upgrade_rebuilds_keys_of_changed_collations.py`.

**Cost.** Functions version 3: an index whose expression compares such text is checked after the upgrade.
