# A cutover trusted the comparisons of a former source

Found by an independent model's test.

**Symptom.** After a failover to a replica with other rows, the cutover succeeded.

**Fix.** `resume` and `cutover` make every table pending if `server_uuid` has changed, which also covers a failover behind one address. Each later cutover also compares all definitions.

**Test.** `test/repro/regression/comparison_survives_source_failover.py`.

**Cost.** One comparison after each failover. Until it ends, `promote` needs `--accept-differences`.
