# A dump without a middle table missed a cascade

Found by an independent model's test.

Deleted rows survived the cutover. [Cascades through invalid tables](bug-cascade-through-invalid-tables.md) has the cause and the fix.

**Test.** `test/repro/regression/dump_misses_cascade_through_omitted_table.py`.
