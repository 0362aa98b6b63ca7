# Simultaneous failed logins on several nodes counted once

Found by an independent model's test.

**Cause.** Each node added one to the count that it had read, and equal versions did not merge.

**Fix.** Each process counts its own failures, and copies merge by the maximum for each process. Only a reset raises the version.

**Test.** `test/repro/regression/concurrent_failed_logins_count_once.py`.

**Cost.** A few bytes in each report. Nothing is stored.
