# Preparing on the new side reset ROW_COUNT()

Found by an independent model's test.

The proxy prepared a statement at its first use, between two statements of the client. Statements that read diagnostics are now prepared during the move,
and the proxy's own commands on the cluster keep the counts and warnings.

**Test.** `test/repro/regression/proxy_prepare_resets_row_count.py`, which fails on 443ddc7.
