# Cascades through tables that the cluster lacks were lost

Found by an independent model's test.

A delete cascaded through two invalid tables, and the valid grandchild kept its row.

**Cause.** The stream follows the foreign keys in its catalog, and stopped at the first table that was invalid or absent.

**Fix.** Every table that a change may reach is either maintained or invalid:

- `checkSkippedEvent` continues through invalid tables.
- Skipped DDL that adds a foreign key, renames a table or does not parse also invalidates the descendants, because the catalog will not show the new path.
- DDL that adds a cascade from a table outside the migration blocks its table, as the preflight would have refused it.
- A table of a dump is read from the source if one of its cascade ancestors is not in the dump.

**Cost.** More tables are copied again after such DDL.

**Test.** `TestHiddenCascadesInvalidateTheirTargets`.
