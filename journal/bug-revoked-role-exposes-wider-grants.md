# Revoking a role gave an open session more privileges

**Found by** an independent model's review.

**Showed.** A session of `app@127.0.0.1` had an active role. After `REVOKE` or `DROP ROLE`, it could read the tables of `app@'%'`. MySQL 8.4 denies that until `SET ROLE`.

**Cause.** Without an active role, a session has the grants of its user name's wider accounts. A revoked role no longer counted as active.

**Fix.** The roles that a session has activated decide how its grants are found, and only those that are still granted give privileges. A login and `SET ROLE DEFAULT` activate only granted roles.

**Kept.** `CURRENT_ROLE()` omits the revoked role, whereas MySQL still lists it.

**Test.** `testRevokedRoleExposesNoWiderGrant`, which also runs on MySQL. **Cost.** None.
