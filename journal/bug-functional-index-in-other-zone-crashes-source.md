# An update in another time zone crashed the old source

Found by an independent model's test of an earlier fix.

**Cause.** InnoDB computed the old key of a functional index in the logged session zone, missed the entry, and aborted.

**Fix.** For a table with such an index, each image is logged in the global zone, unless a stored value needs another.

**Limit.** Entries that sessions in other zones wrote on the source cannot be known, and can still be missed.

**Cost.** Each image's expressions are evaluated again.

**Test.** `test/repro/regression/functional_index_in_other_zone_crashes_source.py`.
