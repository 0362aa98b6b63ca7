# A large document in a table without a key stopped a load from MySQL 5.7

Found by a developer, as a gap in [the fix for tables with a key](bug-json-read-ignores-kill.md).

**Cause.** That fix selects a row by its key to read the types of a large document. Other tables kept the query that lists all types at once: on 5.7 it is limited to 4,096 values, and on 8 it ignored KILL for 6 s on two million values.

**Fix.** The scan notes the offsets of such rows, and then selects each with `LIMIT 1 OFFSET n`, which is stable within a snapshot. Verification reads these rows instead of hashing them.

**What failed.** A query that notices KILL: JSON_TABLE and every wildcard extraction, even of one level, ran on past MAX_EXECUTION_TIME.

**Cost and limit.** Each of those queries skips all earlier rows. So the method starts at 1 MiB and 250,000 values in tables up to 256 MiB, and wherever 5.7 cannot list the types. On MySQL 8, a larger table keeps the query that delays DDL for about 3 s per million values of one document.

**Test.** `TestLargeDocumentsWithoutKeyKeepTheirTypes`.

`test/repro/open/progress/large_keyless_json_delays_ddl.py` shows that delay.
