# The reverse stream overwrites a row that is known to differ (K16, open)

**Found by** a review of the known limits (`reverse_stream_overwrites_differing_row.py`).

**Shows.** After a cutover, `verify` finds a value that only the old source has. An `UPDATE` of another column on the cluster then overwrites it.

**Cause.** The applier finds the row by its key, and stores the whole new image.

**A failed attempt.** The leader set `REPLICATE_IGNORE_TABLE` for each differing table until its `resend`. The script passed, given 2 s for the filter.
The source then lacked each acknowledged write of that table, so it was no longer a complete second copy. After a correct repair by hand and one more insert, `verify` still failed and the rollback was refused. Without the filter, both succeed.
That exchanges the loss of an unlogged change for that of acknowledged ones, so it was undone. Stopping the whole applier would do the same for all tables.

**Not built.** Saving the source's differing rows when the comparison finds them. No design protects a row before that.
