# A full MyISAM table stops the old source (open)

Found by an independent model's test (`test/repro/open/progress/full_myisam_table_stops_reverse_stream.py`).

**Symptom.** The cluster accepts rows beyond the file size that `MAX_ROWS` allows. The reverse stream stops, and the rollback is refused; no row is lost.

**Cause.** `SourceLimits.GetMaxRowCount` covers only MEMORY tables.

**No fix was tried.** For rows of variable length, the limit is in bytes of the source's file, whose fragmentation the cluster does not know. The existing row count would also scan tables of up to 4 GiB at their first insert after the cutover.
