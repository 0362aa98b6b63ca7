# Statements changed what only the old source has

Scripts: `drop_trigger_removes_trigger_of_excluded_table`, `constraint_name_of_excluded_table_stops_reverse_stream`, `drop_user_removes_excluded_account_from_old_source`, `account_remedy_stops_reverse_stream`, `root_definer_breaks_writes_after_rollback`, `source_without_root_breaks_writes_after_rollback`, from independent models' tests.

**Cause.** The cluster knew only the names of excluded tables, and assumed that the source has root and lacks each new account.

**Fix.** The leader reads the triggers, foreign keys and checks of excluded tables, and the hosts of root. DDL that conflicts with them is refused. A statement on an excluded account is local, so it does not reach the source.

**Test.** The scripts.

**Cost.** New refusals until `finish`.
