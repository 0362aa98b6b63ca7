# A move reset ROW_COUNT()

Found by an independent model's test.

Only the bare `SELECT ROW_COUNT()` stayed on its side; other forms read the proxy's own SET. Any SELECT, SET or DO that reads diagnostics and no data now stays.
A cutover also carries both counts, for one more query on the source. MySQL cannot be given them, so after a rollback any other statement that reads a lost count gets 1152.

**Test.** `test/repro/regression/proxy_move_resets_row_count.py`, which fails on 443ddc7.
