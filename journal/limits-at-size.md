# Limits that appear only at size

**Problem.** Five limits were invisible on small data: all accounts in one record of 4 MiB, the schema in one log entry, the whole GTID set in each batch,
a cutover that needs a backup within 15 s, and stream IDs that end. The target is 20,000 tables of 50 columns and 50,000 accounts.

## Accounts

| Option | Result |
|---|---|
| Raise the limit | Each statement would decode, sort and log 20 MB twice |
| One record each, and a decoded map that each node updates | The node must find the changed records between two states, and the leader's pending state needs a second map |
| **One record each, and a `Set` that is a view of the records** (chosen) | Loading is constant, an account is decoded at its first use, and a change copies one path of the B-tree |

The record `accounts` remains as a header with a random revision. Every change is conditional on it, so statements stay serializable.
The header's version also selects the format, so no caller needs to know the members' releases: the leader converts once, when all support it.

Some statements must find every holder of a role or a grant: `DROP USER`, `RENAME USER`, `FLUSH PRIVILEGES` and `DROP PROCEDURE`. They search the undecoded JSON for the name, and decode only matches.
That is linear, at memory speed. An index of holders would be a second structure to keep consistent.

The digests of the source's accounts were a second record that each streamed `GRANT` rewrote. A change now writes one marker.

**Still limited.** A copy of the source's accounts is one transaction, so they must fit 56 MiB. `migrate check` tests that.

## The schema

Compressing the entry would have kept one transaction, but each node would still decode 130 MB of JSON in one step of apply, while the leader encoded it under the epoch's mutex.
Batches of 4 MiB need a stage without a load position, and an interrupted attempt is discarded. The step after a dump is not batched, because the stream runs between its attempts.

## The GTID set

The set was written twice for each batch: as the condition in the entry, and as the stored value. The condition is now a SHA-256, which every member still checks.
The stored value is a base and a recent part. With 3,000 former servers, one streamed insert wrote 318 KB before, and 3.5 KB now.

## Stream IDs

Closing the connection when `Open` fails would give the transactions in flight an unknown outcome. New streams move to a new connection after 2^30, and the old one closes with its last stream.

## One run at the target

MySQL 8.4 had 20,000 tables of 50 columns with two rows each, and 50,000 accounts with one grant each. Three nodes of 4 GiB had an archive in a directory. All files were in memory,
the source was idle, and other work saturated the host. Release 89daf07a cannot load this source.

| Step | Result |
|---|---|
| `migrate start`; `migrate wait` | 78 s; 135 s |
| `migrate cutover` | 130 s, with a freeze of **4.9 s**: counters 3.8, accounts and settings 0.5, drain 0.3, commit 0.2 |
| `GRANT`; `CREATE USER`, median of 21 | 2.7 ms; 2.5 ms. At 89daf07a, `ALTER USER` took 202 ms with 10,000 accounts. |
| `DROP USER`; `FLUSH PRIVILEGES` | 18 ms; 34 ms |

Two changes followed, and this run was not repeated. The freeze [reads fewer counters](long-writes-and-locked-instruments.md). And a backup no longer decodes the catalog twice, which was the suspected reason
that backups ended only every 25 to 35 s.

**What stands in the way of 1 s.** The proof that the accounts are unchanged reads all grant tables in the freeze. The commit compares 50,000 records.

The cutover then required a whole backup within 15 s, of which the checkpoint of 30,000 files alone took 7. No waiting could reduce that part.
It now bounds the upload of the new files to 30 s. The running backup is cancelled at the cutover, so one backup separates it from the first restorable write, not two.
Pruning has a goroutine of its own, and spares the timeline of the running backup. With the file count of 1.5 TB, that is untested.
