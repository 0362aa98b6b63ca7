# Error 1213 for a transaction that stayed open

Scripts: `deadlock_in_explain_analyze_keeps_transaction`, `follower_reports_rollback_of_open_transaction`, `cursor_read_error_reports_rollback_of_open_transaction`.
An independent model's tests found them. The client retried, its `BEGIN` committed the first attempt, and a payment was applied twice.

**Cause.** `txn.ConvertError` chose the number, and only the transaction that met the error rolled back. That was another one for `EXPLAIN ANALYZE`, `SHOW` and a
follower's read, and none for a cursor.

**Fix.** `engine.PromisesRollback` defines the errors. `connection.reply`, which writes every error packet, ends the transaction on every node first, or else closes
the connection. The engine does the same in `RunClientStatement` for forwarded sessions and events, and in `runInSeparateTransaction`, because a handler can catch a deadlock.

**Siblings.** Error 1114 of a full disk makes the same promise, and takes the same path. `SIGNAL` with 1213 keeps the transaction, as in MySQL (`TestSignalOfDeadlockKeepsTransaction`).

**Cost.** None.
