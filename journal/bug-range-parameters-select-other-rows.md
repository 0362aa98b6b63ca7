# `BETWEEN ? AND ?` on a date selected other rows than in MySQL

**Found by** independent models' tests. The first case is a regression against `96ea947`.

| Showed | Cause | Fix |
|---|---|---|
| `day BETWEEN ? AND ?` with 0 and 99999999 found nothing. MySQL finds all rows. | A number that is no date became NULL. MySQL converts 0 to a `DATETIME`, prepares the statement again because it expected a `DATE`, and then keeps the other number. | Beside a 0 for a `DATE`, such a number stays one, also in `>=`, `<=` and `IN`. |
| With the bound `23:59:59.999999`, MySQL includes the next midnight if the column has an index. | Its range optimizer rounds the parameter in place if it considers that index. | None: MySQL gives the exact answer under `IGNORE INDEX` (`TestMySQLContradictsItself`). |

**Siblings.** 266 statements over four column types and 13 pairs of bounds, and 90 with an invalid date in each position. Two forms differ, in which MySQL compares a packed date with digits: `day BETWEEN 20240201 AND 99999999` finds nothing there,
unlike its two comparisons (`TestMySQLContradictsItself`), and so does `@number BETWEEN day AND at`. `96ea947` gives the same answers for both. With the parameters 1 and 20240201000000, MySQL finds every row, and the cluster none.

**What failed.** `cf11753e` predicted which indexes MySQL considers, and rounded there. An independent model's test showed that it also rounded in correlated subqueries, where MySQL does not:
a monthly sum included the next day, and `DELETE ... WHERE EXISTS` removed a row too many. It also changed the answers of `96ea947` for the usual end of a day. It is undone, and the compatibility page lists MySQL's fault.

**Test.** `range_parameters.txt`. **Cost.** None measured.
