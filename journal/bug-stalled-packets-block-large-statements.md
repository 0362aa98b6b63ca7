# Stalled packets blocked large statements

Found by an independent model's test.

Four headers reserved all packet memory for 8 hours. A header now [reserves one frame](bug-one-large-statement-takes-all-packet-memory.md), until [`net_read_timeout`](bug-ping-does-not-reset-wait-timeout.md).

**Test.** `test/repro/regression/stalled_packets_block_large_statements.py`, which fails on 443ddc7.
