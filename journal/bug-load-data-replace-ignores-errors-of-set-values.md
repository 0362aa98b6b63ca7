# LOAD DATA ignored errors in its SET clause

**Found by** an independent model's test (`load_data_replace_ignores_errors_of_set_values.py`).

**Showed.** In strict mode, `LOAD DATA LOCAL ... REPLACE ... SET day = STR_TO_DATE(@day, ...)` overwrote a row with NULL.

**Cause.** A value without a column is evaluated as a query, whose frame was never strict.

**Fix.** The frame has the statement's strictness. Values that read a column were already evaluated in the statement's context.

**Test.** The script. **Cost.** None.
