# Nested string parameters became doubles

Found by an independent model's test (`nested_string_parameters_become_doubles.py`).

**Symptom.** `balance >= ? * ?` and `ROUND(?, 2)` gave other cents than MySQL.

**Cause.** A context reached only the direct operands of a call.

**Fix.** It reaches each operand whose type only placeholders decide, also from an assigned column. `ROUND`, `TRUNCATE` and `FORMAT` take a `DECIMAL`. See [the siblings](bug-string-parameter-matches-neighboring-ids.md).

**Test.** parameter_contexts.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** None measured; no format changes.
