# LOAD DATA: SET values and character_set_database

Found by an independent model's test (`load_data_remaining_differences.py`).

**Symptom.** `DEFAULT(column)` and a subquery on a loaded column gave 1054, `RAND(1)` repeated one value, and `SET character_set_database` had no effect.

**Cause.** Each value runs alone for each row, either with the row or with a planner. The variable was always read from the catalog.

**Fix.** `DEFAULT(column)` is bound with the row. The variable holds until the next `USE`. The subquery and `RAND(literal)` get error 1235; supporting them needs one plan for the whole statement.

**Siblings.** `collation_database`, and the value `binary`.

**Test.** The `TestLoadDataLocal` tests in internal/sql/engine.

**Cost.** No format changes. Speed was not measured.
