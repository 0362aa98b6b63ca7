# Testing the migration without MySQL

## Problem

`go test ./internal/migration/...` covered 52% of those packages' statements, with `-coverpkg`. The in-process tests migrate from the
built-in upstream, which needs no event fence, has no reverse stream, and logs its cascades. So `reverse` had 9%, and `fence` 17%.

## Options

| Option | Result |
|---|---|
| An interface in place of `source.Conn`, with mocks | Not built. It changes every caller, and a mock must also supply rows, snapshots and a binlog. |
| Recorded MySQL sessions | Not built. Any change of a query, or of the order of concurrent connections, invalidates the recording. |
| A relay in front of the built-in upstream, `testenv/mysqlfake` | Chosen. It announces MySQL's version, and replaces the statements that only MySQL has. |
| One binlog file that MySQL has written, with MySQL's query results | Chosen for the stream. It has 12 KB, and a test with the tag `mysql` writes it again. |

The relay writes no result itself. It replaces a statement with a `SELECT` of constants or a `SIGNAL`, so pipelined responses keep their
order. A takeover needed about 20 default rules. Rows, GTIDs and `super_read_only` are real, so a test can check which side accepts writes.

## Result

Coverage is 73%: `reverse` has 74%, `fence` 69%, `scan` 81% and `stream` 65%. The root package's tests take about 30 s on four cores, as before,
because one older test mostly waits. The new tests also pass with twelve at a time on one core.

Five planted bugs each failed a test: no drain of XA transactions, a rollback that accepts a small lag, relaxed settings that are not
restored, a rolled-back XA transaction that is applied, and a `SHOW WARNINGS` that hides a lost `FOUND_ROWS()`.

The spool, the resumed copy of a table without a key, batches in files and protocol compression are still reached only with real processes.

## Limits

The fake shows what the migration sends and how it reacts. It does not show that MySQL behaves so: `test/migration` and `test/load` do.
Its replication channels transfer no rows. A new query that only MySQL accepts needs a rule, unless it reads `performance_schema` and
accepts an empty result.
