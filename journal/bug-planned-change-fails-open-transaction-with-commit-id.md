# A planned leader change failed a transaction with a commit ID

Script: `planned_change_fails_open_transaction_with_commit_id`, from an independent model's test.

**Cause.** A follower defers `BEGIN`, so the leader did not wait for the transaction, whose ID named the old term.

**Fix.** `TRANSLOAD COMMIT ID` first sends a deferred `BEGIN`. **Cost.** One round trip in that order of statements.
