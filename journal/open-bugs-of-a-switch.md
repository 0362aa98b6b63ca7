# Open bugs of a cutover, promotion or rollback

No fix was built for these. Each row has the designs that were weighed.

| Bug | Why it is open |
|---|---|
| K15: a GTID added without a binlog event | It takes `sql_log_bin=0` or `gtid_purged` beside a running applier. Comparing all tables at every rollback would close it, and takes hours on a large source. |
| K16: the reverse stream continues after a difference | The rollback is refused until the table is equal, so no acknowledged write is lost. Stopping the stream would let the cluster purge the binlog that the rollback needs. |
| K31: one `GET_LOCK` name on both sides | A fenced MySQL server cannot be told to refuse `GET_LOCK`. The leader can only poll, and 5.7 shows no holder unless an instrument is changed. |
| K44: a counter from just before the freeze | It needs an administrator who switches instruments off and on during the command, and concerns only ids that no committed row has. Reading every counter in the freeze costs 0.5 ms for each table. |
| K45: `rollback_leaves_orphans_in_excluded_table.py` | The cluster lacks those rows. Foreign key checks on the source's applier would stop it at a `RESTRICT`. Deleting orphans at the rollback would also delete earlier ones, and the children of a changed key. Refusing each delete of a parent would stop the application. |
| `promotion_keeps_exhausted_counter.py` | A promotion does not know the source's counter. Lowering it to the largest stored id would give out the ids of deleted rows again. The stream would have to record the largest inserted id. |
| `zero_dates_are_scanned_in_rollback_freeze.py`, K73, K105 | Not reached. |
