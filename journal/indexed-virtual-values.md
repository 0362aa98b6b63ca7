# Indexed virtual columns get the values of the source's index

## Problem

MySQL computes a virtual column in the reader's session, but its index keeps the writer's value. The load guessed one zone and one mode for a table. A unique `DATE(at)` that
was written at +09:00 then admitted a duplicate. A date that only `ALLOW_INVALID_DATES` accepts was loaded as NULL. `migrate verify` passed both.
Two earlier entries said that SQL cannot read those entries. A query that the index covers does.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Scan the index for each key range | Quadratic. It remains as the last resort for unknown settings |
| Scan it once and keep the entries | They are stale in the next snapshot |
| A self-join on the source | It can try other zones, but [no other mode](source-table-cache.md) |
| Look up each row under the values that our engine computes for likely settings | Chosen. One lookup for each row while the writers' settings stay the same |

The candidates are the source's own value, four modes, the week formats, the division scales and 105 zone offsets. A query looks up 128 rows.
The first version tried each candidate on 4,096 rows, and had not loaded 250,000 rows of `+09:00` after two minutes. Now one row tries all candidates, and the others those that matched.
Counting the lookups in the duration of a range query was undone: it shrank the ranges, each of which searches again, and `verify` took 85 s or more instead of about 20.

## What the experiments showed

- InnoDB hides the entry of a row that was updated or deleted after the snapshot, unless the reader computes the same value. A lookup therefore runs in its candidate's zone.
  For other settings, a row without a visible entry gets the first candidate that the lookups could not exclude.
- An update from another zone logs both images with the updater's value, and leaves the entry. The stream now keeps the stored value if both images agree.
- Without a key, a lookup shows only that some row has the value. Trying the division scales in ascending order gave 8/7 the entry of 7/7, so they descend.
- The scan of a table without a key occupies its connection, so its lookups use a session outside the snapshot. The stream replaces the rows in which that differs.

Entries with NULL in a unique index are not looked up, since MySQL does not extend such an index with the primary key.

## Siblings

Functional indexes have no stored value, and a unique one on a `TIMESTAMP` was already refused. A streamed cascade computes its virtual columns in UTC, because the binlog has no zone for it.
`verify` now compares the zone-dependent columns of a unique index, so it reports that.

## Cost and tests

Only tables whose indexed virtual column uses dates, times, a division or encryption pay for lookups, and `verify` reads their rows instead of digests. In single runs on 5.7 and 8.0.21, with four
shared and overloaded cores, a lookup took the source 50 to 100 µs for each row. That is far more than sending the row. It was not measured on an idle host, or optimized.
`TestClusterHasTheIndexedValuesOfEachWriter` in test/load has seven kinds of expression under three kinds of key, each written by two sessions.

## Redundant evaluations

Two regression scripts reached timeouts on an overloaded host. The first guess was a regression, but 26026d2e needed the same user CPU time. Profiles showed older redundant work. Each figure is from one run.

| Script | Redundant work | User CPU at 26026d2e | Before | After |
|---|---|---|---|---|
| unsampled_virtual_entry_gets_global_settings.py | Each row was computed under three date modes, although the expression has no temporal value. | 25.6 s | 25.4 s | 21.3 s |
| index_build_outlasts_retention.py | A client's `CREATE INDEX` validated an expression as `e <=> e`, which evaluates it twice. It now evaluates `e` once, as `INSERT` does. | 59.5 s | 59.7 s | 47.3 s |
