# Independent check of full-text search and retyped variables

MySQL 8.4.2 was the oracle, and `89daf07a` showed what used to work. Every run used real processes. The check took 20 minutes.

## Found and fixed

| Finding | Cause | Fix |
|---|---|---|
| A source's empty `ft_stopword_file` was ignored, so MyISAM searches missed rows. It showed with 8.4, 5.7 and MariaDB. | The code recognized a cluster by `transload_mysql_version`, which the settings of every source have. | The reader drops the variable for a cluster. |
| `UPDATE` and `DELETE` with `MATCH` and `LIMIT` changed other rows than MySQL. | They took the matches by relevance, and MySQL scans the table. | A write takes them in the order of the primary key. |
| `SET body = ..., n = MATCH (body) ...` stored another value. So did `MATCH` on the destination of an `INSERT` or upsert. | Relevance is a function of the text here, and of the stored row in MySQL. | Error 1235, as in `89daf07a` |
| `CHECK TABLE` did not end in 2 minutes on one row of 800,000 words. | It read the row for each entry. | It sums the hashes of the entries' primary keys. |
| A `FULLTEXT` index was accepted with partitions, and in `ucs2`, `utf16` and `utf32`, also by `89daf07a`. MySQL rejects those statements. | No check | Errors 1214 and 1283. Existing tables stay alterable. |

The remaining differences are in [the reference](../docs/reference/full-text-search.md#differences-from-mysql).

## What was run

- 158 sequences of statements, 124 of them through a follower: writes, 30 forms of `ALTER TABLE`, joins, views, cascades, savepoints, stored programs, `PREPARE` and 12 collations.
- Load, stream, `verify`, cutover and rollback from 8.4 (full and minimal row images), 5.7 and MariaDB, on three nodes. The tables were InnoDB with cascades, keyless in `latin1`, and MyISAM,
  with texts of up to 24 KB and an index added under writes. Searches for 17 words were compared with the rows' texts on each node. None differed.
- A rolling upgrade from `89daf07a` under writes, alone and while following a source. Another had three leader kills and DDL around the build of the entries, and then a `DROP PARTITION`.
- A staged load of 2.4 million rows and a recopy, each under writes.
- Nine sessions on three nodes claimed 300 rows through `UPDATE ... LIMIT 1`, `FOR UPDATE` and `SKIP LOCKED` with `MATCH`. Each row was claimed once.
- 599 sequences for retyped variables and placeholders, and for `JSON_VALUE` through derived tables. Apart from error 1235, 11 differed from MySQL. Ten of those equal `89daf07a`, and the other has another error number.
  [Compatibility](../docs/reference/sql-compatibility.md#known-differences) lists those that differ in more than the error number.

## Not tried

The binary protocol, `proxy/prepared_variables.go`, backups, the archive, a standby, a load from a dump, a full disk, and a new leader in a mixed cluster.
The builds of entries were so short that a leader kill may have hit none. The grammar and relevance were left to the existing generator.
