# A user variable that its statement first sets was binary or NULL

**Found by** an independent model's test (`variable_initialized_in_derived_table_is_binary.py`, `variable_set_by_function_is_null.py`).

**Cause.** An unset variable got the binary collation if the statement assigns it, and the type NULL if only a stored function does.

**Fix.** The first has `collation_connection`, as in MySQL. The second is a binary string if it is a whole select item in a statement that calls a stored function.

**What failed.** An independent model's test of the first version found two regressions. Every unset variable beside a stored function was binary, so `IFNULL(@unset, 'a') = 'A'` was false
(`stored_function_makes_unset_variable_binary.py`). And the connection's collation conflicted with that of a compared column (`unset_variable_conflicts_with_column_collation.py`). In a comparison, the variable now takes the column's.

**Tests.** The scripts. **Cost.** None.
