# A write through a MERGE table was lost

Found by a tester, on real processes.

Its rows events name the MERGE table, which the cluster cannot hold, and were skipped. DDL with a UNION option now blocks the listed tables until the operator copies them again.

**Test.** `TestStatementsWhoseTextIsNotEnough`.
