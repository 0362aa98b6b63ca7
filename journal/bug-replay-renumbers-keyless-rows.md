# A replay numbered keyless rows in another order

Found by an independent model's test (`replay_renumbers_keyless_rows.py`).

**Symptom.** After ADD id AUTO_INCREMENT, restored rows had each other's ids.

**Cause.** Hidden row IDs follow the inserts on the cluster, and followed the commits in a replay.

**Fix.** An insert event carries its first row ID as extra data, which MySQL ignores, and the replay keeps it.

**Siblings and limits.** Binlogs of earlier releases lack the IDs.

**Identical rows.** A replay changed the first of them, whichever the client had changed. Updates and deletes now carry their IDs too. One event for each run of consecutive IDs, as for inserts,
would make a MySQL replica scan the table once for each scattered row. So an event lists distances and run lengths. The extra data that MySQL defines holds 255 bytes, which ends an event after 230 scattered rows at most,
and after about 115 if they are up to 4,000 IDs apart. Rows under about 70 bytes can therefore take more events, and replica scans, than before; that was not timed. An undefined type of extra data has no such limit, but other binlog readers may reject it.
All members must write the same bytes, so the leader requests the IDs with a flag in the entry, once every member supports it.

**Test.** `test/repro/regression/replay_renumbers_keyless_rows.py`.

**Cost.** [Entry version 8](entry-version-8.md).
