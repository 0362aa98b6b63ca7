# The built-in upstream is a one-member node

## Problem

The first plan had the upstream commit to binlog files instead of Raft. That is a second commit path with its own recovery: a binlog carries
neither accounts nor counters nor the fence, so they would need a second log. The cluster also has to serve a binlog for rollback, which
would have been a third piece of code.

## Options

| Option | Commit paths | Binlog writers | Cost |
|---|---|---|---|
| Binlog as the upstream's write-ahead log | 2 | 2 | Recovery must rebuild the catalog from DDL text |
| One-member Raft, binlog derived at apply | 1 | 1 | Each commit is written twice, once without a sync |

Only the second was built, so there are no figures for the first.

## Decision

`transload upstream` is `transload node` without peers. The Raft log makes rows and GTID durable; the binlog is re-derived from it after
a crash, so a streamed transaction is never lost. Five power losses of the upstream under traffic, on a separate machine, lost nothing.
The command is 15 lines, and every cluster can be the source of another migration.

## What went wrong

The binlog writer and the commit pipeline were written side by side and disagreed on one field: index entries in a log entry were taken
for changes without a row form, and the binlog was discarded on every write to an indexed table. Both packages' own tests passed. The
first run of the demo found it, which is why the demo is part of `make test`.
