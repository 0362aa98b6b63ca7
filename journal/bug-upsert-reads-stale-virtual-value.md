# ON DUPLICATE KEY UPDATE read a virtual value of an earlier release

**Found by** an independent model's test, as a lead.

**Symptom.** During a rolling upgrade, `ON DUPLICATE KEY UPDATE x = v` stored the value that `96ea947` had computed for the indexed virtual column `v`, while `SELECT v` gave this release's.

**Cause.** Only scans recomputed the columns whose keys await their check. The duplicate row is read without a scan.

**Fix.** `ComputeVirtualColumns` recomputes those too. That also covers the old row of `REPLACE`, and a row that is read again after a cascade.

**Test.** `TestUpsertDoesNotReadAStaleVirtualValue`.

**Cost.** A lookup for each duplicate row of a table with an index on an expression.
