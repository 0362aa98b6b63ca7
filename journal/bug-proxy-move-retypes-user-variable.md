# A move changed the type in which a prepared statement reads a user variable

**Found by** an independent model's test.

**Showed.** A statement was prepared while `@amount` was a `DECIMAL`. The variable was an integer at the cutover, and a later 19.49 was stored as 19.00. `96ea947` stored 19.49 through a follower.

**Cause.** The proxy repeats the `PREPARE` on the other side, and the cluster recorded the types of that moment.

**Fix.** A statement that the proxy prepares records no types, so each execution reads the present value without loss. MySQL does not show the original types.

**Siblings.** At a rollback, the proxy prepared named statements before it assigned the variables. MySQL took those for text, so `@low < @high` was false for 9 and 10. The variables now come first.

**What remains.** After a rollback, MySQL fixes the types that the variables have then, as whenever it prepares a statement again. Carrying the recorded types there was not tried.

**Test.** `proxy_move_retypes_user_variable.py`; both parts fail on `585ffff7`. **Cost.** Two more statements in the move of a session that has both named statements and user variables.
