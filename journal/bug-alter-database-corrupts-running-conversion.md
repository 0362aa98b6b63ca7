# ALTER DATABASE corrupted a running conversion

Scripts: `alter_database_corrupts_running_conversion`, `alter_database_destroys_rows_of_running_conversion`, from an independent model's tests.

**Cause.** A rewrite is planned again at its commit, and the new plan was accepted if the old table was unchanged. `CONVERT TO CHARACTER SET DEFAULT` also depends on the database.

**Fix.** `canReplace` compares the outputs of the two plans: the new definition, the built indexes and the source of each column. That covers any input of a plan. A difference restarts the work.

**Cost.** Such a conversion runs twice.
