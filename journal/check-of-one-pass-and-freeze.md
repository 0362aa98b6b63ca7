# Independent check of the one-pass check, the faster load and the fixed freeze

All runs used real processes, with MySQL 8.4 or 5.7. The loads ran on the scale model, with a divisor of 256.

## Planted bugs

The tests of [the one-pass check](one-pass-check.md) planted the effects of bugs in stored rows. Here the bugs were planted in the code. Each ran on 8.4, and on 5.7 with MINIMAL images and a leader kill in the comparison.

| Planted bug | Before | Now |
|---|---|---|
| A range query forgets its remainder | **Cutover with 6,117 of 8,000 rows** | Cutover rejected |
| One slice of a table is omitted | **Cutover with 6,000 of 8,000 rows** | One query reads the whole table |
| The load's decoder changes one value | **Cutover with that value** | Unchanged |
| A chunk drops 100 rows, or has a wrong index entry | Cutover rejected | |
| The stream skips a key change, repeats an insert, or misses a cascade | Cutover rejected | |

A wrong DDL rewrite was not planted.

The first two have one cause: a checksum took its extent from the read that it checks.

- The checker now asks the source for the key after the last stored row of each range, and compares that row. That is one index lookup for each range, and one connection for each commit of the load. Its cost was not measured.
- The first version kept those lookups in memory. A leader kill lost them, and the cutover succeeded again. They are now saved with the progress.
- For slices, the first version dropped the checksum if one was missing. The second pass read the same slices, and reported the table equal. The proof now precedes every read in slices.
  Partitions are counted against the catalog. For key slices, the source must have no row outside them.
- With `FORCE INDEX`, MySQL 8.4 scanned the table for the absent values of a YEAR. The proof uses `USE INDEX`, and at most 128 equalities in a query.
- A `COUNT(*)` on the source would also find rows missing from the middle of a range. It was not built, because it is a second pass.

The tests are `ReadEndsEarly` and `ReadStartsLateAtAPartialBound` of `TestOnePassCheck`, and `TestOmittedSliceLosesNoRow`.

## Generated schemas

Each of 18 schemas had up to 24 generated tables and a cascade. One had 300 more small tables. Keys had up to four parts, some descending or prefixes. Their types were strings in 12 collations, binary strings, numbers, ENUM, SET, BIT, YEAR, and temporal values that included invalid dates. Some tables had partitions or no key.

Fifteen reached a cutover. A separate program compared their 1,163,370 rows through SQL, and through each initial secondary index, and found no difference. Ten of those ran under traffic with key changes: 34,000 statements, 33 attempts at DDL, 15 leader kills, 6 pauses and 8 recopies. Four used MINIMAL images, one a dump, and one `--load-from`. No comparison failed to end, and none reported a false difference.

The other three stopped the load or rejected the cutover. Each had `PARTITION BY KEY` on a `utf8mb4_unicode_ci` or `utf8mb4_unicode_520_ci` column. A separate test with the latter showed that MySQL 8.4 stores both `'z'` and `'z \0'` in such a primary key, although they are equal.

## The freeze

Eight groups of changes ran just before the fence, on both versions, with 113 counters. Each was followed by a cutover and a rollback.

These arrived: counters advanced by rollbacks, `IGNORE`, upserts, triggers, XA and unlogged writes, also after `OPTIMIZE`, `FLUSH` and a leader kill; unlogged `ALTER TABLE ... AUTO_INCREMENT` and `ALTER EVENT`; logged and unlogged grants; an edit of `mysql.db`; and a global setting.

## What remains

[The guarantees](../docs/reference/guarantees.md) list the first three as limits.

- Every comparison uses the load's decoder.
- DDL with `sql_log_bin=0` is missed after the cutover has compared the definitions.
- [The proof of the counters](fixed-freeze.md) misses an unlogged drop and creation of a table without writes. It also misses a rolled-back insert while the instrument is briefly disabled. A rollback does not carry IDs that only failed inserts used.
- On MySQL 5.7, the lookup of a row with a JSON document does not match, so such a table gets a second pass. That was 9 of 24 tables in one idle run. The cause was read from the code, and not isolated.
- Not tried: changes during a rollback, a source failover or an older leader during the check, and data of real size.
