# CHAR(... USING ...) in a view got a collation error

Found by an independent model's test.

**Symptom.** A comparison with a literal of another collation gave error 1267.

**Cause.** An earlier fix gave the function the coercibility of a literal. MySQL does too, but stores a view without `USING`, which makes the column binary.

**Fix.** In a view, the result ranks between a literal and a column, so it conflicts with neither. It stays text, as in earlier releases.

**Siblings.** A join with a column of another collation.

**Test.** stored_value_types.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.
