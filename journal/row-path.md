# The cost of a row in a statement

All times are from a shared host with a load average of 40 to 115 on 32 cores. They vary by tens of percent. Allocation counts do not.

## Bulk writes

`INSERT ... SELECT`, `UPDATE` and `DELETE` of 300,000 rows of about 100 bytes with two secondary indexes took up to 5.5 times MySQL's CPU time.
The profile showed three causes, none of them in expressions.

| Cause | Share | Change |
|---|---|---|
| A buffered `UPDATE` or `DELETE` locked and read each row again, because the transaction remembers only its last read | 31% of `UPDATE` | The buffered row keeps its encoding, and `RestoreLastRead` passes it back |
| Each spilled change was two Pebble commits, which were then flushed and compacted | 9%, and most of the 17 to 30% in the background | The undo log is a sequential file. The sorted map is built from it only when a read needs it, which ascending keys never do |
| Spilled locks and intents went unsorted through a memtable | 12% of `INSERT` | They are sorted and ingested, one file for each kind and index |

Together, in CPU seconds, one run each:

| Statement | Before | After | MySQL 8.4 |
|---|---|---|---|
| `INSERT ... SELECT` | 11.3 | 8.8 | 6.2 |
| `UPDATE` of a column without an index | 10.3 | 4.3 | 1.9 |
| `UPDATE` of an indexed column | 11.0 | 4.9 | 6.7 |
| `DELETE` | 7.8 | 3.3 | 10.4 |

The cost: the first statement that reads a large transaction's own rows builds the map, and cannot be interrupted meanwhile.
Writing each row before the next is read would also avoid the second read. It was not built, because it changes the order of effects, and does not cover changes of the scanned key.
`TestSpilledChangesEqualThoseInMemory` compares both stores under random changes and rollbacks.

## Statements by key

In TPC-C the profile is flat. Sockets take 16%, storage lookups about 25%, and no function of the SQL layers takes 2% by itself.
Building key ranges made 21% of the allocations, and parsing decimals through big integers 4%.

- Equalities, and one `IN` list of values or rows, now become points directly. Before, each point was intersected with the whole list again for the next part of the key.
- A row that was found by integer equalities on its primary key skips those conditions, and the decoding of their columns. A list of n rows cost n²/2 row comparisons.
  Secondary indexes still test them, because a locked row can be newer than its entry.
- Keys and stored cells are cut from an arena that never overwrites. An arena that is reset for each statement would be unsafe, because transactions and buffered rows retain keys.
- A decimal of up to 18 characters is parsed without big integers.

Together they lower the allocations of a TPC-C transaction on one node from 1,301 and 1,415 to 1,020 and 943, in short runs that include the preparation of statements.
The changes were not measured one by one. The host had a load average above 200 by then, so the gain in CPU time is unknown.

`TestLookupsByKeyEqualFullScans` compares 2,000 random statements on a table with and without its key. It found a bug in the first version,
which matched conditions by index although their compilation reorders them.

Unboxed values and separate compiled statements were not built. Boxing makes about 5% of the allocations, and all allocation is 7% of the CPU time.
