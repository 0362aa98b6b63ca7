# Outcomes and locking reads across a cutover or rollback

A history checker found both bugs once it stalled disks during rollbacks.

## A committed statement was reported as rolled back

A proxied `SET autocommit = 1` committed, and then got error 1152. The proxy had classified its text as a read, and replaced the result of a read
after which the node could not confirm its route.

| Option | Result |
|---|---|
| Classify `SET autocommit` as a write | Not built. The text cannot show a writing function, and one class covers all statements of a command. |
| Skip the check after any commit | Not built. A commit in a database outside the migration says nothing about the reads in a migrated one. |
| Record the commit where it happens, and convert the error | Chosen. |

The engine records each commit of the client's statement, and the leader's response carries that fact. `engine.ConvertErrorAfterCommit` is the only
rule: after a commit, 1290, 1152, a full disk and the cluster's 1213 become 1180. A statement that committed and read no table succeeds without the check.
The flag in the response is negative, so a leader that does not send it gives 1180 rather than a wrong 1152.

| Sibling | Before |
|---|---|
| Prepared `SET autocommit = 1`, and one with a subquery | 1152 |
| `COMMIT` or `INSERT` in one command with a `SET` | 1152 |
| `SELECT` or `DO` of a writing function, in a session that holds a named lock | 1152 |
| An implicit commit, and then a 1290 that is not from the gate, such as a rejected account statement | 1290 |
| An implicit commit, an SQL error and lost session locks | 1152, by the code |
| At a cutover, an implicit commit on the source, and then the fence | 1290, by the code. The proxy now converts it if the transaction has ended. |
| `CALL` and DDL on a node without a quorum | Correct: they confirm the route before they start. |

A link that closes without a response has no fact to report, so `mayCommit` still decides from the statement. It errs toward 1180.

**Tests.** `proxied_commit_is_reported_as_rolled_back.py`, `TestRejectionAfterAnImplicitCommitIsNotReportedAsNotApplied`, `TestFenceErrorAfterAPossibleCommitHasAnUnknownOutcome`.

## A locking read saw half of a transaction

The stream ignores row locks. A transaction checked for a switch before it requested a lock, but not after the wait.

A check after each wait was the first idea. It misses a goroutine that is merely descheduled between the check and the read. The check now follows the
opening of each reader or view. A switch is ordered before every write that it admits, so a reader that has such a write also fails the check.
It costs one nonblocking channel read for each locked table, for each point read or reopened scan.

| Sibling | Before |
|---|---|
| A table lock wait across a rollback, and then a shared read of the streamed view | No error |
| The same across a cutover, after a streamed read | No error |
| A first `FOR UPDATE` that passed the gate, and waited for its table lock through a rollback | No error, and its locks counted as valid |
| `INSERT ... SELECT` into another database | Correct by the code: the commit checks the same condition atomically. |
| A plain read after locks | Correct, and already tested. |

**Tests.** `TestRollbackDuringARowLockWaitEndsTheTransaction`, `TestSwitchDuringATableLockWaitEndsTheTransaction`.
