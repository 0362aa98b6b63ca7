# Keys and row changes that MySQL rejects

**Problem.** The cluster accepted statements that the old source cannot repeat. Each stopped the reverse stream, and so ended the option of a rollback.

**Method.** Besides the known cases, a generator ran `CREATE TABLE` and `ALTER TABLE` with foreign keys, indexes, checks and generated columns on MySQL 8.4 and on a node.
Before the fixes, 21 of 3,833 statements succeeded only on the node. Afterwards, with another seed, 6 of 3,723 did. All six name an `ALGORITHM` that InnoDB lacks, which the binlog omits.
One statement succeeded only on MySQL: a new expression for a stored column with a foreign key gets error 1832 here.

| Statement | Error |
|---|---|
| A foreign key to its own table, added together with the referenced index | 1215, or 1822 without `foreign_key_checks` |
| A referential action on a column that a stored column reads through virtual ones | 1215 |
| A foreign key to a virtual column | 3733 |
| A check on a column with `SET DEFAULT` | 3823 |
| Renaming a column of a foreign key while adding or dropping a virtual column | 1846 |
| Foreign key names that differ only in accents | 1826 |
| The index name `GEN_CLUST_INDEX` | 1280 |
| An index expression of length zero, such as `LEFT(s, -1)` or `SUBSTR(s, 0)` | 3761 |
| A functional index whose parts exceed 3,072 bytes together | 1071 |

The generator also showed that an unnamed index is called `functional_index` if any part is an expression, not only the first. A later `DROP KEY` named another index than the source had.

**Names.** `strings.EqualFold` equates `ſ` with `s` and `ς` with `σ`, but not `İ` with `i`. MySQL does the reverse, because it compares lowercase forms. `catalog.EqualNames` does that.

**Error 1713.** An undo record must fit in one page, and that of a deletion holds every indexed value. Rejecting the table's definition was no option, since MySQL accepts
it and most rows fit. So while the old source follows, `undoLayout` bounds the record of each change. The first version ignored insertions; MySQL rejected one with
eight long indexed virtual columns. With eight values of 100 to 9,000 bytes, the bound accepted nothing that MySQL rejects, and was equal outside 1,960 to 2,060 bytes a value.
It does not count the parts of functional indexes, and was measured only for 16 KiB pages and the row format `DYNAMIC`.

**Tests.** rejected_keys.txt in internal/sql/engine/testdata, and test/repro/regression/oversized_undo_record_stops_reverse_stream.py.

**Cost.** Until `migrate finish`, a write measures its row if the table has about 700 bytes of index parts or more. Speed was not measured. No format changes.
