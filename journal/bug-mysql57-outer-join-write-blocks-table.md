# A write to the inner table of an outer join blocked that table on MySQL 5.7

**Found by** an independent model's test. `96ea947` has it too.

**Showed.** After `DELETE o, i FROM orders o LEFT JOIN items i ...` on the source, reads of `items` got error 1290 until `migrate recopy`.

**Cause.** MySQL 5.7 marks every column of that table as nullable in its table map. The stream took that for another definition.

**Fix.** A table map without optional metadata in which every column is nullable says nothing about nullability.

**Test.** `mysql57_outer_join_write_blocks_table.py`.

**Cost.** On 5.7, an unlogged change that makes every column of a keyless table nullable is found only by the comparison of definitions.
