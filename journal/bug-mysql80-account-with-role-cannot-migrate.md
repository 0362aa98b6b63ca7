# An account of MySQL 8.0.21 with a role could not migrate

**Found by** an independent model's test.

**Showed.** `migrate start` failed with error 1044 for `SHOW CREATE DATABASE`, if the account had the runbook's global privileges through a role.

**Cause.** Under an active role, that statement ignored the global privileges, unless the role had all. Grants on the database worked.

**Fix.** After that error, an account with a global `SELECT` reads the database's options from `information_schema.SCHEMATA`.

**Siblings.** Such an account sees triggers, events, routines and views.

**Test.** `mysql80_account_with_role_cannot_migrate.py`. **Cost.** Two more queries for each database of such a source.
