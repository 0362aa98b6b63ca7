# Conversions that MySQL skips gave errors (K126)

**Found by** the generated queries of `test/enginetest`, and by an independent model's test.

| Showed | Cause and fix |
|---|---|
| A strict `DELETE ... WHERE text IN (SELECT number ...)` got error 1292 although the subquery was empty (seed 9303). | The text was converted for the search of an empty set. That search now ends at once. |
| `WHERE id = 1 AND day = @v` got error 1525 for a variable that is no date. | MySQL reads the row of a unique key before it validates the variable. A query now skips that check too. `TestMySQLContradictsItself` lost the case that required the error. |

**What failed.** Skipping the probe of an empty hash table changed nothing, because the statement has no hash join.

**Test.** `skipped_conversions.txt`. **Cost.** None measured.

## The other differences of the seeds 4402, 4403, 9301 to 9303 and 9401 to 9403

Thirteen are those [traced earlier](bugs-tests.md#unused-seeds). Nine more were traced by sending MySQL another form. The causes are model-labelled.

| Count | Form | Result |
|---|---|---|
| 2 | `NOT IN` of an empty subquery over a derived table is not true | MySQL's fault: it gives Transload's rows if the subquery selects `column + 0`. |
| 2 | `INTERSECT` or `EXCEPT` of `CHAR` values `'a'` and `'á'` | MySQL's fault: with `CONCAT` around the columns, it gives Transload's rows up to equal strings. |
| 2 | A strict `UPDATE` with two conditions fails only in MySQL | The order of evaluation: with the conditions swapped, MySQL succeeds too. |
| 1 | The same, beside an index on `i + 1` | The order of evaluation: with the conditions swapped, Transload fails too. |
| 1 | A valid outer reference in a `LATERAL` table gets error 1247 | MySQL's fault, as recorded earlier. |
| 1 | A strict `UPDATE` with `COALESCE(time) IN (20240101, '2024-1-2')` fails only in MySQL | Transload's: it does not warn of the text. Not attempted. |
