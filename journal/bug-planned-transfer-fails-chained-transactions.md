# A planned transfer failed chained transactions

Found by an independent model's test.

A chain never left its transaction, so it had the age of the first and could not be paused. The client's node now sends a plain COMMIT or ROLLBACK, and defers
the next BEGIN with the same isolation level. BEGIN in an open transaction is treated alike. A chain in a stored program, after CALL, or after a
START TRANSACTION with options is not split, because that node does not know its characteristics.

**Test.** `test/repro/regression/planned_transfer_fails_chained_transactions.py`, which fails on 443ddc7.
