# A recovered XA transaction committed after the cutover

**Found by** an independent model's test.

**Symptom.** The cluster never got its row.

**Cause.** With `Com_xa_start` at zero, the cutover relied on what the stream had seen.

**Fix.** It then waits until `XA RECOVER` is empty.

**Test.** `test/repro/regression/prepared_xa_before_dump_escapes_cutover.py`.

**Cost.** One query in the freeze.
