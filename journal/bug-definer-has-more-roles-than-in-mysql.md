# A definer has more roles than in MySQL

**Found by** an independent model's test.

**Showed.** With `activate_all_roles_on_login=ON`, a view, procedure, function or trigger runs with a role that is not among its definer's default roles. MySQL 8.4 denies each with error 1356 or 1142.

**Cause.** `listInitialRoles` follows MySQL's manual ("Using Roles"), by which such objects have all roles of the definer. MySQL gives them only the default roles:
`CURRENT_ROLE()` in the procedure is `NONE` after `SET GLOBAL`, after `FLUSH PRIVILEGES`, and with the option at startup, then also on 8.0.28.

**Fix.** A definer, also an event's, has only its default roles. It was first left alone because MySQL contradicts its manual, but a cutover must not widen privileges.

**Test.** `definer_gets_all_roles_unlike_mysql.py`, which compares with MySQL.
