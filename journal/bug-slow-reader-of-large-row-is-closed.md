# A slow reader of a large row was closed

Found by an independent model's test.

One write of up to 16 MiB showed no progress. [The timeouts](bug-ping-does-not-reset-wait-timeout.md) now measure it.

**Test.** `test/repro/regression/slow_reader_of_large_row_is_closed.py`, which fails on 443ddc7.
