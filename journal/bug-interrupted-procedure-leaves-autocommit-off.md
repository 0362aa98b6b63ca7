# Procedures and triggers that an error or a disconnect interrupts

An independent model's tests found these. None of the fixes costs speed, except for a copy of the session's variables at each `CALL`.

| Script | Cause | Fix |
|---|---|---|
| `interrupted_procedure_leaves_autocommit_off` | No handler runs for an error of the cluster, so `autocommit = 0` stayed, and later writes never committed. | Such a `CALL` restores the system and user variables. Error 1235 does too. |
| `client_timeout_ends_procedure_halfway` | A disconnect cancelled a `CALL` between two commits. | From its first commit on, a `CALL` or a request of several statements runs to its end, as in MySQL. A follower assumes that commit once it forwards. Never cancelling them failed `TestEveryKindOfLongStatementQueuesForAProcessor`, whose endless procedure must end. |
| `trigger_handler_catches_lock_wait_timeout` | A trigger's handler caught error 1205, and the statement succeeded without the trigger's write. | That error ends the invoking statement, as in MySQL. |
