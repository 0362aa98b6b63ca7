# The reverse stream overwrites a row that is known to differ (K16)

**Found by** a review of the known limits (`reverse_stream_overwrites_differing_row.py`).

**Shows.** After a cutover, `verify` finds a value that only the old source has. An `UPDATE` of another column on the cluster then overwrites it.

**Cause.** The applier finds the row by its key, and stores the whole new image.

**A failed attempt.** The leader set `REPLICATE_IGNORE_TABLE` for each differing table until its `resend`. The script passed, given 2 s for the filter.
The source then lacked each acknowledged write of that table, so it was no longer a complete second copy. After a correct repair by hand and one more insert, `verify` still failed and the rollback was refused. Without the filter, both succeed.
That exchanges the loss of an unlogged change for that of acknowledged ones, so it was undone. Stopping the whole applier would do the same for all tables.

**Fix.** When a verification or any other comparison finds a row that only the source has, or has with other values, the leader copies that table to `mysql.transload_saved_NUMBER`. `verify` and a rollback's checks wait for the copy. The same findings cause no second copy in a term.

**Test.** `differing_table_is_saved.py`.

**Cost.** The applier stops during the copy, which stays on the source.

**Second fix.** That left a row that the cluster changes before a comparison has found it, and tables above 256 MiB. MySQL's applier does not compare the before image of a row that has a key, but it logs the stored row as its own before image.
The leader reads both binlogs, matches the images of each transaction by key, and inserts each differing one into a saved table (`TestOverwrittenRowsAreSavedFromTheirBeforeImages`).

Doing so always would send every transaction over the leader's link once more, and decode it twice: by calculation about 80 MB/s at 6,000 tx/s, on the node whose CPU limits the traffic.
So it begins at the first sign of a row that only the source has: an assignment to `sql_log_bin`, a direct write, a difference or a restart. It then goes back to the last poll without one, so the delay loses nothing.

`finish` ended the stream without waiting for that check. While the check is active, it now stops the applier, completes the check, and only then commits (`TestFinishSavesEveryRowThatWasOverwrittenUnderLoad`). An unreachable source gives a warning.

**Still open.** The value leaves its table, which `reverse_stream_overwrites_differing_row.py` shows. A managed source's applier keeps running during `finish`. Nothing is saved for a source without `log_replica_updates` or full row images, a table whose columns change before the check, a row above a quarter of `max_allowed_packet`, and an [assignment that no digest shows](unstreamed-writes.md).
