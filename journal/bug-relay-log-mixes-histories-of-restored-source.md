# The relay log outlived a restore of the source

**Found by** an independent model's test of the relay log. The source returned from an older disk and reused GTIDs. At its next outage, the cluster applied the rest of the lost history on top of the new one.

**Cause.** A segment was accepted by its GTID numbers alone, and a new connection kept the segments of an earlier one.

**Fix.** Before its first transaction, a connection deletes the relay log, unless the same MySQL process sent all of it and still has its GTIDs.

**Test.** `relay_log_mixes_histories_of_restored_source.py`.

**Cost.** After a restart of the source, or any reconnection of a standby, waiting transactions are unreplicated until they have arrived again and waited for 0.5 s.
