# A standby lost the conversions of MySQL 5.7

**Found by** an independent model's test.

**Showed.** Release `637b8e9` had taken a cluster over from 5.7. After `standby start`, its standby had `transload_mysql_version = 80400`, so `GROUP BY` and `GREATEST` gave other results than on the primary.

**Cause.** That release stored no version, so the default came from the migration's record, which `standby start` replaces.

**Fix.** That commit stores the value. A switchover starts the former primary's standby in the same way.

**Remaining.** A standby that an earlier release has started needs the setting by hand.

**Test.** `standby_forgets_mysql57_conversions.py`. **Cost.** None.
