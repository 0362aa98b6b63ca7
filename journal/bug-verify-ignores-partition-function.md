# `verify` ignored the partitioning function

**Found by** an independent model's test.

**Symptom.** It accepted a table with another function and number of partitions.

**Cause.** Only the method and the names of partitions with bounds were compared.

**Fix.** It also compares the function, the columns, the counts, other names than the defaults, and subpartitioning.

**Test.** `test/repro/regression/verify_ignores_partition_function.py`.

**Cost.** None.
