package clients

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
)

func (c client) grantTo(user sqlclient.Endpoint, clauses ...string) {
	c.t.Helper()
	for _, clause := range clauses {
		c.execute("GRANT " + clause + " TO " + user.User)
	}
}

func testRevokeAllLevels(t *testing.T, endpoint sqlclient.Endpoint) {
	user, database := createUser(t, endpoint, "caching_sha2_password"), createDatabase(t, endpoint, "CREATE TABLE t (a INT)", "CREATE PROCEDURE p() DO 1")
	root := connect(t, endpoint, database)
	root.grantTo(user, "ALL ON "+database+".*", "SELECT (a) ON t", "EXECUTE ON PROCEDURE p", "GRANT OPTION ON *.*")
	root.execute("REVOKE ALL PRIVILEGES ON *.* FROM " + user.User)
	c := connect(t, user, "")
	c.requireRows("GRANT USAGE ON *.* TO `"+user.User+"`@`%`", "SHOW GRANTS")
	c.requireError(1142, "SELECT a FROM "+database+".t")
}

func testSystemUserObjects(t *testing.T, endpoint sqlclient.Endpoint) {
	user := createUser(t, endpoint, "caching_sha2_password")
	database := createDatabase(t, endpoint, "CREATE TABLE t (a INT)", "CREATE PROCEDURE p() SQL SECURITY INVOKER DO 1",
		"CREATE FUNCTION f() RETURNS INT NO SQL RETURN 1", "CREATE VIEW v AS SELECT 1", "CREATE EVENT e ON SCHEDULE EVERY 1 DAY DISABLE DO DO 1")
	root, administrator := connect(t, endpoint, database), "a"+user.User
	root.execute("CREATE USER "+administrator, "GRANT SYSTEM_USER ON *.* TO "+administrator)
	root.grantTo(user, "ALL ON "+database+".*", "GRANT OPTION ON "+database+".*", "SET_ANY_DEFINER, CONNECTION_ADMIN, ROLE_ADMIN ON *.*")
	c, definer := connect(t, user, database), "CREATE DEFINER = "+administrator
	for _, statement := range []string{
		"ALTER PROCEDURE p SQL SECURITY DEFINER", "DROP FUNCTION f", "DROP VIEW v", "ALTER EVENT e ENABLE", "DROP EVENT e",
		"GRANT SELECT ON t TO " + administrator, "GRANT " + user.User + " TO " + administrator,
		definer + " PROCEDURE q() DO 1", definer + " VIEW w AS SELECT 1", definer + " TRIGGER g BEFORE INSERT ON t FOR EACH ROW DO 1",
		definer + " EVENT d ON SCHEDULE EVERY 1 DAY DO DO 1", "CREATE DEFINER = absent PROCEDURE q() DO 1", "CREATE DEFINER = root@absent PROCEDURE q() DO 1",
	} {
		c.requireError(1227, statement)
	}
	c.requireError(1095, "KILL "+root.query("SELECT CONNECTION_ID()"))
}

func testOrphanedDefiners(t *testing.T, endpoint sqlclient.Endpoint) {
	user := createUser(t, endpoint, "caching_sha2_password")
	root, author, absent := connect(t, endpoint, createDatabase(t, endpoint)), "a"+user.User, "b"+user.User
	root.execute("CREATE USER "+author, "CREATE DEFINER = "+author+" VIEW v AS SELECT 1", "CREATE DEFINER = "+absent+" PROCEDURE p() DO 1")
	root.grantTo(user, "CREATE USER ON *.*")
	c := connect(t, user, "")
	for _, statement := range []string{"CREATE USER " + absent, "CREATE ROLE " + absent, "DROP USER " + author, "RENAME USER " + author + " TO other", "RENAME USER " + user.User + " TO " + absent} {
		c.requireError(4006, statement)
	}
	root.execute("DROP USER " + author)
}

func testTriggerDefinerPrivileges(t *testing.T, endpoint sqlclient.Endpoint) {
	const update = "UPDATE t SET a = a + 1"
	user := createUser(t, endpoint, "caching_sha2_password")
	database := createDatabase(t, endpoint, "CREATE TABLE t (a INT, b INT, c INT)", "INSERT INTO t VALUES (1, 0, 0)", "CREATE PROCEDURE p(OUT n INT) SET n = 7")
	root := connect(t, endpoint, database)
	root.grantTo(user, "TRIGGER ON t", "EXECUTE ON PROCEDURE p")
	connect(t, user, database).execute("CREATE TRIGGER dropped BEFORE UPDATE ON t FOR EACH ROW DO 1", "DROP TRIGGER dropped",
		"CREATE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW BEGIN SET NEW.b = OLD.a; CALL p(NEW.c); END")
	for _, clause := range []string{"SELECT (a) ON t", "UPDATE (b) ON t", "UPDATE (c) ON t"} {
		root.requireError(1143, update)
		root.grantTo(user, clause)
	}
	root.execute(update, "REVOKE TRIGGER ON t FROM "+user.User)
	root.requireError(1142, update)
	root.requireRows("2,1,7", "SELECT * FROM t")
	connect(t, user, database).requireError(1142, "DROP TRIGGER g")
}

func testRoutineGrants(t *testing.T, endpoint sqlclient.Endpoint) {
	user, database := createUser(t, endpoint, "caching_sha2_password"), createDatabase(t, endpoint)
	root := connect(t, endpoint, database)
	root.grantTo(user, "CREATE ROUTINE ON "+database+".*")
	c := connect(t, user, database)
	c.execute("CREATE PROCEDURE own() DO 1", "CALL own()", "CREATE PROCEDURE replaced() DO 1", "DROP PROCEDURE replaced")
	root.execute("CALL own()", "REVOKE EXECUTE ON PROCEDURE own FROM "+user.User, "CREATE PROCEDURE replaced() DO 2")
	root.requireError(1370, "CALL own()")
	c.requireError(1370, "CALL replaced()")
	require.NotContains(t, c.query("SHOW CREATE PROCEDURE replaced"), "DO 2")
}

func testGrantsOfWiderAccounts(t *testing.T, endpoint sqlclient.Endpoint) {
	user := createUser(t, endpoint, "caching_sha2_password")
	database := createDatabase(t, endpoint, "CREATE TABLE t (a INT)", "CREATE TABLE u (a INT)")
	root, narrower := connect(t, endpoint, database), user.User+"@'127.0.0.%'"
	root.grantTo(user, "SELECT ON "+database+".*", "INSERT ON t", "INSERT ON u", "UPDATE ON *.*")
	root.execute("CREATE USER "+narrower+" IDENTIFIED BY 'narrower'", "GRANT DELETE ON u TO "+narrower)
	user.Password = "narrower"
	c := connect(t, user, database)
	c.execute("SELECT * FROM t", "INSERT INTO t VALUES (1)", "DELETE FROM u")
	c.requireError(1142, "INSERT INTO u VALUES (1)")
	c.requireError(1142, "UPDATE t SET a = 2")
	root.execute("GRANT INDEX ON " + database + ".* TO " + narrower)
	connect(t, user, database).requireError(1142, "SELECT * FROM t")
}

func testRevokedRoleExposesNoWiderGrant(t *testing.T, endpoint sqlclient.Endpoint) {
	user, database := createUser(t, endpoint, "caching_sha2_password"), createDatabase(t, endpoint, "CREATE TABLE t (a INT)", "CREATE TABLE u (a INT)")
	root, narrower, role := connect(t, endpoint, database), user.User+"@'127.0.0.%'", "r"+user.User
	root.grantTo(user, "SELECT ON "+database+".*", "INSERT ON t")
	root.execute("CREATE ROLE "+role, "CREATE USER "+narrower+" IDENTIFIED BY 'narrower' DEFAULT ROLE "+role, "GRANT DELETE ON u TO "+narrower)
	user.Password = "narrower"
	c := connect(t, user, database)
	c.requireError(1142, "SELECT * FROM t")
	root.execute("REVOKE " + role + " FROM " + narrower)
	c.requireError(1142, "SELECT * FROM t")
	c.requireError(1142, "INSERT INTO t VALUES (1)")
	c.execute("DELETE FROM u", "SET ROLE NONE", "USE "+database, "SELECT * FROM t", "INSERT INTO t VALUES (1)")
	connect(t, user, database).execute("SELECT * FROM t")
}

func testStatementPrivileges(t *testing.T, endpoint sqlclient.Endpoint) {
	user := createUser(t, endpoint, "caching_sha2_password")
	database := createDatabase(t, endpoint, "CREATE TABLE readable (a INT, b INT)", "CREATE TABLE writable (id INT PRIMARY KEY, a INT)",
		"CREATE DEFINER = "+user.User+" VIEW v AS SELECT * FROM writable", "CREATE TABLE hidden (h INT)", "CREATE SQL SECURITY INVOKER VIEW i AS SELECT * FROM hidden")
	root, role := connect(t, endpoint, database), "r"+user.User
	root.execute("CREATE ROLE "+role, "GRANT SELECT ON "+database+".* TO "+role)
	root.grantTo(user, role, "SELECT (a) ON readable", "SELECT ON v", "SELECT ON i", "INSERT, UPDATE, DELETE ON writable", "CREATE TEMPORARY TABLES ON "+database+".*", "CREATE ON copied")
	c := connect(t, user, database)
	c.execute("CREATE TEMPORARY TABLE old_name (a INT)", "CREATE TABLE copied LIKE readable", "DELETE FROM writable")
	c.requireRows("h,int,YES,,NULL,", "DESCRIBE i")
	c.requireError(1142, "ALTER TABLE old_name RENAME new_name")
	c.requireError(1142, "DELETE writable FROM writable")
	require.Contains(t, []uint16{1142, 1143}, sqlclient.GetErrorNumber(c.try("INSERT INTO writable VALUES (1, 1) ON DUPLICATE KEY UPDATE a = VALUES(a)")))
	c.requireError(1227, "SET sql_require_primary_key = OFF")
	c.requireError(1621, "SET max_allowed_packet = 1073741824")
	c.execute("SET ROLE "+role, "SELECT * FROM writable")
	c.requireError(1142, "ANALYZE TABLE readable")
	c.requireError(1356, "SELECT * FROM v")
}
