# A rollback's ALTER TABLE depended on the source's defaults

Scripts: `rollback_adds_on_update_to_timestamp_column`, `rollback_skips_counters_after_keyless_table`, from a review of the rollback's counters. No release had the first.

**Cause.** The `ALTER TABLE ... AUTO_INCREMENT` of a rollback ran with the source's global settings. With `explicit_defaults_for_timestamp = OFF`, it added `ON UPDATE CURRENT_TIMESTAMP` to a `TIMESTAMP NOT NULL` column without a default. With `sql_require_primary_key = ON`, it failed on a keyless table, which ended the statements of all later tables.

**Fix.** The script sets both variables for its session.

**Test.** The scripts.
