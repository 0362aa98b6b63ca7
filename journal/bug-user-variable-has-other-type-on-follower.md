# A user variable had another type through a follower (K35)

- **Found by:** An independent model's test.
- **Symptom:** After `SET @s = 0` and `SET @s = NULL`, `UPDATE t SET d = (@s := IFNULL(@s, 0) + d)` stored other values through a follower than on the leader.
- **Cause:** The exported session had a variable's value, but not the type that a NULL keeps.
- **Siblings:** All SQL transcripts were run with a move to a new session before each statement. That found one more: the text of a date lost its coercibility, so a comparison got error 1267.
  The types that a prepared statement keeps from its `PREPARE`, and a routine from its first call, did not move either.
- **Fix:** The exported state has all of these. A routine's read is identified by its offset in the text. A handle without placeholders sends its types in the field for the history of parameters. An earlier release ignores the additions.
- **Tests:** `TestVariablesSurviveSessionMoves` and `user_variable_has_other_type_on_follower.py`.
- **Cost:** DDL, and a routine's first read of a variable, make the session's state move once more.
