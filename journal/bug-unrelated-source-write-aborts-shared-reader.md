# An unrelated write on the source aborts a reader with shared locks

Found by an independent model's test.

On a following cluster, a SERIALIZABLE transaction with 10,500 key lookups got 1213 after any write on the source.
[Optimistic shared locks](bug-shared-lock-ignored-by-stream.md) stopped recording key ranges at 10,000, duplicates included, and then treated every transaction of the source as a conflict.

At that count, the ranges are now sorted and overlapping ones merged. If more than 5,000 remain, consecutive ranges of one index are merged in pairs. Scans and lookups share this code.

**Cost.** A merged pair also covers the rows between its ranges: they are compared too, and a change of one gives 1213. An exact set would need memory for each lookup.

**Test.** `test/repro/regression/unrelated_source_write_aborts_shared_reader.py`, which failed before this fix.
