# A large transaction's reads of its own changes

## Problem

Statements that write 100,000 to 500,000 rows took 2 to 5 times as long as on MySQL 8.4. Their changes move to a temporary database ([large-transactions.md](large-transactions.md)),
and the profiles showed each row asking it up to six times whether it had been changed, mostly in vain: 52% of a cascading `DELETE`, 37% of a transaction that reads its own updates.
A check of a unique value or a foreign key also took a snapshot of that database, and made it keep the entries of that index.

## Changes

They were measured together. The share is that of the replaced work in the earlier profile of the case named.

| Change | Share |
|---|---|
| A Bloom filter of every key ever set precedes the temporary database. It takes a quarter of that database's memory. | 48% of the cascade |
| `recordRead` looks a row up only if a deferred dependency makes the answer matter. Small transactions gain too. | 13% of the cascade, within the above |
| A check whose range has no entry of the transaction takes no snapshot of the changes. It looks up the row of each stored entry instead. | 16% of the unique insert |
| A scan knows from its merge that an entry is its own, and reads the row from there unless something has changed since. | 37% of reading own updates |
| `CREATE TABLE ... SELECT` takes no row locks and publishes no intents in its new table, which nobody else can open. | 30% of that case |

For a unique value, "no entry of the transaction" follows from its lock: if the transaction has only now acquired it, it has not written the value. Spilled value locks have a filter of their own.
**That was wrong at first.** A row that changes its primary key gets a new entry without that lock, so a later insert of the same value succeeded. `TestOneSessionEqualsModel` found it in its first run.
After such a change the table's checks take the general path.

## Result

CPU seconds of the server, in three alternated runs on a shared host with a load of five times its cores. So the times are about twice those of an idle machine, and only the ratios count.
One node with `--memory 2GiB`; MySQL with a buffer pool of 1 GiB and its binlog. All three returned the same rows and counts.

| Case | Before | After | MySQL | Gain; ratio to MySQL |
|---|---|---|---|---|
| `DELETE` of 50,000 parents with 200,000 children | 13.2; 12.2; 14.6 | 3.8; 4.5; 4.5 | 2.6; 2.9; 2.9 | 3.0x; 1.6 |
| 300,000 inserts with a random primary and unique key | 50.2; 48.5; 48.9 | 21.0; 22.9; 21.2 | 9.7; 10.6; 10.4 | 2.3x; 2.0 |
| Two updates and two reads of 200,000 rows in one transaction | 9.9; 10.8; 8.8 | 7.2; 7.2; 6.0 | 2.7; 2.5; 2.3 | 1.4x; 2.9 |
| `CREATE TABLE ... SELECT` of 500,000 rows | 11.5; 10.8; 9.9 | 7.1; 7.1; 6.7 | 4.7; 3.9; 4.5 | 1.5x; 1.6 |
| `REPLACE ... SELECT` of 100,000 existing rows | 4.0; 4.8; 4.8 | 4.1; 3.9; 4.6 | 1.6; 1.5; 1.7 | None; 2.5 |
| `INSERT IGNORE` of 100,000 duplicates | 1.8; 1.7; 1.7 | 1.9; 1.6; 1.8 | 0.5; 0.3; 0.5 | None; 3.9 |
| `FOR UPDATE` scan of 500,000 rows | 1.3; 1.1; 1.0 | 1.1; 1.0; 1.0 | 0.3; 0.3; 0.3 | None; 3.6 |

## What stands in the way

- **A lock for each row.** InnoDB sets a bit in the page's lock. A scan here takes three mutexes, probes the lock table and copies the key and the row, and no part exceeds a fifth. A lock of the whole
  scanned range would remove that, but would also block a locking read of a key that does not exist, which InnoDB lets pass. It needs a lookup of the row on the conflicting side.
- **The buffered input.** `executor.RunBuffered` sends rows that exceed the memory through the external sort, although they have no key: 14% of `CREATE TABLE ... SELECT` to write them alone. A plain file would do.
- **`INSERT IGNORE`** locks, reads and describes each duplicate, with no part above a fifth.
