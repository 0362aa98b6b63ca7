# A cutover broke the source's replicas

Found by an independent model's test.

**Symptom.** If the cluster had a transaction of its own before the cutover, each replica of the source got error 1236 at its next reconnect.

**Cause.** The reverse stream added those GTIDs to the source's `gtid_purged`, which reaches no replica.

**Fix.** It commits an empty transaction for each, as it did on MySQL 5.7. More than 10,000 still go to `gtid_purged`, because each may need a sync before the reverse stream starts. A tester measured over a minute for 6,000 at a round trip of 4 ms, so the limit is 100 unless a replica is connected (open: `test/repro/open/progress/cutover_breaks_disconnected_replica.py`).

**Test.** `test/repro/regression/cutover_breaks_replicas_of_source.py`. **Cost.** One commit on the source for each, after the freeze.
