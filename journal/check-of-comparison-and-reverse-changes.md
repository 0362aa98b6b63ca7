# Independent check of the comparison state, the resynchronization and the way back

The checker wrote none of the code. It read the migration's changes since `77ce4430`, and tried each suspicion on real processes.

## Found and fixed

Each has a test, and was seen on real processes before its fix. Reading found all four, and no random run found any.

| Bug | Cause | Fix |
|---|---|---|
| **A rollback to MariaDB succeeded with 18 of 300 acknowledged rows** | MariaDB logs the first rows of a failed statement outside InnoDB, under its GTID. After a resource error, here a full MEMORY table, no comparison was requested, and the next replayer skipped the event. | A replayer that resumes within a transaction requests a comparison of the last event's table. It cannot tell a failure from a leader change. |
| **A restored cluster recorded a GTID without its MyISAM rows** | The stream omitted each commit of a cluster's domain that completes no transaction, also one that the backup's original had sent later. Reads were wrong until a cutover's comparison. | The stream stops, and names `recopy --all`. |
| **`finish` saved no overwritten row, and gave no warning** | It waited 2 s for the leader's session. A new leader at a round trip of 100 ms needed longer. | It waits up to 30 s unless that session has failed, and warns whenever it could not check. |
| A rollback after `resend --all` kept the old engine and database collation | No comparison reports those | The resend repeats both. Comments and other storage options remain, as the manual now says. |

One more change has no test. A deposed leader could open its second session on MariaDB after its successor had ended the first, and only `gtid_strict_mode`
then refused a repeated MyISAM event. A restart can turn that off, so the replayer now checks its first session once the second has the lock.

## Tried without a finding

| Subject | Trial |
|---|---|
| Comparison state | Each earlier record's duty was traced by reading, as was a resumed `verify`. A rollback ran under 51 `CREATE TABLE`, with stored generated columns under 12 kinds of primary key. |
| `recopy`, `recopy --all` | 18 kinds of unlogged change, such as a JSON type, a negative zero and a key's case; instant columns, partitions, dropped accounts and programs, and a table that became a view |
| The same under random DML and DDL | Four seeds, with staged indexes, leader kills and a second `--all` during the first |
| `resend` | Eight such changes, a descending prefix key, exchanged unique keys, a cascading child; 14 kinds of missed `ALTER TABLE` |
| Rolling upgrade from `89daf07a` | During a load of wide rows, then both recopies, a cutover and a rollback, with equal hashes on all members |
| MariaDB's replayer | 1,900 mixed transactions without keys, some above `max_allowed_packet`, through six pauses, three kills and `KILL QUERY`, without `gtid_strict_mode`; a leader restart within a slow MyISAM event |
| MariaDB's fence | Three aborted cutovers, with leader kills and source restarts, restored every privilege and removed the role |

## Recorded histories

Each run had three nodes, with leader kills, pauses and transfers. The recorder also ran `recopy --all` and `resend` as faults, except in the first.

| Source | Also | Acknowledged transactions | Cutovers, rollbacks | Violations |
|---|---|---|---|---|
| MySQL 8.4 | Source crashes, partitions | 93,508 | 3, 2 | 0 |
| MySQL 8.4 | An upgrade from `89daf07a` that began in the load | 117,505 | 6, 5 | 0 |
| MySQL 8.4 | Staged indexes, scale divisor 64 | 204,131 | 13, 12 | 0 |
| MySQL 8.4 | The same through the proxy | 136,777 | 10, 9 | 0 |
| MySQL 5.7 | | 146,504 | 14, 13 | 0, beside 36 documented refusals of DDL that the recorder does not know |
| MySQL 8.4 | After the last feature, at `9767ea47` | 117,318 | 9, 8 | 0 |

At that commit the fault suite's takeovers from MariaDB and MySQL 5.7 passed. They passed again, as did those from MySQL 8.4 and the built-in upstream, in a build that
decodes all rows on followers and starts a second index check for every table. In that build `TestIndexCheckOutlastsTheLeader` fails, because it kills any node that starts a second check.

Two writes on the source waited 3 s. One was behind the clients' own `OPTIMIZE TABLE`. The other ended with a row lock's timeout, and its record was not examined.

## Promises and tests

Three promises are weaker than at `89daf07a`. A rolling upgrade starts from that release, not from `637b8e9`. The backup before a freeze may upload for 30 s instead of taking 15 s.
The throttle reacts to 1.5 to 2 times the typical or tail latency instead of 1.6 times the mean, and keeps 4 MB/s.

The changed fence and overwrite tests are stricter. The scripts that now disable TLS need the bytes on the link. The event checker accepts a second run in one period only
while the source has a late copy of that event. It would then miss a repeated regular run if that late copy never ran.

## Not tried

- A full disk or a power loss on MariaDB, and MariaDB's own replicas. The recorder has no MariaDB source, so only the fault suite checked histories there.
- The counters' access proof was only read. No member was slowed down so that the second index check would replace the first.
- Merges of indexes beyond a few steps, `recopy --all` on a standby or with an archive, and more than three nodes.
- A stored generated value that really differs on the old source, under an unusual key.
