# Examined rows, lock time and samples

The slow log and the digest table said how long a statement took, but not why. Without literals, it could not be passed to `EXPLAIN` either.

- **Examined rows** are counted by the scan operator, in a plain field of the session. Counting in `txn.Cursor` was rejected: the workers of a parallel scan
  bypass it. The statement adds a whole batch when it receives one, so the workers share no counter. A parallel scan that a `LIMIT` ends counts all of its last batch.
- **Lock time** is added when a wait ends, so an uncontended lock costs nothing.
- **A follower** gets both at the end of the leader's response, behind a flag that earlier releases ignore.
- **The sample** is only in the digest table, because logs promise to hold no literals. Each digest has one behind an atomic pointer, which bounds the text at 4 MiB.
  One for each of the eight shards would have taken up to 32 MiB. `PROCESS` alone does not show it, so an existing monitoring account gains no access to past statements' values.

The added CPU time has not been measured. `TestDigestsHaveExaminedRowsLockTimeAndASample` covers a leader and a follower, and
`TestMySQLMonitoringToolsReadANode` has `pt-query-digest` read the new fields.
