# The reverse stream corrupts a functional index that was written in another time zone (K73, open)

- **Found by:** a review of the known limits; a model's test then showed it on MySQL 8.4.
- **How it shows:** all sessions use a zone that is not the global one, and a table has `KEY ((DATE(timestamp_column)))`. After an update on the cluster and a rollback, `CHECK TABLE` on the source reports a corrupt index.
- **Cause:** InnoDB finds an entry only in the zone that wrote it. The cluster has no entries for such an index, so it logs each image in the global zone. An index on a virtual column is not affected, because the cluster stores its values.
- **Tried:** a build that logs the session's zone passed this script, but made the source abort in `functional_index_in_other_zone_crashes_source.py`, whose row was written in the global zone. Neither zone suits both.
- **Partial fix:** the cutover refuses the reverse stream if such an index exists and an open session has another offset than the global zone. Refusing every such index would take the rollback from users with one zone, for whom it works.
- **Left to try:** loading and storing the entries of such an index, as for a virtual column. That changes the stored rows.
- **Test:** `test/repro/open/answers/reverse_stream_corrupts_index_written_in_other_zone.py`.
