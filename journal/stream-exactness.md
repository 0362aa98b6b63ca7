# What MySQL really sends

## Problem

The stream must reproduce the source's rows from a log that omits cascades, defaults and unchanged columns. Reading the manual does
not show where that goes wrong, so `internal/testenv/randomdb` generates schemas, values, DML and DDL, and the before-image check
turns most mistakes into a stop with a GTID. These are its findings.

| Finding | Handling |
|---|---|
| MySQL 9.6 logs cascaded rows before their parent. If a cascade comes back to the deleted row, as when a row references itself, that row is logged twice, or its delete has an outdated before image. Six of eight seeds stopped. | A delete of a parent row that is already pending is not compared, where the source logs cascades. |
| `SHOW CREATE TABLE` prints a FLOAT default with six digits, and a minimal insert image omits the column. | The load reads the exact default. |
| That fix was then wrong after any `ALTER TABLE`, `CREATE TABLE ... LIKE` or `OPTIMIZE TABLE`: MySQL itself rounds the default to those six digits. | The planner and the stream round it too. |
| `information_schema.PROCESSLIST` fails with error 3854 on 9.6 while a running statement contains an emoji. | `SHOW PROCESSLIST`. |
| `OPTIMIZE TABLE` invalidates an open snapshot (error 1412). | The load opens a new one. |

## Equal rows in a table without a key

Each logged row is looked up by its hash, so deleting n equal rows would scan the already deleted ones each time. The search therefore
continues after the last match. That was not enough: 100,000 rows did not finish in two minutes, because each search walked all outdated
applied entries before it reached the pending ones. It now also remembers which of the two it had reached, and the case takes seconds.

## Large transactions

Sorting a large transaction externally, as first designed, does not work alone: later rows and cascades must read earlier ones. It is
resolved into a temporary Pebble database instead, whose contents become sstables. The same path takes a small transaction whose
cascade turns out to be large. With a budget of 1 GiB, a 1,024 MiB transaction raised the leader's peak memory from 58 to 944 MiB.

## The SYSTEM time zone

`ALTER TABLE ... MODIFY at TIMESTAMP` depends on the session's zone, which the binlog may call only `SYSTEM`. Options: stop the stream,
which forces a new load; use the offset at the statement's time, which is wrong for half of the year's rows; or ask the source. It is
sampled with `CONVERT_TZ` once per day from 1970 to 2038, each change is narrowed to the second, and the result becomes a `time.Location`.
