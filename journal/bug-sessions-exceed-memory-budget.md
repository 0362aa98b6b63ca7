# Many sessions together exceeded the memory budget

Found by an independent model's test.

**Cause.** User variables, and the first 2 MiB of a transaction, were bounded for a session but not for a node.

**Fix.** Each has a share of the budget, beyond which a statement gets error 3170. The first 16 KiB of variables and 32 KiB of changes are always granted, so large sessions do not fail small ones. Moving small transactions to disk would not help: a temporary database also takes 2 MiB.
With 256 MiB, the peaks fell from 970 and 600 MiB to 199 and 212 MiB.

**Test.** `test/repro/regression/sessions_exceed_memory_budget.py`. Its third case, one huge statement, is now `large_statement_exceeds_memory_budget.py`.

**Cost.** The new refusals. The smallest node admits 65 large transactions at once.
