# Values that a write gets without naming them

Each case was compared with MySQL 8.4, and the `TIMESTAMP` definitions also with 5.7.

## explicit_defaults_for_timestamp=OFF

**Problem.** Only DDL read the variable. NULL in a `TIMESTAMP NOT NULL` gave error 1048 or a zero date, under the default of every 5.7 source.

**Choice.** `ReplaceNullTimestamp` runs where a value is assigned. Replacing NULL with the other implicit defaults, just before the row is stored, would be too late:
later assignments, `VALUES()` and `BEFORE` triggers read the current time in MySQL. The variable is read at execution, so cached plans need no key for it.

| Sibling | Result |
|---|---|
| `REPLACE`, `INSERT ... SELECT`, upserts, joined updates, views, `LOAD DATA`, `CREATE TABLE ... SELECT` | Equal after the fix |
| `SET NEW.at = NULL`, and an `OUT` parameter | Needed the same call |
| A generated `TIMESTAMP` is `NOT NULL` | Fixed. For NULL, 8.4 gives error 1048 and 5.7 the current time; the cluster [follows its source](bug-mysql57-generated-timestamp-of-null-differs.md). |
| `ALTER TABLE` gives `ON UPDATE` to a first column without a default | Fixed for clients. MySQL does not log the variable with a statement that defines no `TIMESTAMP`, so the stream cannot repeat it. |
| Error 1067 for other columns without a default, also in `LIKE`, under `NO_ZERO_DATE` alone | Fixed |
| `INSERT IGNORE` that omits such a first column | Differs: MySQL has a default that `SHOW CREATE TABLE` hides, and stores the current time. A strict insert fails on both. |
| `CREATE TABLE ... SELECT` of a `TIMESTAMP` expression | MySQL can give error 1067; the cluster accepts it. |
| A function that returns a NULL `TIMESTAMP` | 8.4 gave the current time, error 1048 or NULL, by the setting under which it had cached the function. The cluster gives NULL, as 5.7 does. |

## Default expressions

A default read NULL from a `NOT NULL` column, where MySQL has already stored the implicit default. `replaceNullInputs` now serves omitted columns, `DEFAULT` in a list
and `SET column = DEFAULT`. The comparison also showed that a default read NULL from every generated column; those are now computed for it.
With a `BEFORE INSERT` trigger, MySQL computes omitted defaults before the listed values: `DEFAULT (q + 5)` gave 5 for `q = 7`. That is not copied.

MySQL copies a table if a statement assigns a default that a generated column or check reads with `DEFAULT(column)`, even an equal one. Stored and indexed values are
now computed again, and checks validated. Dropping such a default gets error 1364, and `DEFAULT(column)` in a functional index error 3758.

## Others

- **`LOAD DATA` with `ESCAPED BY '"'`.** If the file ends with the closing quote, MySQL takes that for an escape character and stores both quotes. The cluster now does too.
- **Collation IDs.** Every character set and collation variable takes an integer. An ID also sets the collation of `character_set_connection` and `character_set_server`.
- **`AUTO_INCREMENT` gaps.** 175 random histories with failed inserts, `IGNORE`, `REPLACE`, upserts and `INSERT ... SELECT` gave MySQL's ids. Of 175 that also changed
  the increment or offset, 20 differed. In the seven examined, MySQL left a larger gap after the change, because InnoDB stores the next value of the old series and the
  cluster the last one used. The ids ascend and are in the series on both sides, and MySQL does not promise the size of a gap, so the stored counter keeps its meaning.

**Tests.** legacy_timestamps.txt, default_inputs.txt and collation_ids.txt in internal/sql/engine/testdata, and `TestLoadDataLocal`.

**Cost.** One test for NULL for each stored value. No format changes.
