# Metadata differed from MySQL's

Found by an independent model's test (`known_wrong_metadata.py`). Each difference was an omission.

| Case | Fix |
|---|---|
| `VIEW_DEFINITION` had the creator's text. | One query block on base tables is printed as MySQL prints it. Any construct that the printer lacks selects the earlier, equivalent text. |
| A user variable's name was in lowercase. | It keeps the spelling of its first assignment, also when the session moves. |
| `CHECK PARTITION` accepted any name in a table with subpartitions. | It compares their explicit and generated names. |
| Warning 3135 was missing, and `FOR CHANNEL` got 1064. | Both follow MySQL. |
| `COLUMN_KEY` preferred `UNI`. | The first unique index that starts with the column decides. |
| `AUTO_INCREMENT` of a new table was 1. | It is NULL until the node runs a query on that table or a newer one. That approximates InnoDB, which sets the counter when it opens the table. |

**Rejected.** Refusing `VIEW_DEFINITION` would break schema tools. A printer for every construct would have to repeat MySQL's rewrites, and a mistake would change a view that a tool creates again from that text.

**Test.** metadata_details.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Listing a view may parse it twice.
