# A replica stored other generated values

Found by the author of [an earlier fix](bug-rollback-changes-generated-column.md), who listed these as suspects. A comparison of MySQL 8.4, the cluster and its old source then covered 20 expressions on zero dates, and 45 forms of `ALTER TABLE` on four kinds of table.

| Symptom | Cause | Fix |
|---|---|---|
| A stored `DATE()` of a zero date was NULL on 443ddc7, and zero after a rollback. | The cluster applied `NO_ZERO_DATE` to a date column. The guess that MySQL's applier ignores the logged mode was wrong. | An earlier correction of `CAST` had removed it. |
| `ALTER TABLE` changed a zone-dependent column only on the replica. | MySQL copies a MyISAM table for `FORCE` and most options, and an InnoDB table with a FULLTEXT index for every rebuild. | `isCopiedByMySQL` predicts both. |
| `CONVERT_TZ` with a zone from a column gave NULL on the old source. | Only literals were compared with its zone tables. | Evaluation reports each zone, for rows and DDL. An unknown one gets 1235 until `finish`. |
| DDL stored AES values under another mode than the session's or the source's. | It always used the cluster's global mode. | The stream uses the source's. A mode that a replica would not have gets 1235. |

**No fix.** MySQL evaluates `STR_TO_DATE` in a generated column with the zero-date modes of the session that opened the table. If writers differ in those modes, a replica stores NULL or zero for the same row depending on its table cache, which no event controls. [A narrow refusal](bug-rounded-invalid-date-stops-old-source.md) protects the old source.

**Undone.** A generated copy of a date column, `AS (moment)`, kept `2020-00-01` in MySQL under `NO_ZERO_IN_DATE`, so the cluster was changed to copy the bytes. In another run of the same test the replica stored zero. Its result evidently depends on earlier use of the table too, so the cluster applies the mode again.

**Tests.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog, and `TestOldSourceComputesEqualValuesOrClusterRefuses` in test/migration.

**Cost.** Until `finish`, a row with `CONVERT_TZ` is evaluated twice if the source lacks zones. `ALGORITHM=INPLACE` is refused for the newly predicted copies, as in MySQL.
