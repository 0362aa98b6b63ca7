# Timeouts did not measure a socket's progress

Found by an independent model's test.

The watchdog saw only statements and whole writes. A connection that only pinged was closed after `wait_timeout`, a slow reader of one large row after `net_write_timeout`, and a stalled upload never.

The socket now records what its connection waits for, a command, a read or a write, and counts each transfer. Each wait has its own timeout. `net_read_timeout` is migrated, and follows a proxied session.

**Cost.** Writes go out in pieces of 64 KiB. An upload that stalls for 30 s ends, as in MySQL.

**Test.** `test/repro/regression/ping_does_not_reset_wait_timeout.py`, which fails on 443ddc7.
