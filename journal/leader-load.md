# What the leader spends on client traffic

Current figures and the profile are in docs/reference/performance-traffic.md. Unless stated, runs used five machines of 8 cores.

## Compressing entries in transit (kept)

At 5,000 freight tx/s the leader sent 171 MB/s, four copies of each entry, through a tunnel that costs its own CPU. Each entry is now compressed once for all links.
Compressing the stored log too would save disk writes, but would make every write unreadable for a member that has not been upgraded.
In transit the choice is made for each recipient.

With the same leader, alternated: 5,708; 6,163; 6,664 tx/s against 4,946; 5,475; 5,630 without. It costs about 2% of the leader's CPU (measured with S2, which Snappy replaced), so a
fast network would lose about that much.

My first comparison said 0.88x. The two clusters had elected leaders on different machines.

## Obsolete files held by long scans (fixed)

The leader's disk filled in minute 15 of the long run, with 13 GB of live files and 22 GB in the directory; its successor was nearly full three minutes later. I first blamed the purge's tombstones,
but followers had the same writes and 13 GB. A Pebble iterator keeps all sstables of its version, of every table, and compaction rewrote 4 GB a minute. Admission control made it
worse, because reports are slowest on the leader. A scan now reopens its iterator on the same snapshot every 2 s, and the leader stayed between 13 and 17 GB.
A scan that does not move, because its client does not read, still holds its files until `net_write_timeout`.

The full node could not restart: Pebble writes a manifest before it deletes obsolete files. It started once a few hundred MB were freed.

## Tried without a gain

| Change | Result |
|---|---|
| Four read probes in each round trip instead of one every 200 µs (commit 20eb417, removed) | Followers sent a fifth fewer packets. Point reads: 139,000/s against 141,000 on five nodes, 39,000 against 46,000 on one; one run each |
| Transparent huge pages for the whole machine | Point reads on one node: 47,300 and 45,900 against 44,600, and on a second cluster 49,800 against 49,700. I had expected more, because 40% of that profile was the memtable's skip list |

## Packets and bytes

The leader reached 3,790 of 6,000 tx/s, and its profile was flat: sockets of forwarded statements were only 7%. But a machine of that network passes about 90,000 packets a second and
120 to 300 MB/s, and at the target the leader needed 140,000 and 190 MB/s. Its own clients account for 19,000 packets, which is the floor. So the network was a limit before the processors were.

I reproduced the network on one quiet host of 32 cores: six network namespaces, joined by a relay between TUN devices that delays each packet by 1 ms. The leader had 8 cores and each follower 4.
Traffic was the target's mix without reports, on 200 MB in tmpfs, so there were no syncs and almost no compaction. Every build carried 6,000 tx/s and 20,000 reads/s.
Three alternated runs, the last 4 s of 8. Each row adds one change to the row above.

| Change | Leader's cores | Its packets, thousands per s | Sent, MB/s | p99 of a commit, ms | Median transaction, ms |
|---|---|---|---|---|---|
| None | 6.00; 5.94; 5.85 | 137; 142; 145 | 190 | 45; 36; 34 | 46 |
| One batched connection for a follower's sessions | 5.83; 5.66; 5.77 | 98; 106; 102 | 194 | 37; 30; 34 | 47 |
| `BEGIN` travels with the next statement | 5.67; 5.43; 5.72 | 103; 105; 105 | 195 | 35; 29; 34 | 40 |
| Two read probes in a round trip, and no polling | 5.27; 5.07; 5.28 | 87; 92; 91 | 195 | 32; 32; 31 | 38 |
| Three entries in the duration of a commit | 4.97; 4.76; 4.59 | 72; 71; 73 | 194 | 28; 28; 30 | 37 |
| Entries up to 4 MiB are compressed once | 4.82; 4.78; 4.84 | 71; 72; 73 | 192 | 34; 33; 31 | 37 |
| Huffman coding after S2 | 4.93; 4.88; 4.69 | 65; 67; 66 | 130 | 33; 29; 33 | 36 |

- Without syncs the leader proposes more entries than on a disk, so the fifth row overstates its gain.
- The sixth row gained nothing measurable here. On a saturated host, the repeated compression of purges was 5% of the leader's profile.
- All three intervals derive from a measured round trip, and vanish on a fast network. A connection with few messages never waits, because that would lengthen the lock of a hot row.
- Fewer probes had been tried and removed (above). That test measured saturated readers, not what the probes cost a leader that writes.
- yamux costs each statement two more goroutine switches than a multiplexer of our own would. It brings flow control for each stream, and the link protocol stays the same for a leader of an earlier release.

| Compression of 100 KB of freight text | Ratio | MB/s |
|---|---|---|
| Snappy | 1.85 | 533 |
| S2 | 1.92 | 744 |
| S2, then Huffman (chosen) | 2.94 | 439 |
| zstd, fastest level | 3.53 | 168 |

With eight reports and 1 GB, the last 8 s of 16. The newer build also has the storage changes of that time. The host took processor time from the first two pairs.

| Commit | Freight tx/s, of 6,000 | p99 of a commit, ms | Leader's cores | Reports per s |
|---|---|---|---|---|
| `4e7f83e` | 5,584; 5,939; 6,003 | 73; 62; 50 | 6.70; 6.79; 6.96 | 24; 26; 30 |
| With these changes | 6,008; 5,992; 6,000 | 40; 49; 35 | 5.83; 6.00; 5.86 | 20; 20; 22 |
| And answers up to 16 entries ahead of the apply instead of 2 (not kept) | 6,000; 5,991; 5,999 | 40; 41; 36 | 5.82; 5.90; 5.93 | 19; 20; 22 |

On loopback, with 64 clients on all nodes for 3 s, `oltp_write_only` went from 7,723; 9,567; 10,057 to 9,404; 9,124; 10,974 tx/s, and point reads from 122,000; 140,000; 145,000 to 123,000; 124,000; 146,000 a second.

## Commit pauses

Commits paused for 300 to 750 ms while reads did not. The binlog, about 18 KB for each freight transaction, was synced only before a memtable flush, and all nodes flush at about the same log index.
So every log sync waited behind some hundred megabytes. It is now written back after each MiB, on another goroutine, because the applier must not wait for the disk.

The evidence is a model on a busy shared disk, not the cluster: 450 MB written at 100 MB/s and then synced, beside a loop of small syncs. The slowest of those took 129; 115; 217 ms without writeback, and 76; 23; 44 ms with it.
Their p99 rose from 5.6 to 7.2 ms in the median.

## Planned leader changes

A transfer paused all writers until the slowest open transaction had ended, and then each of 384 sessions made its own TLS handshake. In the setup above, the longest gap in each of three runs with four transfers, ms:

| Build | Gap |
|---|---|
| Before | 106; 112; 135 |
| With the changes of the table | 72; 275; 33 |
| And a pause is given up after 100 ms, up to four times | 45; 29; 43 |

## Hot rows

With Pareto keys, 13% of sysbench's transactions lock the first row of a given table, and hold it for about three more statements. Locks are already released when the commit is ordered.
The limit is therefore 1 / (0.13 × 3 × the round trip of a statement): 1,100 tx/s at 2.3 ms, and half of that through a follower.

| Clients of the setup above, 512 connections | tx/s |
|---|---|
| `oltp_write_only` on the leader | 841; 804; 896 |
| `oltp_read_write` on the leader | 801; 778; 805 |
| `oltp_read_write` on all nodes | 485; 489; 450 |

I had suspected thrashing and deadlocks. But 32 connections reached the rate of 512 (594 against 580 tx/s, on a busy host), and 0.4% of transactions were retried.
The 0.88x against Group Replication compared clients on all our nodes with clients on its primary. Group Replication holds the lock for the same three round trips and its commit, which explains the 1.8x.
Exceeding the limit needs a follower that answers a write before the leader has locked the row, or locks that pass on before `COMMIT`. Both fail transactions that InnoDB would commit, so neither was built.

## Not built

- Relaying entries through followers, which would halve the leader's output but make a commit depend on particular followers.
- Fewer sorted runs for lookups. Lookups and compaction are together over a third of the profile, and trade against each other.

## Unexplained

- With `--memory 2GiB` and 2,000 connections, garbage collection took 17 to 25% of the leader's CPU, against 5% with 4 GiB. In that configuration a restarted leader once fell
  from 2,000 to 600 tx/s for 40 s. That was before the SQL rewrite and the fix for queue tables, and was not profiled.
- Through the relay, with 2 cores for each node, one node served 21,000 to 30,000 point reads a second, and five only 41,000 to 46,000, before and after these changes. The second figure
  comes from one sysbench process with 4,000 threads, some of which waited for nearly the whole run of 4 s. In a repetition on a busy host, the nodes used under 0.8 cores each and logged no slow statement, and the client retransmitted 5,840 segments, so the relay is the likely limit.
