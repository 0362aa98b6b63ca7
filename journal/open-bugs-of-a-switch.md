# Open bugs of a cutover, promotion or rollback

Each row has the designs that were weighed. [The state of the bugs](state-of-the-bugs.md) links the attempts that were built.

| Bug | Why it is open |
|---|---|
| K16: the reverse stream continues after a difference | The rollback is refused until the table is equal, so no acknowledged write is lost. Stopping the stream would let the cluster purge the binlog that the rollback needs. |
| K31: `fenced_source_briefly_grants_named_lock.py` | A fenced MySQL server cannot be told to refuse `GET_LOCK`, so the leader [can only poll](bug-fenced-mysql57-keeps-granting-named-locks.md). |
| An event of MySQL 5.7 whose database's collation has changed refuses the cutover | The fence triggers would reject its writes, but they follow the freeze and stop no DDL. The refusal names two remedies. |
| K73 | Not reached. |
