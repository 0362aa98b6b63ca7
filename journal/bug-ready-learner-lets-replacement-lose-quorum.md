# A learner was ready

Found by an independent model's test.

**Symptom.** A script replaced the next disk after `ok` from `/health/ready`, and the cluster lost its quorum for good.

**Cause.** A rebuilt node answers reads before its promotion.

**Fix.** A learner that will be promoted is not ready.

**Siblings and limits.** Neither is a node that restores its binlog, unless it waits for an unreachable member.

**Test.** `ready_learner_lets_replacement_lose_quorum.py`.

**Cost.** A new node joins a load balancer later.
