# The audit log

A `DROP TABLE` left no line in any log, and the binlog does not say who ran it.

| Question | Choice | Alternative |
|---|---|---|
| Where is DDL recorded? | In the engine, where it runs | The slow log's hook on the client's connection sees only `CALL` and `EXECUTE`, and no event. |
| How are secrets removed? | Every literal is replaced, and the parser lists the accounts apart | Replacing only passwords would miss a secret in a default value, a comment or a routine. |
| What if the disk is slow? | The event waits | The slow log's queue drops records, so a flood of logins could hide a change. |
| What if the disk is full? | The event proceeds, and the node's log reports the loss | Refusing logins would lock out the operator who has to free space. |
| Is it replicated? | No | Logins work without a quorum, and would each cost a log entry. |
| Is it on by default? | No | Its files take up to 1.1 GiB, which the data directory's reserve does not cover, and applications without a pool log in for each request. |

Its cost has not been measured. A flood of logins can rotate older records away, so the files must be collected.
