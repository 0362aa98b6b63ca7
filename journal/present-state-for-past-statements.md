# The source's present state does not describe a past statement

**Problem.** MySQL drops the index that it created for a foreign key when a wider one appears, and no definition shows which indexes those are. The stream looked whether the source still had the index.
When it lagged, a later `RENAME COLUMN` or table rotation made it drop an explicit index.

| Option | Why not |
|---|---|
| Match indexes by name instead of columns | `RENAME KEY` and a rotation still mislead it. |
| Consider only tables with a foreign key | An implicit index outlives its foreign key. |
| Copy the table again whenever later DDL names it | "Add a wider index, drop the narrower one" would copy a large table. |

**Choice.** The stream reads the source's indexes, then its GTID set, then all DDL up to that set. It plans that DDL under each assumption, and takes the first whose result has the source's index names.
If none does, the table is copied again. An index that another one already covers is explicit without any query, which was the reported case.

**Cost.** Only a statement that adds a covering index pays: the backlog is read once more, and the stream waits meanwhile. Later statements on the same connection read only what is new.

## Siblings

These were reviewed by reading. [A later check](check-stream-and-founding.md) ran the first two rows.

| Read from the present | If it has changed since the statement |
|---|---|
| A new table's engine | Every new or altered table is compared, in definition and rows, before a cutover. |
| `div_precision_increment` and similar settings; the rules of a time zone | DDL that computes values has the rows compared. The binlog does not have the past values. |
| The programs that a write in statement format may run | Migrated ones come from the catalog at that position. Any other causes a comparison. |
| `partial_revokes` for a `GRANT` | The cutover reads all accounts again. |
| The first cascades of a foreign key; substituted engines; encryption | A wrong finding causes only a recopy or a blocked table. |

Between such a statement and its comparison, a read of the cluster can differ from the source.

**Test.** `TestLaggingStreamKeepsTheSourcesIndexes` has eight histories, of which one needs a recopy.
