# A small DELETE needed gigabytes at its apply

Found by an independent model's test.

Stored rows lack columns that were added instantly, so every limit counted too few bytes. A transaction now encodes such an old row with its added columns, after which the spill, the 4 GiB limit and the check of disk space see its size. Such a transaction has a larger log entry.

**Test.** `test/repro/regression/apply_of_small_delete_exhausts_memory.py`.
