# A follower that reached only the leader refused reads

Found by an independent model's test.

**Symptom.** In five nodes, its writes worked and its reads got 1290.

**Cause.** It confirmed the leader's term with a quorum by itself.

**Fix.** After 100 ms in which only the leader has responded, it asks the leader for a confirmed read index.

**Test.** `follower_with_only_leader_refuses_reads.py`.

**Cost.** Such reads take 100 to 150 ms. A leader of an earlier release lacks the service.
