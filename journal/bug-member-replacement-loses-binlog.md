# Replacing the members lost the binlog

Found by an independent model's test (`member_replacement_loses_binlog.py`).

**Symptom.** After every member was replaced, no node had the retained commits, so a point-in-time recovery was refused.

**Cause.** A member that joins by snapshot copies the earlier files in the background, and a removal did not wait for that.

**Fix.** A removal asks each reachable member for its first GTID, which also starts that copy, and waits while only the leaving member has files that another would keep. A stopped member is removed at once.

**Limits.** One remaining copy suffices. Nothing waits while a member runs an earlier release.

**Test.** `test/repro/regression/member_replacement_loses_binlog.py`.

**Cost.** A removal can wait 15 s, and must then be repeated.
