# Long reads ran without a guard

Found by an independent model's test.

The readers used up the account's connections. A snapshot now opens at most half of what the limit leaves, so each reader has room for its guard. Other clients can still exhaust max_connections.

**Test.** `test/repro/regression/unguarded_read_blocks_source.py`.
