# A function's write skipped a new foreign key

Found by an independent model's test.

A statement whose own text takes no lock did not record its catalog, so `checkDefinition` did not compare triggers and child tables after
the table lock, and a child row lost its parent. `Transaction.Catalog` now records it too. There is no cost.

**Test.** `test/repro/regression/function_write_skips_new_foreign_key.py`, which fails on 443ddc7.
