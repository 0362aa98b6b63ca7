# A change of the plugin left an account open without a password

Found by an independent model's test.

`ALTER USER u IDENTIFIED WITH plugin` clears the password. MySQL 5.7, 8.0 and 8.4 also expire it; the cluster did not. It now does.

**Siblings.** An empty password was logged in that same form, which expired it on a replica or old source; it now has `AS ''`. MySQL logs `BY ''` without it, so the stream cannot tell the two apart. A tester showed that expiring both locks proxied accounts out, and that expiring neither opens the copy. The stream expires both, as a MySQL replica does, and the proxy leaves the decision to the source. The cutover copies the exact state. The report also held that a partial `REVOKE` after `GRANT ALL` removed the dynamic privileges. They still applied, but `SHOW GRANTS` omitted them.

A report that `PASSWORD EXPIRE NEVER` undoes the expiry did not reproduce.

**Tests.** `test/repro/regression/streamed_empty_password_is_expired.py`, `TestPluginWithoutAPasswordExpiresTheAccount`, `TestGrantsListDynamicPrivilegesAfterAPartialRevoke`. **Cost.** None.
