# `HAVING` evaluated a stateful item once (K38)

**Found by** independent models' tests.

**Showed.** `SELECT f(id) x FROM t HAVING x > 1` returned other values than MySQL for a function with side effects, and so did `RAND(seed)`.

**Cause.** MySQL evaluates the item for each use of the alias and again for the result, unless it reads a temporary table.

**Fix.** `repeatStatefulItems` does the same in an outermost query without grouping, `DISTINCT`, windows or a sort by a computed item. Writes still get error 1235.

**Siblings.** Of 108 queries, 18 still differ. They group in a temporary table, read a merged derived column twice, or sort by a column with an index. For a grouped select list, MySQL gives the cluster's answer under `SQL_BIG_RESULT`.
The other two forms were not compared under another plan.

**Test.** `stateful_aliases.txt`. **Cost.** More calls, as in MySQL.
