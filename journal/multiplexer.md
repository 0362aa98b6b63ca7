# The multiplexer between follower and leader

**Problem.** A fault test of 637b8e9 found three causes of failures:

- In hashicorp/yamux 0.1.2, `Stream.Read` spins while its connection closes. Thousands of pooled sessions starved the Raft loop at each leader change.
- A fixed window of 256 KiB limited a session to 3 MB/s at a round trip of 80 ms.
- A link closed after 5 s without a whole message, and its connection after a ping of 6 s, although bytes arrived. The error named a leader change.

| Option | Result |
|---|---|
| Patch hashicorp/yamux | Ends the spin (gaps of 0.01 to 0.02 s), but needs a fork. No newer release exists. |
| A larger fixed window | Not built: 10,000 sessions could buffer 40 GiB |
| smux, or our own protocol | Not built: a rolling upgrade would need two multiplexers |
| libp2p/go-yamux 5.1.0 (chosen) | The same wire format, no spin, and windows that grow within a budget |

Only the connection now detects silence, and any byte counts. A count for each link would still close one whose heartbeat is queued behind other sessions.
An unanswered ping is repeated, because the sender of a slow upload may receive nothing else. Links still send heartbeats, which 637b8e9 requires.

The scripts ran alternately on four shared cores, at a load average above 100. The last two rows use virtual time.

| Case | Before | After |
|---|---|---|
| Write gap in seconds at five transfers, 9,000 idle connections, one run | 1.53; 3.32; 1.99; 2.32; 1.68 | 0.06; 0.11; 0.11; 0.07; 0.05 |
| `INSERT` of 30 MB at 80 ms, six attempts | Error 1180 | 4.0 to 5.0 s |
| Locking read of 30 MB at 80 ms, six attempts | Error 1213 | 2.0 to 3.8 s |
| Round trips for 32 MiB | 127 | Under 32 |
| 2 MiB at 10 kB/s | The connection closes | Arrives |

**Cost.** Unread data is at most 256 KiB for each stream, and 64 MiB more for each connection. By the code, and not measured:

- A window never shrinks. About 17 pooled sessions with full windows exhaust the budget, and further ones keep 256 KiB.
- On a link of low bandwidth, short statements can wait behind more of a large one.
- The library discards unread data when the connection closes. The statement then gets 1180 or 1213, as if its response had not arrived.

**Tests.** `internal/transport/multiplexer_test.go`; its tests of the spin, the window and the slow connection fail with the earlier multiplexer.
`forwarding_in_rolling_upgrade.py` forwards to and from 637b8e9. The row lock, read lock and usage services share the multiplexer, and so the fix.
