# A user variable that its statement first sets was binary or NULL

**Found by** an independent model's test (`variable_initialized_in_derived_table_is_binary.py`, `variable_set_by_function_is_null.py`).

**Cause.** An unset variable got the binary collation if the statement assigns it, and the type NULL if only a stored function does.

**Fix.** The first has `collation_connection`, as in MySQL. The second is a binary string in any statement that calls a stored function.

**Tests.** The scripts. **Cost.** None.
