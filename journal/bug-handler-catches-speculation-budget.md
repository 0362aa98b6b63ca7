# A handler caught the speculation budget

Found by an independent model's test.

A function's scans were charged to its caller's speculative plan, and the internal error ran its handler, which returned a default. Nested statements now
suspend the budget, so a speculation does not count their cost. The other internal errors that reached handlers are in [the entry on 1180](bug-call-reports-not-executed-after-commit.md).

**Test.** `test/repro/regression/handler_catches_speculation_budget.py`, which fails on 443ddc7.
