# An unmigrated program that toggled foreign_key_checks lost a child

Found by a developer, as a sibling of the same bug in migrated programs, and reproduced on real processes.

**Cause.** One rows event has the `foreign_key_checks` of its first row only. The stream distrusts it for tables that a toggling function or trigger writes, but looked only at the catalog, which lacks other databases and the triggers of excluded tables.

**Fix.** `stream/unmigrated_programs.go` reads those programs from the source when the stream starts, if the migration omits anything and has a cascade. It then follows their CREATE and DROP statements. If such a program has changed or gone while no stream ran, the tables are compared again.

**Remaining.** A program that the account cannot see, and whose CREATE precedes the position, leaves no trace in the binlog or the dictionary. Only `migrate verify` finds its effect (`test/repro/open/loss/hidden_trigger_toggles_foreign_key_checks.py`). Distrusting every multi-row change of a parent instead would copy ordinary tables without end.

**Test.** `TestUnmigratedProgramTogglesKeyChecks`.

**Cost.** Two dictionary queries at each start of such a stream.
