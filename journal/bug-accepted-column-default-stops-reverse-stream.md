# The cluster accepted DDL that stopped the old source

Scripts: `accepted_column_default_stops_reverse_stream`, `alter_of_child_without_parent_stops_old_source`, `alter_without_backslash_escapes_stops_reverse_stream`, `dropping_self_reference_with_its_key_stops_reverse_stream`, `merging_separated_list_partitions_stops_reverse_stream`, `parenthesized_default_blocks_cutover_and_rollback`, `partitioning_in_shared_tablespace_stops_reverse_stream`, `procedure_with_view_on_parameter_stops_reverse_stream`, `repeated_collate_clause_stops_reverse_stream`, `self_reference_with_type_change_stops_old_source`, `unvalidated_virtual_column_stops_reverse_stream`, from independent models' tests.

**Cause.** The way back depended on a complete model of what MySQL rejects.

**Fix.** The old source now parses each definition of a table before the cluster commits it, and executes an `ALTER TABLE` on an empty temporary table that hides the real one. The planner also has a rule for each script.

Of 1,041 random alterations, the trial caught one unknown kind (error 3757). It wrongly refused `ADD CHECK`, whose generated name the real table has, so that error is now inconclusive. A temporary table cannot have foreign keys, partitions or FULLTEXT indexes, so those tables are only parsed. A permanent copy was rejected: it needs a write under the fence and rewritten names, and one missed name would change the real table.

**Test.** The scripts, and `TestOldSourceChecksDDLBeforeTheClusterCommitsIt`.

**Cost.** One connection to the source for each such statement, and up to 3 s if that does not answer.
