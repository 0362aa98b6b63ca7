# A multi-table DELETE blocked its child table

Found by a tester, on real processes.

MySQL logs the delete of a child that its parent's cascade has already removed, and the stream took that for a divergence. `resolveCascadedRow` now accepts such a delete in a table that the same transaction has cascaded into. An update of such a row has the table copied again, unaided.

**Test.** `TestCascadesEqualInnoDB`.
