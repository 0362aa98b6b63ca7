# An archive mixed two histories after a return to disk snapshots

**Found by** an independent model's test.

**Symptom.** A restore returned a state that never existed, and lacked writes from after the return. The status promised them.

**Cause.** The cluster keeps its UUID and reuses GTID numbers, and the name of a segment was taken to determine its content. No writer compared the store with the cluster.

**Fix.** The progress record has the log index of its last update, and each head has that of a record which follows its transactions. A writer starts only if no head has a later index or term.
Otherwise it leaves the store as it is, so that the lost writes stay restorable.

**Rejected.** Comparing only GTID numbers or the applied index: clients can commit past them before the check, above all while the store is down. The record stays as it is until a check has passed.

**An upload without a head.** If the cluster stopped within its first upload after the snapshot, no head showed that, and clients could commit past the numbers of its segments.
Each upload of segments, changes or a manifest now first stores its index in `fences/upload.json`. Earlier releases ignore that name.

**Tests.** `archive_mixes_histories_after_disk_snapshot.py` and `archive_mixes_histories_after_interrupted_upload.py`.

**Cost.** One more small commit and one more request for each upload, and two listings for each term. Such a cluster needs a new location.
