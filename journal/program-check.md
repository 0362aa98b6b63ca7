# The preflight checks every statement of a stored program

## Problem

A handler read `TABLE_NAME` with `GET DIAGNOSTICS`, which gets error 1235. The preflight and the cutover accepted the procedure. After the cutover the handler stopped before
its `ROLLBACK`, and the caller's next `COMMIT` kept half of the transaction. The first guess was that handlers were not visited. They were: the check knew only queries and assignments.

## Fix

Each place where the engine returns 1235 outside the planner was listed, and the check now calls the same function: `GET DIAGNOSTICS`, `EXPLAIN`, `SHOW`, `SET GLOBAL`, `SELECT ... INTO`,
the values of `SIGNAL`, savepoints and DDL. Views are planned as well as bound. Three cases needed more:

| Case | Check |
|---|---|
| Statements on a temporary table | The table is created, empty, in the session of the check |
| A procedure that fails only for some caller, as a savepoint does below a trigger | It is checked again from each caller, which is reported. A procedure that always fails is reported alone, so existing `--exclude` values still suffice |
| `PREPARE` | Its text is checked if it is a literal, or a variable that was assigned one |

## What no check can see

Computed dynamic SQL, and errors that depend on rows. A handler must not catch 1235, since MySQL would have run the statement. So a `CALL` that ends with it now rolls back a transaction that the procedure began.
Rolling back the caller's transaction was rejected: the caller expects that only after error 1213, and would commit its later statements alone.

## Tests

internal/sql/engine/program_check_test.go also calls each reported procedure, and expects 1235.

## Two other faults of the preflight

- It planned the application's statements in the global `sql_mode`, and so told operators to change queries of sessions with an empty one. Accepting whatever plans in the empty mode would hide
  the cluster's own false errors. So the source prepares the statement in its global mode, and only if it gives the same error is the statement planned again in the empty mode.
  A write that the migration's account may not prepare still gets the warning.
- It accepted a small MyISAM table whose locked copy then failed: renaming a temporary table needs `INSERT` and `CREATE`. The copy is now made twice instead, and needs only the documented privileges.
