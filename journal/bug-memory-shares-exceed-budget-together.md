# The shares of the memory budget exceed it together

Open. Found by a model that checked the manual's shares, which add up to more than the whole.

User variables, open transactions and prepared statements [each have a limit](bug-sessions-exceed-memory-budget.md), but no common one. With 80 sessions that use all three on an empty node with 256 MiB, the peak was 275 MiB, and 312 MiB on 443ddc7, which had no such limits.

No fix was tried. A common limit needs one accountant for the engine, the transactions and the storage cache; smaller shares would refuse workloads that use only one.

**Test.** `test/repro/open/progress/memory_shares_exceed_budget_together.py`.
