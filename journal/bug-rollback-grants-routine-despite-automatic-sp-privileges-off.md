# Settings and grants differed between the sides

Scripts: `rollback_grants_routine_despite_automatic_sp_privileges_off`, `revoke_under_partial_revokes_stops_reverse_stream`, `privilege_of_mysql84_stops_mysql80_source`, `rollback_copies_connection_limit_that_stops_stream`, `rollback_copies_read_only_default_that_stops_reverse_stream` (K95), from independent models' tests.

**Cause.** The applier uses the source's `automatic_sp_privileges`, `partial_revokes` and list of privileges. A rollback copied settings under which the migration cannot connect or write.

**Fix.** Those properties are read at each start of the channel, and only the statements whose result depends on them are refused. A rollback with such a setting is refused before its freeze.

**Test.** The scripts.

**Cost.** With `partial_revokes`, a migrated grant on a database with `_` in its name cannot be revoked until `finish`, except by `DROP USER`.
