# A negative string parameter overflowed an unsigned sum

Found by an independent model's test (`negative_string_parameter_overflows_unsigned.py`).

**Symptom.** `quantity + ?` with `'-5'` got error 1690.

**Cause.** It became an integer, where MySQL takes a `DECIMAL`.

**Fix.** Beside an unsigned operand it becomes a `DECIMAL`, except as a branch of `IF` or `CASE`.

**Test.** parameter_contexts.txt in internal/sql/engine/testdata.

**Cost.** None measured; no format changes.
