# CHAR to BINARY was refused, or padded with other bytes

Found by a model's comparison with MySQL 8.4 while fixing [the same fault for TEXT](bug-common-alters-stop-reverse-stream.md).

**Symptom.** The statement got 1846 with `ALGORITHM=INPLACE`, and 1832 beside a foreign key's column. Otherwise it padded values with zeros where MySQL keeps their spaces.

**Cause.** `requiresCopy` predicted a copy, but InnoDB changes a single-byte CHAR of equal length in place.

**Fix.** That change counts as in place and keeps the spaces. The binlog keeps an explicit `ALGORITHM=COPY`, which gives zeros.

**Siblings.** MySQL's count of affected rows shows its algorithm, so about 1,200 changes were compared by that count or their values.

| Change | Was | Now, as in MySQL |
|---|---|---|
| TEXT to BLOB, or a new collation, in place | Checks were evaluated again, and could give 3819 | They are not |
| Redefining a checked ENUM, SET, temporal, or TINY, MEDIUM or LONG text or blob column | In place | A copy. With `ALGORITHM=INPLACE` the error is 1846, and MySQL's 1845. |
| CHAR from utf8mb3 to utf8mb4, on one side of 256 bytes | A copy | In place |
| A new collation on MySQL 5.7 | In place, so the stream kept outdated stored generated values | A copy |

**Tried and undone.** A copy for every new collation of an ENUM: MySQL 8 copies only if a check reads the column. The first version also kept the spaces in MEMORY tables, which MySQL copies.

**Tests.** `TestCharBecomesBinaryWithThePaddingOfItsAlgorithm`, `TestOnlyATableCopyRevalidatesChecks` and `TestOnlyMySQL57CopiesATableForANewCollation`.

**Cost.** None.
