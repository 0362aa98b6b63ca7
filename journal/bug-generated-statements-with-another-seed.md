# The generated statements passed only with the default seed

Found by an independent model's review.

**Symptom.** test/enginetest failed with seed 8281, its bound on accepted invalid statements had been raised to 1/200, and two generators avoided known differences.

**Cause.** The text of `IF(c, integer, bit)` and names in `HAVING` differed. MySQL also rejects one valid outer reference with error 1247, but accepts `0 + column` there.

**Fix.** See [the values](bug-known-wrong-values.md) and [the invalid statements](bug-invalid-statements-are-accepted.md). The bound is 1/300 again, and that sum is
one of the equivalent statements. The generators now produce NULL keys and a plain `LOCATE`.

**Test.** `go test -tags mysql,gms_pure_go ./test/enginetest -seed 8281`.

## Three unused seeds

Each has 30,000 statements. The causes are model-labelled.

| Seed | Invalid but accepted | Differences |
|---|---|---|
| 9301 | 12 | Two joins of a derived `DATE` with a value that has a time; in the one that was repeated, MySQL agrees without its index lookup. One outer aggregate in the `WHERE` of a derived table, not traced. |
| 9302 | 18 | `<= ALL` of JSON values, a listed fault of MySQL. `MAX(NULLIF(bit, n))`, whose digits MySQL takes from a temporary table. |
| 9303 | 19 | MySQL loses the rows of a `LATERAL` union. MySQL ignores an `OFFSET`. A strict `DELETE` converts a string in another row, and fails only here. |

The seeds 9401 to 9403 fail too: 7 of their 90,000 statements differ, and 53 are rejected only by MySQL. Four of the differences have an outer reference in an aggregate or `HAVING`;
the others are `<= ALL` of dates and text, a join of a derived `DATE`, and `-0` in `INTERSECT`. None was traced.
