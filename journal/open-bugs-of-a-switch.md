# Open bugs of a cutover, promotion or rollback

No fix was built for these. Each row has the designs that were weighed.

| Bug | Why it is open |
|---|---|
| K16: the reverse stream continues after a difference | The rollback is refused until the table is equal, so no acknowledged write is lost. Stopping the stream would let the cluster purge the binlog that the rollback needs. |
| K31: `fenced_source_briefly_grants_named_lock.py` | A fenced MySQL server cannot be told to refuse `GET_LOCK`, so the leader [can only poll](bug-fenced-mysql57-keeps-granting-named-locks.md). |
| An event of MySQL 5.7 whose database's collation has changed refuses the cutover | The fence triggers would reject its writes, but they follow the freeze and stop no DDL. The refusal names two remedies. |
| K44: a counter from just before the freeze | It needs an administrator who switches instruments off and on during the command, and concerns only ids that no committed row has. Reading every counter in the freeze costs 0.5 ms for each table. |
| `zero_dates_are_scanned_in_rollback_freeze.py`, K73, K105 | Not reached. |
