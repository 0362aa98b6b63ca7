# Index DDL zeroed an invalid date on the old source

Scripts: `unique_functional_index_zeroes_date_on_old_source`, from independent models' tests.

**Cause.** MySQL copies the table for that index. The logged mode was not strict and lacked `ALLOW_INVALID_DATES`.

**Fix.** A statement that keeps the rows of a table with dates is logged with `ALLOW_INVALID_DATES` whenever MySQL may copy that table.

**Test.** The script.

**Cost.** None.
