# A commit ID ended before or after its transaction

Scripts: `retried_write_commits_under_rolled_back_id`, `rolled_back_call_gets_status_committed`, `call_with_outdated_commit_id_fails_forever`,
`function_with_declared_commit_id_fails_forever`, `set_var_write_has_unknown_commit_status`. An independent model's tests found them.

**Cause.** The server guessed from the kind of statement whether a transaction had ended. It dropped the ID at a refused write without autocommit, so the
retry committed without a receipt. It kept the ID after a transaction that a procedure or function had started and ended itself.
Separately, a `SET_VAR` hint counted as a change of the session, so the receipt had no response.

**Fix.** The engine reports each transaction or autocommit write that a statement ends. The ID also ends with error 1213, and with DDL or an account statement that fails.
A hint leaves the version of the session state unchanged.

**Tests.** The scripts, and `TestCommitIDEndsWithItsTransaction` for the siblings on the leader and on followers. **Cost.** None.
