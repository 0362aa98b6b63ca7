# Overload

## Problem

`bench/faults` offers three times the peak rate on 10,000 connections with timeouts of 5 s. On four cores that five nodes and the clients share, the cluster kept 51% of its peak rate, and had three elections in 23 s. Go's scheduler has no priorities, so Raft waited behind thousands of runnable sessions.

## Design

The leader limits the transactions that are open. The limit falls while a goroutine needs over 5 ms to pass the global run queue, and otherwise rises linearly. An exponential rise would admit the whole queue during a stall of a second. Statements of open transactions never wait, since they hold locks. A transaction stops counting after a second, so idle or blocked ones cannot exclude others.

| What to do with the queue | Verdict |
|---|---|
| Reject after a fixed wait | Clients without timeouts would get errors where they now only wait. |
| Serve the newest first | The same, for the oldest ones. |
| Serve in order, and skip those that have left | Each admitted client is then about to leave. |
| The same, and move a timeout toward half of each abandoned wait | Tried. It stops just below the clients' timeout, where nobody leaves the queue any more. In a simulation, only 12% of the capacity was on time. |
| Set the timeout to half of the mean, after a series of abandoned waits | Over 90% in the same simulation. On real processes the wait once crept up to 4.9 s, the clients left only after their admission, and almost nothing committed for 5 s. |
| The same, and after a wait of 2 s the newest get three of four admissions | Chosen. The cost is that the longest waits are then four times as long. |

A rejection has error 1213, which applications retry.

## Other causes

- The disk probe of an overloaded leader took 61 ms, against 7 ms on the followers, and caused a handover. Its limit now rises with the scheduling delay.
- Each forwarded session sent a heartbeat every second, for release 637b8e9. That was 6% of the leader's processor time. It now ends once every member is upgraded.

## Results

The target of 80% is not met on those four cores. The runs were not alternated, and their peak rates ranged from 1,000 to 2,500 tx/s, so they do not rank the versions.

| Version | Share of the peak rate | Elections |
|---|---|---|
| Before | 51% | 3 |
| The first limiter | 36%, 95% | 2, 0 |
| The timeout from a series, and the other causes fixed | 72%, 79% | 0 |
| A linear rise | 45%, 76% | 0 |
| The newest first | 65%, 63%, 46% | 0 |

The last version rejects about 70,000 transactions in a run, against 31,000 to 53,000 before. The clients spend the same cores on those, which may explain its lower share. The rate also falls below 10% for two seconds when the first clients time out. Their logins are the suspected cause. A run with separate cores for the clients is still needed.

## Limits

Reads outside transactions are not limited. [Logins are](login-admission.md), and that entry also changes the timeout of the queue.

## Tests

`transaction_limiter_test.go` runs on a simulated clock. `TestOverloadRejectsOnlyNewTransactions` covers local and forwarded sessions.
