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
