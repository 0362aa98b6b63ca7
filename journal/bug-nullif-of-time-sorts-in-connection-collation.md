# NULLIF of a TIME sorts in the connection's collation

Open. Found by the generated statements of test/enginetest, with seed 9502.

**Symptom.** `ORDER BY NULLIF(duration, '00:00:00')` puts `10:00:00` before `100:00:00` in a `utf8mb4_0900_ai_ci` connection. MySQL puts it after.

**Cause.** The result is text. MySQL labels it latin1, where `:` follows the digits. `bindNullIf` takes the connection's collation. Dates have one layout, and so sort alike in both.

**Why it is open.** Two fixes were examined by reading, and neither was built. `indexkey` derives the encoding of a functional index from the collation of its expression,
so latin1 would hide the stored keys of such an index until a migration rebuilt it. A refusal of hours beyond 99 would also fail the statements that only select the value, which are right.

**Test.** `test/repro/open/answers/nullif_of_time_sorts_in_connection_collation.py`.

**Later.** [Closed](parameter-types-and-mysql-version.md), with other tests.
