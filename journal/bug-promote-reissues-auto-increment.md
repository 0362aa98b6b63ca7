# A promoted cluster reissued AUTO_INCREMENT values

Found by an independent model's test.

**Cause.** A batch of the stream merges the insert and the delete of a row, and the counter advanced only from the remaining rows. A cutover reads the source's counters, but `promote` cannot.

**Fix.** The stream records the value of each after image, as a replay already did, also of a minimal one.

**Test.** `TestPromotionKeepsTheCounterOfDeletedRows`.

**Cost.** One more decoding of each such row; not measured. At first each batch also repeated all earlier counters, for which a tester measured 34% more CPU with 3,000 tables.
