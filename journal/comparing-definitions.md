# Definitions that differed, and nothing said so

## Problems

1. A view or table that was changed with `sql_log_bin=0` after `verify` was lost at a successful cutover. Only a cutover after a failover compared all definitions.
2. `verify` printed "may differ" and exited with 0.
3. A table that a comparison had found different stayed readable.
4. After a cutover and hundreds of DDL statements, `verify` failed with only "context deadline exceeded".

## Every cutover compares the definitions

The comparison after a failover opened a snapshot, gave up under continuous DDL, and then ran in the freeze. For every cutover, that would have meant a freeze that grows with the schema.
The new one needs no snapshot. It reads the source, waits until the stream has applied what the source had, and drops the mismatches whose catalog entry has changed meanwhile.
A view that is created and dropped within one round leaves no such trace. While any DDL runs, a mismatch must therefore recur in ten rounds, which read only the suspects.

20,000 tables took 13 s on four connections, in one run on four busy cores.

Unlogged DDL between that comparison and the fence is still missed. Rows that change without a binlog event are found only by `verify`; MySQL's own replica lacks them too.

## "May differ"

| Option | Result |
|---|---|
| Only exit non-zero | Ordinary streamed views would fail `verify`. |
| Have the source print the cluster's query twice | Chosen. The source's stored text has been printed once already, so both texts then have the same rewriting. Swapped operands in a view with `USING` become a difference. |
| Parse both result types with the database's collation | Chosen. `INTEGER` and `int` are equal after the cutover too. |
| Copy an inconclusive object with `migrate recopy` | Rejected: it drops the object first, and a routine that cannot be created stops the migration. |
| Replace it in one commit with the text that was compared | Chosen, before the cutover. It is then as exact as a loaded object. |
| After the cutover, log the cluster's definition again | Not built: dropping a routine on the source would lose its grants. `verify` exits non-zero instead. |

Of 18 views, 13 result types and four other programs, none stayed inconclusive on MySQL 8.4, in either direction. On 5.7, two streamed views were replaced.
Generated views with such joins then gave no false difference, but 55 of 357 streamed ones and 52 of 363 from the cluster were inconclusive on 8.4.
With `derived_merge=off` in the comparing session, none was. On 5.7, 63 of 220 are replaced.
After the cutover, a conclusive difference of a view now blocks the rollback, as a row does.

## A differing table

Blocking it, as after a differing before image, would make the stream skip it. Repairing one row on the source would then cost a copy of the whole table, and nobody could read the cluster's version.
A record therefore only refuses reads, except by `root`. It ends with a recopy or an equal comparison, and is not looked up once the cluster accepts writes.
A differing view or routine stays usable; only the cutover is refused.

That closes the cascades that a source skips: MySQL's replica runs them too, and the comparison after the first cascade now makes the table unreadable.

## The deadline

It reproduced with 60 `CREATE TABLE` statements and 250 ms for each commit of the old source. A comparison gave that source 10 s to reach the cluster's GTID set.
The wait also returned the context's error instead of its cause, which lost both the text and the retry. It now waits for the backlog first, for as long as the reverse stream runs.

## Tests

`test/migration/mysql_definitions_test.go`, `TestOrdinaryDefinitionsVerifyAsEqualInBothDirections`, `verify_accepts_rearranged_view.py` and `mysql_replica_diverges_like_the_cluster.py`.
