# max_execution_time missed EXECUTE

Found by an independent model's test.

The limit followed the outer text. It now follows the prepared statement, omits DO, and is stopped once a plan shows a write, as in MySQL.

**Test.** `test/repro/regression/max_execution_time_misses_execute.py`, which fails on 443ddc7.
