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

## Caches, lock slots and the event loop

The target was half of the leader's CPU time for each transaction. **It was missed.** On three nodes, the leader's profile had these shares, in percent:

| Work | TPC-C | `orders` | `templates` |
|---|---|---|---|
| System calls, mostly sockets | 19 | 18 | 22 |
| Lookups that miss the row cache | 7 | 2 | 7 |
| Lookups in freecache | 3 | 5 | 8 |
| Pebble's iterators | 6 | 8 | 5 |
| Estimates of cached plans, mostly in those iterators | 3 | 4 | |
| Apply | 7 | 7 | |
| Allocation | 6 | 7 | 5 |
| Taking and releasing locks | 5 | 3 | |
| Statement digests | 1 | 2 | 3 |

The rest is hundreds of functions below 1% each. Many of them look like one miss of the processor's cache, which takes 310 ns on this virtual machine.
The count of examined rows and the digest's sample each stayed below 1%. Garbage collection took about 1%, so its settings stay.
Compiled statements and unboxed values were again not built: they would not remove any row of this table except a part of the allocation.

Timings on the shared host varied by more than most changes gain. So the table gives each change's share of a profile.

| Change | Before | After |
|---|---|---|
| Rings with buckets of one cache line replace freecache, which searches a sorted array | 3%, 5% and 8% | 1% to 5%, 2% to 3%, and 4% to 11%. Some of these profiles had more hits. |
| The row cache holds short spans | Seeks: 3.8% of `templates` | 1.1% |
| A miss loads adjacent rows into free space | Misses: 11% of `templates`, seconds after a start | Under 1% |
| Values of `JSON_SET` become parameters | Parsing and planning: up to 2.4% of `orders` | Not measured by itself |
| A lock and its predecessors share a slot | 2.5% of TPC-C | Under 1% in most profiles |
| A whole unique key is estimated without a seek | Estimates: 3% of TPC-C | No visible change |
| Digests are found by the address of their text | 3.0% of `templates` | 1.5% |
| The event loop uses every processor under a backlog | One of two cores | About 1.5x on `templates` with two cores. With four or more, the bound is 1.33x. |

All together, against `c2461eec`. One node or one MySQL 8.4 had 2 cores of a busy host, and the clients 2 others. Each cell has three alternated runs of 5 or 6 s.

| Workload | Before, tx/s | After | MySQL | Median CPU µs/tx: before; after; MySQL |
|---|---|---|---|---|
| TPC-C, 2 warehouses | 657; 691; 718 | 813; 609; 1,106 | | 2,284; 2,082 |
| The same again | 1,194; 931; 730 | 945; 945; 874 | 687; 578; 589 | 1,670; 1,745; 2,586 |
| `orders` | 1,609; 2,769; 3,289 | 1,835; 3,592; 4,144 | | 574; 474 |
| `templates` | 16,858; 15,409; 15,336 | 33,125; 20,844; 27,611 | 17,069; 12,468; 16,240 | 89; 70; 130 |

Commit `ae059cfd` then ran beside the peers on an otherwise idle virtual machine, with three nodes and 4 cores for the writer. The three workloads ran at once, on separate cores and one disk.
Each cell has three alternated runs of 12 s, in tx/s, with the new build's ratio of medians. The final checks were skipped.

| Workload | `ae059cfd` | `c2461eec` | One MySQL | Group Replication | Galera |
|---|---|---|---|---|---|
| TPC-C, 8 warehouses | 1,423; 1,294; 2,152 | 1,361; 1,646; 1,970 (0.86x) | 1,257; 1,200; 1,350 (1.13x) | 1,116; 1,026; 1,111 (1.28x) | 1,467; 1,410; 1,500 (0.97x) |
| `orders`, 30,000 | 2,842; 6,274; 5,680 | 3,677; 5,814; 4,985 (1.14x) | 3,475; 4,336; 3,970 (1.43x) | 2,893; 3,274; 3,310 (1.73x) | 4,598; 4,436; 4,519 (1.26x) |
| `templates` | 31,212; 40,483; 38,437 | 32,582; 32,307; 42,414 (1.18x) | 18,456; 19,998; 21,547 (1.92x) | | |

**The ranges of the two builds overlap in every workload, so this run shows neither a gain nor a loss.** Only the CPU time of `orders` was lower in each round, by 8% to 14%.
Both builds vary far more than the peers. The cause is unknown. The candidates are the compactions and the scrub that follow the load and the restart.

### Spans

A write cannot cheaply find the cached spans that contain its key. Instead it marks the write slots of the key's prefixes, at the lengths that readers have asked for.
That costs apply one hash and one slot for each length, and nothing on a node that serves no reads. Keys of text have many lengths, so from four on a span relies on a shorter prefix.

A scan records only what its caller reads. Reading the whole span ahead was rejected, because a `LIMIT 1` could then pass any number of tombstones.
The first draft checked the slot before it looked the record up. A record from a newer snapshot could have been stored in between.

### Adjacent rows

Loading them stops for good once three quarters of the cache have been used, so its total cost is bounded by the size of the cache.
It also stops for an index whose keys have no neighbors, and pauses while reads wait for the disk. It gains nothing once the cache is warm.

### The event loop

Go polls its sockets only on a free processor, or else every 10 ms. That is why the loop left a quarter of the cores unused.
Now the workers park in turn after 16 tasks, and another worker starts one again.
I had expected that to delay writers. It helped them, and readers beside them lost a fifth. sysbench on one node with 2 cores, three alternated runs, with all the changes above:

| | Before | After |
|---|---|---|
| 64 readers alone, thousands of point reads/s | 25; 32; 28 | 49; 60; 54 |
| 128 readers beside 4 writers, thousands of point reads/s | 33; 41; 37 | 26; 33; 31 |
| Those writers, tx/s | 261; 487; 419 | 517; 974; 713 |
| Their p99, ms | 73; 67; 66 | 31; 16; 26 |

### What failed

- Collapsing the resident heap into huge pages with `MADV_COLLAPSE`. A chain of random reads fell from 310 to 195 ns. But the collapses took 1% to 6% of a node's CPU in its first minute, and no workload gained.
- Two of Pebble's settings, on 200,000 `orders` with 512 MiB and 3 cores. Filter blocks took under 1% in every variant, so this size did not reproduce an earlier profile in which they took 18%.

| Variant | tx/s | Median KB written for each transaction |
|---|---|---|
| `c2461eec` | 1,863; 2,519; 691 | 8 |
| With the changes above | 2,120; 3,521; 1,165 | 9 |
| And files of half a cache shard in the upper levels, for smaller filters | 2,201; 2,635; 2,217 | 11 |
| `L0CompactionThreshold` of 4 instead | 2,016; 2,573; 1,350 | 37 |

`TestCachedSpansEqualUncachedOnesInEverySnapshot` and `TestCachedLookupsEqualUncachedOnesInEverySnapshot` compare the cache with Pebble under concurrent writes.
