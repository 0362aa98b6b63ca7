# Forwarding statements from a follower to the leader

## Problem

Any node accepts any statement, reads run where they arrive, and writes run on the leader. One client session therefore
runs on two nodes, and the second one changes at every failover.

## Options

These were compared by reasoning, not built.

| Option | Why not |
|---|---|
| Proxy the whole connection | Reads would not scale with nodes, and a failover would break the connection. |
| Replay `SET` statements on the leader | Loses what statements change implicitly (`LAST_INSERT_ID`, warnings, `SELECT ... INTO`), and replays expressions that are not deterministic. |
| Execute on the follower and send the write set | Locks and current reads need a round trip for each row. |
| Send the session's state with the statement when it has changed, and get it back (chosen) | |

A request carries the statement's text, so the leader keeps no prepared-statement ids and a new leader needs no
preparation. Its plan cache finds the statement by that text.

## Outcomes

The follower knows three things about a statement without a response: whether it was sent, whether it can commit, and
whether the client has seen any of it. `routing.go` derives the error from those.

- A goroutine reads each link at all times. Otherwise a write to a dead leader's socket succeeds, and a statement that
  was certainly not executed would get 1180.
- Closing the link as soon as the follower loses sight of the leader would roll back every transaction whenever one
  follower misses a few heartbeats. The link stays open for 3 s without a leader, and for 0.1 s once there is another,
  in which a leader that handed over reports its last commits.
- Heartbeats run in both directions. TCP keepalive does not detect a paused process, and a paused follower would keep
  its row locks on the leader indefinitely.
- Lost named or table locks close the client's connection. With 1213 the application would retry its transaction in the
  belief that it still holds the lock.
- A shutdown cancels running statements, and the fault harness saw the resulting 1317 on writes. An error that the end
  of a connection or link causes is no longer sent.
- Wrong at first: I retried every error that wraps "not the leader". A commit that is refused because the epoch has just
  ended wraps it too, but that statement has run and may have changed user variables. It now gets 1213.

## Cost

`ROW_COUNT()` changes with most statements, so at first each one exported and imported the whole state as JSON: 10% of
a follower's CPU. Three counters now travel in the message itself. sysbench `oltp_write_only` through a follower, 64
clients, three alternating runs: 6,790, 7,300 and 7,150 tx/s before, 7,160, 7,350 and 7,240 after, which is within the
noise. The CPU of all five nodes for one transaction fell from 2,460-2,770 µs to 2,340-2,410 µs, and p99 from 16-17 ms
to 14 ms.
