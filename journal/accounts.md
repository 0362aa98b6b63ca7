# Accounts and privilege checks

## Problem

After cutover, applications log in with the source's password hashes and must have exactly the source's privileges, on
every node and in cached plans.

## Options

go-mysql-server has grant tables and checks. Reading them showed these differences from MySQL:

- `SUPER` passes every check (`UserHasPrivileges`).
- The parser turns off the check of any table whose name equals a common table expression's (`handleCTEAuth`), even a
  qualified one.
- Column grants and database patterns such as `` `app\_%` `` are never consulted, all granted roles are active, and
  hosts match in no defined order.
- A view runs with its invoker's privileges, and procedures and triggers with none checked.

So `internal/accounts` has its own model, and the library's checks are off. Its statements have a small parser on the
shared lexer, because it must accept what MySQL 8 prints in `SHOW CREATE USER` and must never quote a password in an
error. `TestAccountStatementsMatchMySQL` compares error numbers and `SHOW GRANTS` after each statement. It found one
wrong guess: MySQL refuses to rename a role that is granted.

## Storage

One record for all accounts, rather than one for each. A statement on several accounts is atomic through one condition,
and a node's cache is one immutable value whose pointer also invalidates cached plans. The cost is rewriting the record
for each account statement, which the 4 MiB limit bounds.

## The source's root

Copying the source's `root`@`localhost` would hide the cluster's `root`@`%` for local connections, and lock the operator
out in the middle of a migration. `root` and `mysql.*` are therefore never copied, and statements on them stay out of the
binlog, where they could break the old server's replication.

## Checking a query

My first plan was to walk the bound plan. A walk that misses one kind of node fails open, so the check starts instead
from the names that the binder resolves: no table can enter a plan without passing there. Columns are found by name in
the syntax tree, and only for an account that lacks the privilege on the whole table. That can require too much, never
too little. Running the same tests on MySQL showed three statements that it allows and we refuse, all with a column that
is used only in `USING`, a natural join or an unused output of a common table expression.

Views and routines with `DEFINER = root@localhost` are the common case on a real source, and that account is not copied.
They run as the cluster's root.
