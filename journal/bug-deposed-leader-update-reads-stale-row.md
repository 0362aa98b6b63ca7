# An UPDATE on a deposed leader returned a stale value

Found by an independent model's test.

Only a statement without changes confirmed the leader, so `SET n = (@old := n) + 1` answered from a stale row, and after a rollback to a savepoint the COMMIT succeeded.
A write that assigns a user variable or `LAST_INSERT_ID(expression)` now confirms the leader, as does a COMMIT whose writes were all undone. Each costs one quorum round.

**Test.** `test/repro/regression/deposed_leader_update_reads_stale_row.py`, which fails on 443ddc7.
