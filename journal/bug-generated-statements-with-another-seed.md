# The generated statements passed only with the default seed

Found by an independent model's review.

**Symptom.** test/enginetest failed with seed 8281, its bound on accepted invalid statements had been raised to 1/200, and two generators avoided known differences.

**Cause.** The text of `IF(c, integer, bit)` and names in `HAVING` differed. MySQL also rejects one valid outer reference with error 1247, but accepts `0 + column` there.

**Fix.** See [the values](bug-known-wrong-values.md) and [the invalid statements](bug-invalid-statements-are-accepted.md). The bound is 1/300 again, and that sum is
one of the equivalent statements. The generators now produce NULL keys and a plain `LOCATE`.

**Test.** `go test -tags mysql,gms_pure_go ./test/enginetest -seed 8281`.

## Unused seeds

Each has 30,000 statements. The seeds 9301 to 9303 and 9401 to 9403 fail with 15 differences. Each was traced by sending MySQL another form of the statement. The causes are model-labelled.

| Count | Form | MySQL gives Transload's answer |
|---|---|---|
| 3 | A join of a derived `DATE` with a value that has a time | With `(condition) + 0`, which prevents its rounding index lookup |
| 2 | `<= ALL` of JSON values, or of a date and text | If the subquery is correlated and the comparison is an operand |
| 2 | `LATERAL (SELECT DISTINCT ...)` in a scalar subquery with `ORDER BY ... LIMIT 1` | Without the `DISTINCT`, in one case after a reduction to that branch of its `UNION` |
| 2 | An outer aggregate in a derived table | If the value is a constant or a column |
| 1 | `NOT EXISTS` with an outer column in `HAVING` | If the condition filters a derived table instead |
| 1 | `NOT IN` with an outer group key in an aggregate, in `HAVING` | In the select list |
| 1 | `-0` in `INTERSECT` | For `0 - f` instead of `-f` |
| 1 | `LIMIT 1, 3` over two sorted rows | Without the `LIMIT` both give those rows; with it MySQL returns the first |
| 1 | A strict `DELETE` converts a string of another row, and fails only here | Not shown; it depends on the plan |
| 1 | `MAX(NULLIF(bit, n))` | No: this difference was ours |
