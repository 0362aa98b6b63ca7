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
