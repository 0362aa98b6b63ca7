# A cutover trusted the comparisons of a former source

Found by an independent model's tests (`comparison_survives_source_failover.py`, `failover_comparison_omits_other_objects.py`).

**Symptom.** After a failover to a replica with other rows, the cutover succeeded.

**Cause.** The record of a comparison did not name the server that it had read.

**Fix.** `resume` and `cutover` make every table pending if `server_uuid` has changed, which also covers a failover behind one address. Each later cutover also compares all definitions.

**Test.** `test/repro/regression/comparison_survives_source_failover.py`.

**Cost.** One comparison after each failover. Until it ends, `promote` needs `--accept-differences`.

**What failed.** Repeating the comparison of definitions blocked the cutover under continuous DDL. If DDL interrupts it four times in a row, the cutover now [compares them during the freeze](bug-ddl-after-failover-hides-missing-trigger.md). It still compares the definitions of the others, but no view or stored program.
