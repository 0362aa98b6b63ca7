# `cluster up` failed after `member remove`

Found by an independent model's test.

It treated the exit of the removed node as a failure. It now waits only for the other nodes.

**Test.** `test/repro/regression/cluster_up_fails_after_member_remove.py`.
