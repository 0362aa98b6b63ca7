# A position replica stopped while it waited for the cutover

Found by a review of the fix for positions from before the first cutover. No release had it.

**Symptom.** A replica that started in `binlog.000000` of a cluster with an idle source stopped its receiver thread after `SOURCE_RETRY_COUNT` reconnections.

**Cause.** The waiting dump sent nothing, and MySQL resets its retry count only when it receives an event.

**Fix.** The dump sends heartbeats with the requested coordinates, so the replica stores no others. Each needs a quorum.

**Siblings and limits.** A client without heartbeats or checksums is still disconnected at its timeout.

**Test.** `position_replica_stops_while_waiting_for_cutover.py`.
