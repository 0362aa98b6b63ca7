# A local definer broke the source after a rollback

**Found by** an independent model's test.

**Symptom.** Every insert on the source got error 1449 from a trigger that a cluster-only account had created after the cutover.

**Cause.** The old source got the trigger, but never had its definer.

**Fix.** While it follows, DDL that makes such an account the definer of a trigger, event, view or routine gets error 1235, unless the object has `SQL SECURITY INVOKER`. Another definer on the source would change the object's privileges.

**Test.** `TestStatementsOnLocalAccountsBypassTheOldSource`.

**Cost.** The refusal.
