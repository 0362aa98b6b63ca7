# Long expressions ignored KILL

Found by an independent model's test (`long_expression_ignores_kill.py`).

**Symptom.** `JSON_OVERLAPS` of two large arrays ran for minutes, and 40 nested row `IN` lists did not finish binding.

**Cause.** The first compared all pairs. The second repeats its left operand for each member.

**Fix.** `JSON_OVERLAPS` sorts the shorter array. Nested lists count toward the limit on expanded nodes, beyond which they get error 1235.

**Siblings.** `JSON_CONTAINS`, `JSON_SEARCH` and `LOCATE` check for cancellation. One match of `LIKE` still does not.

**Test.** The script, now in test/repro/regression. Also `TestTimeoutInterruptsQuadraticFunctions`.

**Cost.** No format changes. Speed was not measured.
