# The source confirms what the stream computes

## Problem

The stream computed what the binlog omits, and trusted its result. Each release added a rule for one more case in which MySQL does something else: the first 16 cascades, programs that toggle `foreign_key_checks`, the order of indexes. An independent test then found ten more cases, and each ended in a successful cutover with wrong rows.

## Design

The default is reversed. Each inferred row commits with its key, and stays unconfirmed until a lookup on the source finds the same row. A table that differs is copied again, and a cutover completes only without such keys.

- **What is recorded for a cascade.** The old and the new foreign key value, even if the cluster has no such child, and the primary key of each changed child. The value alone misses a row that the source kept and later set to NULL. The primary key alone misses a row that the source kept and later moved, and one that only the source changed.
- **No snapshot in the usual case.** A snapshot of a busy source delays its writers, and takes about six connections. So a round compares the cluster with the source's latest rows. Equal rows count once the stream has applied all that the source had: a later change that hid a difference then has failed on its before image, or has a record of its own. Keys that differ in three passes are compared at one GTID set, at most once a second.
- **Only the columns in doubt.** A lookup after a cascade ignores the logged columns, so a row that the application keeps updating still matches.
- **Ambiguous rows are not served.** With a sign that the result may be wrong, the record has another prefix, which refuses the table's readers in the same commit. Hiding every unconfirmed row would make a table with steady cascades unreadable.

| Rejected | Why |
|---|---|
| Compare the child table after a cascade | Under steady cascades, the scan ends up in the freeze. It remains the fallback for too many keys. |
| Ask the source before the commit | The source is ahead, so only a comparison at one GTID set is conclusive. The stream would also stall on a slow link, and could not apply received transactions after the source is lost. |
| Repair single rows | The repair needs the stream stopped at the snapshot, must handle unique keys and descendants, and has no GTID for the cluster's binlog. A recopy has all that. |
| Refuse `root` too | It reads differing tables for the same purpose, diagnosis. |

## Cost and limits

- Each cascade costs the source about one index lookup for each child row, and the cluster one small commit per round.
- The freeze includes one round: a query for each 512 keys of each table, and a commit. A difference that is found then is copied within the freeze.
- A wrong result without any sign is served until the next round, as after a later cascade that MySQL skips. The binlog of a skipped cascade equals that of an executed one.
- The values of unchecked writes are kept in memory, the last 100,000 to 200,000, and not across a leader change or a recopy. A race that spans one is repaired, but not hidden.
- Those values expire once the transactions that `INNODB_TRX` listed after them have ended and are applied, so an import hides no later cascade. No time is involved. Without `PROCESS` they are only displaced.
- A member of release 96ea947 ignores the records. While one leads, it behaves as that release did. Its comparisons of cascaded tables have another revision, so a new leader repeats them.
