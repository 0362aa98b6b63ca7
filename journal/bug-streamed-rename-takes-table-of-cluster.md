# A streamed rename took the cluster's own table

- **Found by** a tester.
- **Symptom.** The source renamed `staging.prices` into a migrated database. The cluster moved its own table of that name, whose rows a recopy then deleted.
- **Cause.** The plan relied on the cluster having no table outside the selection.
- **Fix.** For the source's DDL, the planner finds no table outside the selection. The statement is rejected, and its migrated names are copied from the source.
- **Failed first.** A check before the plan used the stream's cached catalog, which lacks what clients have created since.
- **Siblings.** A view, and a rename out of the selection.
- **Test.** `TestStreamedDDLLeavesTheClustersOwnTables`.
- **Cost.** None; a table that is renamed into the migration was always copied.
