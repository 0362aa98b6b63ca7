# An administrator's objects were unprotected

Found by an independent model's test (`system_user_objects_are_unprotected.py`).

**Symptom.** The owner of one database could turn an administrator's INVOKER routine into a DEFINER one, and `SET_ANY_DEFINER` alone gave root.

**Cause.** No check looked at the definer's `SYSTEM_USER`, or at whether it exists.

**Fix.** sql/accounts/definer.go has the rules, found by running each kind of DDL and account statement on MySQL 8.4: naming such a definer, altering or dropping its routines and events, dropping its views, granting to it, and killing its connections; and error 4006 for adding or removing a definer's account. MySQL does not protect `DROP TRIGGER`, `CREATE OR REPLACE VIEW` or a rename, so neither do we.

**Test.** `testSystemUserObjects` and `testOrphanedDefiners` in test/clients/definer_privileges_test.go, which also runs on MySQL.

**Cost.** Accounts that did these things need the privileges now.

**What failed.** Requiring `SYSTEM_USER` for `KILL` even from an account with `SUPER`, as MySQL does, took something from operators and protected nothing: `SUPER` can remove the node. It counts as `SYSTEM_USER` for `KILL` only.
