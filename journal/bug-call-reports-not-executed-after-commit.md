# A CALL reported "not executed" after a commit

Found by an independent model's test.

**Symptom.** A procedure committed, lost the quorum at its next read, and got 1290. The documented retry inserted twice.

**Cause.** Only `ErrNotLeader` became 1180.

**Fix.** `RunClientStatement` notes each commit of a client's statement. Any error of the leader, quorum or gate after one becomes 1180.
Handlers do not catch such errors. Since a handler can then no longer roll back, the statement's uncommitted changes are undone, and a
transaction that it began is ended. A real deadlock and SIGNAL keep their numbers, as in MySQL.

**Siblings.** The implicit commits of DDL, BEGIN, LOCK TABLES and account statements; SET GLOBAL and DDL in a procedure.

**Cost.** More 1180. A handler no longer catches 1290 of a read-only cluster, which it does in MySQL.

**Test.** `test/repro/regression/call_reports_not_executed_after_commit.py`, which fails on 443ddc7.
