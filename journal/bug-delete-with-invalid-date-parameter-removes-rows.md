# A number that is no date was compared as one (K21)

**Found by** an independent model's test (`delete_with_invalid_date_parameter_removes_rows.py`).

**Showed.** A strict prepared `DELETE ... BETWEEN ... AND ?` with 20240230 deleted rows. MySQL fails with 1292.

**Cause.** Only string parameters were converted to the type of a date beside them.

**Fix.** A numeric parameter beside a date becomes NULL with a warning if it is no date. As in MySQL, an operator on a column accepts February 30.
In a matrix of 8 numbers, 9 conditions, `SELECT` and `DELETE`, 56 of 144 statements differed or were refused before, and none after.

**What failed.** Under `<=>`, that NULL matched the rows with NULL. That operator keeps the number.

**Text.** An earlier fix, which CI had refused with unrelated work, came with it: `v = '' OR day = v` no longer gets error 1525, and `? < NOW()` with invalid text is NULL.
[Its matrix](dropped-defaults-and-mysql57-dates.md#optional-filters) still has differences.

**Tests.** The script, `numeric_date_parameters.txt` and `invalid_dates_in_equalities.txt`. **Cost.** None.
