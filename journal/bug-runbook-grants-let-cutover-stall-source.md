# A denied KILL was ignored

**Found by** an independent model's tests (`runbook_grants_let_cutover_stall_source.py`, `runbook_grants_leave_named_lock_with_two_holders.py`, `cutover_asks_for_privilege_that_account_has.py`).

**Showed.** With an application that has `ALL ON *.*`, the fence stalled all writes for 30 s and failed without a cause. A named lock kept a holder on each side.

**Cause.** Ending such a session needs `SYSTEM_USER`, which the runbook did not grant. Two callers dropped the error, and a third named another privilege.

**Fix.** The runbook grants it, and the preflight names it and `CONNECTION_ADMIN` where they are missing. A fence that times out after a denied `KILL QUERY` aborts the cutover at once. The status shows a lock holder that the leader may not end.

**Siblings.** With `skip_show_database`, the runbook's account lacked `SHOW DATABASES`.

**Tests.** The scripts. Two ended at the preflight's warning, so they were rewritten to go on; one takes its grants from the runbook.

**Cost.** An account without those privileges gets one try of the fence beside row lock waits, not thirty.
