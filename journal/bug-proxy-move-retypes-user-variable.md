# A move changed the type in which a prepared statement reads a user variable

**Found by** an independent model's test.

**Showed.** A statement was prepared while `@amount` was a `DECIMAL`. The variable was an integer at the cutover, and a later 19.49 was stored as 19.00. `96ea947` stored 19.49 through a follower.

**Cause.** The proxy repeats the `PREPARE` on the other side, and the cluster recorded the types of that moment.

**Fix.** A statement that the proxy prepares records no types, so each execution reads the present value without loss. MySQL does not show the original types.

**Siblings.** At a rollback, the proxy prepared named statements before it assigned the variables. MySQL took those for text, so `@low < @high` was false for 9 and 10. Each `PREPARE` now sees samples of the recorded types.

**What failed.** Assigning the present values first. An independent model's test then stored 19.49 as 19.00 after a rollback, because the variable happened to be an integer.

A `PREPARE` of before the cutover has no samples, and found the integer that the source's session had kept. That integer now becomes a `DECIMAL` first, if the present value is no integer.

A driver's statement that is prepared on the cluster keeps its variables' values of that moment, and the source has them while it prepares the statement (`rollback_retypes_user_variable_of_driver_statement.py`). That costs two internal queries for each such preparation.

**What remains.** A variable that was NULL then gets the type that MySQL finds. A `PREPARE` of before the cutover still gets an integer if the variable is one at both moves.

**Test.** `proxy_move_retypes_user_variable.py`; the cutover and the comparison fail on `585ffff7`. **Cost.** Two more statements in the move for each `PREPARE` with user variables.
