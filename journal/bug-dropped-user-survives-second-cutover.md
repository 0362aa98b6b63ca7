# A dropped account survived the second cutover

**Found by** an independent model's test.

**Symptom.** An account that was created after a cutover, and dropped on the source after the rollback, still logged in.

**Cause.** Every account that a client created was marked local, and the stream and the cutover leave those alone.

**Fix.** Local now means that no source has the account. One that the reverse stream carries is not marked. For a cutover of an earlier release, the leader removes the marks of the accounts that the old source has, once that has caught up.

**Not covered.** An account that an earlier release has marked, and whose rollback that release completed, keeps the mark until a cutover copies it.

**Test.** `test/repro/regression/dropped_user_survives_second_cutover.py`.

**Cost.** None.
