# One profile for each kind of source

## Problem

187 lines in 100 files tested the source's version or passed it on. `Dialect` had three values, so a fourth would have taken MySQL 8's
side of every `== MySQL57` without a compiler error. A regular expression rewrote replication statements and advice for 5.7.

## Options

| Option | Result |
|---|---|
| An interface with one implementation for each product | Not built. Most differences are one fact inside an otherwise common algorithm, and each would have become a method on every product. |
| A value of `Dialect` for each new source | Not built. It keeps the silent default. |
| Plain data with a name for each difference | Chosen. |

`profile.Profile` is built from the announced version, once for each version. A feature is false unless a product sets it, so a new product
starts with the conservative path. `test/repository` rejects a comparison of versions elsewhere in `internal/migration`.

What depends on privileges is not in the cached profile, because an account can change between two connections: `profile.ChannelControl`
is selected at the cutover and stored with the fence.

## Check

A script ran `check`, `start`, `verify`, two cutovers, a rollback and `finish` with the source's general log on, before and after the change.
With numbers and random names masked, it saw 212 to 262 distinct statements and lines of the report on MySQL 5.7, 8.0.21, 8.0.28 and 8.4.
The sets were equal, except for `KILL` and two polls of lock waits, which depend on timing and whose text did not change.

One change is deliberate. MySQL 8.0.21 and earlier now get `STOP SLAVE` everywhere; a foreign channel there got `STOP REPLICA`, a syntax error.

## Seams

- **Fence:** `fence.sourceServer` existed, and only needed another implementation.
- **Reverse stream:** `reverse.applier` has the four steps that depend on control over the source's replication.
- **Feed:** no interface. Everything reads positions through `Conn.ReadExecutedGTIDSet` and transactions through `OpenBinlogStream`, so
  a source with other GTIDs is translated there.
