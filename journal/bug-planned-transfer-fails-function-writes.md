# A planned transfer failed writes of stored functions

Found by an independent model's test.

The pause applied only to statements whose own text needs the leader, so these got 1213. The placement check now registers the statement with the drain,
before it holds a lock.

**Test.** `test/repro/regression/planned_transfer_fails_function_writes.py`, which fails on 443ddc7.
