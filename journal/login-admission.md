# Admission of logins

## Problem

Three nodes shared two cores, and 4,500 clients with a timeout of 1 s offered 2,000 tx/s. After a stall of 3 s, the clients reconnected with TLS, and nothing committed for 17 to 36 s.
Logins took 71% and 76% of two nodes' processor time. Each began at once, so all of them shared the processors and all ended after their clients had left.

## Design

A login holds a slot only while it computes: from each read of its socket to the next read or write, and for a password hash. A later stage goes first, and within a stage the newest login.
A waiter polls its socket, and ends when its client has left.

| Option | Verdict |
|---|---|
| A slot for the whole handshake, for at most 100 ms | A prototype recovered in 5 to 10 s. But 20 silent or distant clients a second for each slot would block all logins. |
| The oldest first | Each admitted client is about to leave. |
| The newest first, whatever its stage | New arrivals would overtake logins whose key exchange is already paid for. |
| No poll of the waiters | Clients that have left would count toward `--max-connections` for 10 s, and so lock out the others. |

## A second loop

With only that limiter, the rate returned after 9 to 18 s. Meanwhile the leader rejected 10,000 to 13,000 transactions a second with error 1213, and the retries took the processors.
The [queue's timeout](overload.md) was half of the abandoned waits, and a client that has just logged in abandons early. These variants all admit the newest transactions first after half of the timeout:

| Timeout of the queue | Seconds until 90% of 2,500 tx/s, three runs |
|---|---|
| Half of the mean abandoned wait | Over 25, over 25, 17 |
| Half of the longest | 14, 10, 22 |
| The mean | 12, 11, 10 |
| 600 ms, fixed | 9, 9, 10 |
| 800 ms, fixed | 13, 11, 16 |

The mean would reject nobody if all clients waited for their whole timeout, so the timeout is now the mean, and at most two thirds of the longest wait.

## Results

A quiet machine of 32 cores ran five such clusters side by side. The rows are from different runs.

| Version | Seconds until 90% of the rate, after a stall of 3 s |
|---|---|
| 89daf07a, 2,000 tx/s | No recovery within 25 s, in three runs |
| The limiter of logins, 2,000 tx/s | 14, 18, 10 |
| Also the later rejections, 2,000 tx/s | 6, 5 |
| The same at 2,500 tx/s | 7, 6; without TLS 3 |

The target of 2 s is missed: 4,500 clients log in again, at about 1,200 a second on those two cores.
When other processes shared the two cores, one run committed only 6 tx/s even before the stall. That run was not examined.
