# SET DEFAULT ROLE changed the roles of open sessions

**Found by** an independent model's test. A pooled connection lost the privileges of its role, and gained those of the new one.

**Cause.** A session without `SET ROLE` looked up the default roles at each statement.

**Fix.** It takes them at its login, as it already did under `activate_all_roles_on_login`. They travel to the leader with its state, and a role still counts only while it is granted.

**Test.** `testDefaultRoleChange`, which also runs on MySQL. **Cost.** None.
