# A planned leader change failed a transaction with a commit ID

Script: `planned_change_fails_open_transaction_with_commit_id`, from an independent model's test.

**Cause.** A follower defers `BEGIN`, so the leader did not wait for the transaction, whose ID named the old term.

**Fix.** `TRANSLOAD COMMIT ID` first sends a deferred `BEGIN`. **Cost.** One round trip in that order of statements.

**An ID before its transaction.** An ID that was read before `BEGIN` or an autocommit write still failed. The statement now first tells the leader, and waits there during a pause.
A planned change waits for such a reservation as for an open transaction, and the transaction that follows passes the pause. The test is `planned_change_fails_write_with_earlier_commit_id.py`.
The cost is one round trip for such an ID on a follower, and a change that waits up to two election timeouts for an idle client with an ID.

**Still open.** If an autocommit `FOR UPDATE` runs between the ID and its write, a planned change fails that write with error 1213 (`open/progress/planned_change_fails_commit_id_before_locking_read.py`).
