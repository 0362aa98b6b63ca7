# A BIT value beyond its width stopped the migration

**Found by** an independent model's test.

**Showed.** A `BIT(8)` key cascaded into a `BIT(4)` column. The migration stopped with "value out of range".

**Cause.** InnoDB copies the byte without a check, and MySQL returns all its bits. The load, the comparison and the confirmation parsed it with the limit of the column's width.

**Fix.** `rowcodec.ParseStoredText` accepts any value of the column's size from a source or a dump. DDL still checks the width.

**Test.** `cascade_into_narrower_bit_stops_migration.py`. **Cost.** None.
