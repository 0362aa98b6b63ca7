# A retry loop spun on the former leader

Found by an independent model's test.

A handler for 1213 caught the leader change and retried without end. Handlers no longer see it. See [the shared cause](bug-call-reports-not-executed-after-commit.md).

**Test.** `test/repro/regression/deadlock_retry_loop_spins_on_former_leader.py`, which fails on 443ddc7.
