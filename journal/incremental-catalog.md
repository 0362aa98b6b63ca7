# Catalog changes among many tables

## Problem

Each DDL statement copied all maps of the catalog several times, and apply then encoded every definition as JSON. Reads wait for apply, so two `TRUNCATE`s a second among
10,000 tables raised their p99 to 185 ms, and creating those tables took quadratic time.

## Options

| Option | Result |
|---|---|
| Cache each table's encoding | Not built. It keeps the format, but still writes megabytes for each change |
| One key for each definition | Not built. Members compare state hashes, so all must convert at the same entry, in both directions |
| **The whole catalog, then the later changes (kept)** | An entry of format 4 appends its change. Any other entry, or as many changes as definitions, rewrites the catalog and deletes them |

The leader uses format 4 only above 100 definitions and once all members support it. The rewrite still delays apply, once in 10,000 changes at 10,000 tables.
In memory each map has 128 shards that versions share, so a change copies and compares a 128th of the tables. The two changes were measured only together; see docs/internals/storage.md.
