# A full disk stopped the migration on every leader

- **Found by:** An independent model's test.
- **Symptom:** After a few seconds of a full disk on the leader, the migration stayed stopped until `migrate resume`.
- **Cause:** A failed write of a temporary file counted as a permanent failure, which is replicated.
- **Fix:** A lack of disk space, quota, descriptors or memory is transient. The step is repeated, and the status shows the error.
- **Siblings:** The comparison and the steps of a cutover use the same predicate.
- **Tests:** `full_disk_of_leader_stops_migration.py`, `large_source_transaction_on_nearly_full_disk_stops_stream.py`.
- **Cost:** Each attempt writes its temporary files again.
