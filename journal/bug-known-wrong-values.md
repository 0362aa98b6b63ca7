# Documented wrong values

Found by an independent model's test (`known_wrong_values.py`).

**Symptom.** `GROUP_CONCAT` evaluated a constant subquery in its `ORDER BY`, and a `TIME` column `BETWEEN` numbers beyond its range matched other rows than in MySQL.

**Cause.** MySQL skips such a key, and does not compare such a bound as a time.

**Fix.** The key is skipped, and the bound gets error 1235.

**Test.** function_edge_cases.txt in internal/sql/engine/testdata, recorded on MySQL 8.4, and the example in docs/compatibility.md.

**Cost.** No format changes. Speed was not measured.

## The remaining cases

**Symptom.** The text of a `BIT` from `IF`, trailing zeros in a sorted join, `SQL_BIG_RESULT`, `STRAIGHT_JOIN` of text, retyped user variables, and the order of values and conditions differed.

**Cause.** These rules of MySQL were missing.

**Fix.** A branch keeps its `BIT`, and a stored derived table makes it an integer. The predictions read both options, and whether a join lacks an index. Routines and prepared statements keep the first type of a variable, with [exceptions](bug-kept-variable-type-changes-value.md). `INSERT` stores each value before it evaluates the next, and simple equalities are tested first.

**Siblings.** `CASE`, `NULLIF`, `COALESCE` and subqueries of a `BIT`. `MAX(NULLIF(bit, ...))` still differs if MySQL groups in a temporary table.

**What failed.** Evaluating values during the write of the row let `IGNORE` cover the errors of a stored function. The generated programs found that.

**Test.** retained_variable_types.txt and stored_value_types.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.
