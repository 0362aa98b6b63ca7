# A standby of 96ea947 got another definer for root's objects

**Found by** an independent model's test.

**Symptom.** After the upgrade of its primary, it stored `root@localhost` for `root@%`. Its switchover was then refused. It was a regression.

**Cause.** The binlog now always has that definer, with a comment that `96ea947` reads only in a replay. The comparison accepted the pair in one direction.

**Fix.** It accepts both directions if the source is a cluster. Either definer runs as the cluster's `root`.

**Test.** `earlier_standby_gets_other_definer.py`.

**Cost.** None.
