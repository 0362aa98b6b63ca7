# The old source applied a logged row in another way

Scripts: `cascade_recomputes_stored_column_on_old_source`, `cascade_that_violates_check_stops_reverse_stream`, `rollback_deletes_other_keyless_json_row`, `split_keyless_update_exceeds_undo_page`, `long_array_in_multi_valued_index_stops_rollback`, from independent models' tests.

**Cause.** A cascade evaluates no expression, but the applier does for its logged update. Without a key, the applier finds a row by a JSON comparison that ignores the types of numbers. A split update was measured as an update. InnoDB's limits for multi-valued indexes were not modeled.

**Fix.** An update of a cascading child that no known settings reproduce gets error 1235 until `finish`. A change of a keyless row with JSON makes its table pending, so a rollback compares it; the binlog cannot name the row more exactly, and `migrate resend` repairs it. A split update is measured as a delete and an insert. Long arrays get errors 3905 and 3906, at the limits measured on MySQL 8.4 with an INT key.

**Test.** The scripts.

**Cost.** A keyless table with JSON that is changed continuously is compared in the freeze. A longer primary key lowers the limits of an array, which is not modeled.
