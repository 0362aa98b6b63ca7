# A joined UPDATE read the old value of its first table

Found while fixing other bugs, by comparison with MySQL 8.4. Partly open.

**Symptom.** `UPDATE a LEFT JOIN b ... SET b.x = a.x, a.x = 7` stored the old `a.x` in `b`. MySQL stores 7.

**Cause.** MySQL updates its first table before it evaluates the values of the later ones, whatever the order of the assignments.

**Fix.** `orderJoinedValues` does so too if `LEFT JOIN`, `STRAIGHT_JOIN` or a unique key makes that table the first.

**Open.** Joins whose order MySQL chooses by cost, and a constant table that follows its reader in the text.

**Test.** joined_update_calls.txt in internal/sql/engine/testdata. [joined-write-order.md](joined-write-order.md) continues with the open forms.

**Cost.** Such a statement reads the first table's row again for each joined row.
