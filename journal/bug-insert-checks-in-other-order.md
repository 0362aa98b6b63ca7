# Checks of an INSERT ran in another order than in MySQL (K127, K49)

**Found by** `TestGeneratedPrograms` with seed 902, and by a developer's probes.

| Showed | Cause | Fix |
|---|---|---|
| After `INSERT IGNORE ... VALUES (NULL, 300)`, a handler read 1264 as the first condition, and 1048 in MySQL | NULL was replaced after all values were stored | Without a `BEFORE` trigger, it is replaced when it is assigned. |
| A new row could be its own parent although the foreign key's index precedes the referenced one. MySQL gives error 1452. | Such keys were checked after the whole write | They need a parent before the write. |
| `SET auto_increment_increment = 2.0` succeeded | Only the value's text was parsed | A `DECIMAL` or `DOUBLE` for an integer variable gets error 1232. |

**Remaining of K49, not attempted.** A string for an integer variable, `CREATE TEMPORARY TABLE ... LIKE` a table that is locked under an alias, a program variable beyond the maximum length, invalid groupings and partition definitions.

**Test.** `order_of_insert_checks.txt`. **Cost.** One more lookup for a foreign key in that order.
