# Two checks gave errors that MySQL does not give (K114, K126)

**Found by** generated statements, compared with MySQL.

| Showed | Cause and fix | Test |
|---|---|---|
| A new expression for a stored column on either side of a foreign key got error 1832 or 1833. | Any reason for a copy counted as a change of values. MySQL counts only the type and `NOT NULL`, and checks no rows afterward; so does the cluster now. | `new_expression_under_foreign_key.txt` |
| `SELECT DISTINCT COUNT(1) ... ORDER BY COUNT(1) - c` got error 3065 instead of 3066. | Columns were searched before aggregates. One search now reports the first offender. | `distinct_order_errors.txt` |

Adding `NOT NULL` to a stored column got error 1832, because the cluster took it for a copy. MySQL 8 does it in place, and so does the cluster now (`generated_nullability.txt`).

**Open.** For a virtual column, it still counts as a copy. Error 1713 and the comparison of swe7 text with `'{'` are unchanged. `valid_statements_get_other_errors.py` shows the last.
