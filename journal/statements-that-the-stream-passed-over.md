# Statements that the stream passed over

**Problem.** An empty table from `CREATE TABLE ... ENGINE = InnoDB AS SELECT` was missing after a successful cutover.
MySQL logs that statement inside a transaction, as a definition with the option `START TRANSACTION`. The reader expected those words at the end, but they precede
every other option. It took any other text in a transaction for a write in statement format, and the comparison after such a write covers only existing tables.

**Options.** Searching for the words anywhere would match a quoted name or a comment. The reader now finds the option with the lexer, outside parentheses.
Probes of 8.0.21 and 8.4 showed that a client can send the option itself, in any letter case and with commas. That text is not generated, so it keeps its session's character set and escapes.
MySQL 5.7 rejects the statement with GTIDs.

The underlying fault was the default. A statement in a transaction must now start like a write, and anything else stops the stream.

## Audit of the other paths

| Passed over | Result |
|---|---|
| `REPAIR TABLE` | **Wrong.** It can remove rows outside InnoDB. Such a table is now copied again. |
| Rows after `ROLLBACK TO` | **Wrong**, by reading. MySQL ignores accents in savepoint names, and a probe confirmed that. The reader could select an older savepoint. |
| DDL from a swe7 session | **Wrong.** swe7 has letters at the bytes of the backtick and `@`, and the whole text was converted. `CREATE PROCEDURE` stopped the stream, `CREATE TABLE` got another name, and `DROP TABLE` did nothing. Only strings and quoted names are converted now. A literal with such letters causes a recopy. |
| A name with an emoji | **Stopped the stream.** All three MySQL versions store `?` in its place, and log the original. The parser now does the same for a source's statement. |
| Ignorable events, inputs of a statement, heartbeats, the dummy table ID | The protocol defines them as changing nothing. |
| Account statements that cannot be applied, `FLUSH PRIVILEGES` | The cutover reads all accounts again. |
| Tablespaces, `ANALYZE`, `ALTER INSTANCE`, loadable functions | They change no migrated row. Encryption has its own check. |
| Writes in statement format | Their targets are invalidated, or their databases compared. |

**Wrong guess.** The first swe7 fix went into the path for character sets that the cluster lacks, but the cluster has swe7.
MySQL 8.4 itself cannot load a procedure or a view that a swe7 session has created.

**Tests.** `TestCreateTableInTransactionIsAStatement`, `TestUnknownInputStopsTheStream`, `TestSavepointNamesIgnoreQuotesAndAccents`, `TestRepairedTableIsCopiedAgain`, `TestNamesThatMySQLConvertsDoNotStopStream`.
