# A replay numbered keyless rows in another order

Found by an independent model's test (`replay_renumbers_keyless_rows.py`).

**Symptom.** After ADD id AUTO_INCREMENT, restored rows had each other's ids.

**Cause.** Hidden row IDs follow the inserts on the cluster, and followed the commits in a replay.

**Fix.** An insert event carries its first row ID as extra data, which MySQL ignores, and the replay keeps it.

**Siblings and limits.** Binlogs of earlier releases lack the IDs. Of several identical rows, a replay changes the first, whichever the client changed.

**Test.** `test/repro/regression/replay_renumbers_keyless_rows.py`.

**Cost.** [Entry version 8](entry-version-8.md).
