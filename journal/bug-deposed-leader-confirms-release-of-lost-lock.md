# A session did not learn that it had lost a lock

Scripts: `deposed_leader_confirms_release_of_lost_lock`, `deposed_leader_confirms_unlock_of_lost_table_lock`, `deposed_leader_commits_transaction_with_lost_locks`,
`resolved_write_loses_named_lock`. An independent model's tests found them.

**Cause.** Only reads and acquisitions confirmed the leadership. A deposed leader that did not know of its successor yet answered releases and empty commits by itself.
A receipt did not say that its write had taken a lock.

**Fix.** While a session holds a named, table or global lock, each statement other than a write first confirms the leadership, and so does a ping. `RELEASE_LOCK` and
`RELEASE_ALL_LOCKS` confirm it again, because a program may have run for long. So does the `COMMIT` of a transaction that has only locked rows.
Locks that no quorum confirms count as lost. A receipt has one more byte if the session holds locks; earlier releases ignore it.

**Siblings.** A follower ended the leader's part of a READ ONLY transaction with `ROLLBACK`, which succeeds without the locks (`read_only_commit_confirms_lost_locks`). It now sends `COMMIT`.

**Cost.** One round trip to a quorum for each such statement.
