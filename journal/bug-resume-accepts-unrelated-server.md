# A migration resumed from an unrelated server

**Found by** an independent model's test.

**Symptom.** The cutover succeeded with rows of two servers.

**Cause.** Every server contains an empty position.

**Fix.** The record has the source's UUID. At an empty position, the new server must have that UUID or a transaction of it; with an earlier release's record, the same address.

**Test.** `test/repro/regression/resume_accepts_unrelated_server.py`.

**Cost.** None.
