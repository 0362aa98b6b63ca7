# A named lock had two holders after a cutover or rollback

## Problem

A connection that only holds a `GET_LOCK` never writes, so it never meets a fence. After a switch it kept its lock, and the other side granted the same name.
On MySQL 5.7 such a holder even outlived a cutover and a rollback, and overwrote a deposit that the cluster had committed.

## Design

| Holder | Options | Choice |
|---|---|---|
| On MySQL 8 | Kill it in the freeze, from `metadata_locks`. | Chosen. Waiters are killed first: otherwise one gets the lock of the killed holder. It is the last step before the commit, so an attempt that fails earlier kills nobody. |
| On a source that hides its locks | Look for `GET_LOCK` in the statement digests. | Rejected without a run: digests omit stored programs, and can be truncated. |
| | Enable the instrument at `migrate start`. | Rejected: it never shows older locks, and those are the long-lived ones. |
| | Kill every client session, except binlog readers, events and the leader's own. | Chosen. The `KILL` statements are pipelined, 1,000 in a round trip. |
| On the built-in upstream | `TRANSLOAD NAMED LOCKS` lists the holders. | Chosen, so that a demo keeps its other connections. |
| On the cluster, at a rollback | Derive the end of the lock from the gate. | Rejected: the gate changes only after the source is writable. |
| | A record that commits with `restoring_source`. | Chosen. Holders get 1152, and `GET_LOCK` gets 1290 until writes return. |

Killing alone fails for the usual leader election: the client reconnects to the fenced source and gets its lock again. The leader therefore takes the released names on its control session,
and repeats the search every 500 ms until `migrate finish`.

## Cost

Two queries in the freeze, and two more round trips if there are holders. Pools on MySQL 5.7 reconnect once at each switch.

## Limits

- The fenced source grants a new name for up to 500 ms. A source that [still hides](bug-fenced-mysql57-keeps-granting-named-locks.md) its locks does so until the rollback or `finish`. MySQL's own replica grants any name; see `mysql_replica_diverges_like_the_cluster.py`.
- Before its first cutover, the cluster grants locks as such a replica does. Frameworks take one at startup, so an error there would break trials on the following cluster.
- MySQL 8 does not show a lock that was taken while its instrument was disabled at run time.

## Tests

`test/migration/mysql_named_locks_test.go` covers 8.4, 5.7, no `performance_schema`, a disabled instrument and the built-in upstream, with a waiter and through a follower.
