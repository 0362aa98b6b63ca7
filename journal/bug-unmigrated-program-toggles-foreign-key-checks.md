# An unmigrated program that toggled foreign_key_checks lost a child

Found by a developer, as a sibling of the same bug in migrated programs, and reproduced on real processes.

**Cause.** One rows event has the `foreign_key_checks` of its first row only. The stream distrusts it for tables that a toggling function or trigger writes, but looked only at the catalog, which lacks other databases and the triggers of excluded tables.

**Fix.** `stream/unmigrated_programs.go` reads those programs from the source when the stream starts, if the migration omits anything and has a cascade. It then follows their CREATE and DROP statements. If such a program has changed or gone while no stream ran, the tables are compared again.

**Hidden triggers.** An account without `TRIGGER` on an unmigrated database cannot see its triggers. It first seemed that they leave no trace, but MySQL logs a table map for every table that a statement has locked for writing, even one without a changed row.
The stream now distrusts a rows event with several parent rows if its statement has mapped a table of such a database (`stream/hidden_triggers.go`). An ordinary audit trigger does not cause that, because its rows separate those of the parent into events of their own.

**Siblings.** No map is logged for a database that a binlog filter omits, but the preflight refuses filters. MySQL with GTIDs refuses such a trigger on a MyISAM table (error 1785). Distrusting every multi-row change of a parent instead would copy ordinary tables without end.

**Tests.** `TestUnmigratedProgramTogglesKeyChecks`, `TestHiddenTriggerTogglesKeyChecks`.

**Cost.** Three dictionary queries at each start of such a stream. With limited grants, a statement that changes several parent rows and writes to another database has the children copied again.
