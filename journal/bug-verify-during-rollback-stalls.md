# A `migrate verify` that overlaps a rollback stalls (open)

**Found by** an independent model's test. `96ea947` has it too.

**Showed.** The command gave no response for 50 to 100 s. The rollback succeeded, and no data is affected.

**Cause.** By reading: the verification chooses the reverse stream's view once, at its start. After the rollback nothing serves that view, and each timeout is retried.

**Fix.** Not attempted. The view should fail permanently once the reverse stream has ended.

**Test.** `open/progress/verify_during_rollback_stalls.py`.
