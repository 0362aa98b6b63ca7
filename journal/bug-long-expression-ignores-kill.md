# Long expressions ignored KILL

Found by an independent model's test (`long_expression_ignores_kill.py`).

**Symptom.** `JSON_OVERLAPS` of two large arrays ran for minutes, and 40 nested row `IN` lists did not finish binding.

**Cause.** The first compared all pairs. The second repeats its left operand for each member.

**Fix.** `JSON_OVERLAPS` sorts the shorter array. Nested lists count toward the limit on expanded nodes, beyond which they get error 1235.

**Siblings.** `JSON_CONTAINS`, `JSON_SEARCH` and `LOCATE` check for cancellation.

**Test.** The script, now in test/repro/regression. Also `TestTimeoutInterruptsQuadraticFunctions`.

**Cost.** No format changes. Speed was not measured.

## LIKE, JSON schemas and binding

**Symptom.** One match of `LIKE`, `JSON_SCHEMA_VALID`, and the binding of thousands of aggregates or windows ignored `KILL`.

**Cause.** The libraries have no cancellation, and the binder had no check.

**Fix.** The statement waits for a goroutine that calls the library. The binder checks at each aggregate or window.

**Siblings.** With a timeout of 0.2 s, each of the four ended within 0.3 s.

**Test.** `TestTimeoutInterruptsQuadraticFunctions`, for `LIKE`.

**Cost.** The canceled call uses a processor until it finishes.
