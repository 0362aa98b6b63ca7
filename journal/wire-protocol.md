# The server side of the MySQL protocol

## Problem

Every node must accept unchanged applications. Two libraries in `go.mod` have a server. I read the first one's handler
interface and go-mysql-server's implementation of it before choosing.

| Option | Finding |
|---|---|
| go-mysql-server's `server.Handler` | Discards the commit error of a single-row read (`defer iter.Close`), starts four goroutines and a timer for each multi-row result, sends SQLSTATE HY000 for everything. |
| Own handler on dolthub/vitess's `mysql.Listener` | `caching_sha2_password` only over TLS, so no RSA exchange. It decodes the GTID set and prepared statements with its own parsers before the handler sees them, and the handler has no `COM_BINLOG_DUMP` or `COM_CHANGE_USER`. None of this can be replaced from outside, and forks are ruled out. |
| Own codec, `internal/mysqlwire` (chosen) | About 780 lines. It reuses vitess's constants, `Field` and `Value`. The leader can encode result packets that a follower relays without decoding them. |

## Details that were not obvious

- Without TLS, MySQL's client library refuses the first `caching_sha2_password` login unless it is given
  `--get-server-public-key`. That never shows with MySQL, which generates a certificate at startup. My first version
  offered TLS only when configured, and my tests hid the problem by passing that flag. A node now generates a
  self-signed certificate, and the tests pass no flag.
- The binary protocol sends a FLOAT as bits and the text protocol as six digits, so a row in text form loses precision
  for prepared statements. `ResultWriter.IsBinary` tells the engine which one to produce.
- A read deadline, a write deadline and a cancellable context for each statement would cost three timers or allocations.
  One watchdog goroutine checks all connections four times a second instead, and uses `POLLRDHUP` to find clients that
  disconnect during a lock wait. A context is reused until `KILL QUERY` cancels it.
- Counters are kept for each connection, under the mutex that the process list needs anyway, and summed at a scrape.
