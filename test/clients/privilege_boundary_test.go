package clients

import (
	"io"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
)

// testViewAccounts checks the account under which each part of a view runs, and who may change that.
func testViewAccounts(t *testing.T, endpoint sqlclient.Endpoint) {
	user := createUser(t, endpoint, "caching_sha2_password")
	database := createDatabase(t, endpoint, "CREATE TABLE secret (s INT)", "INSERT INTO secret VALUES (9)", "CREATE TABLE t (a INT)",
		"CREATE FUNCTION read_secret() RETURNS INT READS SQL DATA SQL SECURITY INVOKER RETURN (SELECT s FROM secret)",
		"CREATE FUNCTION twice(n INT) RETURNS INT DETERMINISTIC RETURN n * 2",
		"CREATE VIEW calls AS SELECT read_secret() AS s, CURRENT_USER() AS account",
		"CREATE VIEW grouped AS SELECT twice(s) AS a, SUM(twice(s)) AS b, RANK() OVER w AS c, COUNT(*) OVER w AS d FROM secret GROUP BY twice(s) WINDOW w AS (ORDER BY twice(1))",
		"CREATE VIEW accounts AS SELECT user FROM mysql.user",
		"CREATE SQL SECURITY INVOKER VIEW invoker AS SELECT CURRENT_USER() AS account",
		"CREATE VIEW altered AS SELECT a FROM t")
	root := connect(t, endpoint, database)
	for _, clause := range []string{"SELECT ON calls", "SELECT ON grouped", "SELECT ON accounts", "SELECT ON invoker", "SELECT ON t", "ALL ON altered"} {
		root.execute("GRANT " + clause + " TO " + user.User)
	}
	c, rootName := connect(t, user, database), root.query("SELECT CURRENT_USER()")
	c.requireRows("9,"+rootName+","+user.User+"@%", "SELECT s, account, CURRENT_USER() FROM calls")
	c.requireRows("18,18,1,1", "SELECT * FROM grouped")
	c.requireRows(user.User+"@%", "SELECT * FROM invoker")
	c.requireRows("1", "SELECT COUNT(*) > 1 FROM accounts")
	c.requireError(1370, "SELECT read_secret() FROM calls")
	require.Error(t, c.try("SELECT `0`.read_secret() FROM calls"))
	c.requireError(1345, "EXPLAIN SELECT * FROM calls")
	c.requireError(1227, "ALTER VIEW altered AS SELECT a FROM t")

	// A plan shows the view's tables, so SHOW VIEW is not enough. Any privilege on a view shows its columns.
	root.execute("CREATE VIEW shown AS SELECT s FROM secret", "GRANT SELECT, SHOW VIEW ON shown TO "+user.User,
		"CREATE VIEW inserted AS SELECT s FROM secret", "GRANT INSERT ON inserted TO "+user.User)
	c.requireError(1345, "EXPLAIN SELECT * FROM shown")
	c.execute("EXPLAIN SELECT * FROM altered")
	c.requireRows("s,insert", "SELECT column_name, privileges FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 'inserted'")

	// A reader with more privileges than the definer does not lend them to a function in the view.
	root.execute("GRANT EXECUTE ON FUNCTION read_secret TO "+user.User, "CREATE DEFINER = "+user.User+" VIEW owned AS SELECT read_secret() AS s")
	require.Contains(t, []uint16{1142, 1356}, sqlclient.GetErrorNumber(root.try("SELECT * FROM owned")))
}

func testLoadIntoTemporaryTable(t *testing.T, endpoint sqlclient.Endpoint) {
	user, database := createUser(t, endpoint, "caching_sha2_password"), createDatabase(t, endpoint, "CREATE TABLE t (a INT)")
	root := connect(t, endpoint, database)
	root.execute("GRANT CREATE TEMPORARY TABLES ON " + database + ".* TO " + user.User)
	mysql.RegisterReaderHandler(database, func() io.Reader { return strings.NewReader("7\n") })
	defer mysql.DeregisterReaderHandler(database)
	c := connect(t, user, database)
	c.execute("CREATE TEMPORARY TABLE t (a INT)", "LOAD DATA LOCAL INFILE 'Reader::"+database+"' INTO TABLE t")
	c.requireRows("7", "SELECT * FROM t")
	root.requireRows("0", "SELECT COUNT(*) FROM t")
}

func testDefinitionPrivileges(t *testing.T, endpoint sqlclient.Endpoint) {
	user := createUser(t, endpoint, "caching_sha2_password")
	database := createDatabase(t, endpoint, "CREATE TABLE t (a INT, b INT)", "CREATE TABLE readable (id INT PRIMARY KEY)", "CREATE TABLE parent (id INT PRIMARY KEY)",
		"CREATE PROCEDURE granted() SELECT 1", "CREATE PROCEDURE hidden() SELECT 1")
	root := connect(t, endpoint, database)
	for _, clause := range []string{"SELECT (a), INSERT (a) ON t", "SELECT ON readable", "REFERENCES ON parent", "CREATE ON child", "EXECUTE ON PROCEDURE granted"} {
		root.execute("GRANT " + clause + " TO " + user.User)
	}
	c := connect(t, user, database)
	c.requireRows("a,select,insert", "SELECT column_name, privileges FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 't'")
	c.requireRows("granted", "SELECT routine_name FROM information_schema.routines WHERE routine_schema = DATABASE()")
	for _, statement := range []string{
		"SHOW CREATE TABLE t", "INSERT INTO t VALUES ()", "CREATE TABLE child LIKE parent", "CREATE TABLE child (id INT, FOREIGN KEY (id) REFERENCES readable (id))",
	} {
		c.requireError(1142, statement)
	}
	c.execute("SHOW CREATE TABLE readable", "CREATE TABLE child (id INT, FOREIGN KEY (id) REFERENCES parent (id))")
}

func testSharedPlanPrivileges(t *testing.T, endpoint sqlclient.Endpoint) {
	const query = "SELECT s FROM secret WHERE s > 1"
	user := createUser(t, endpoint, "caching_sha2_password")
	database := createDatabase(t, endpoint, "CREATE TABLE secret (s INT)", "INSERT INTO secret VALUES (9)")
	root, role := connect(t, endpoint, database), "r"+user.User
	root.execute("CREATE ROLE "+role, "GRANT SELECT ON secret TO "+role, "GRANT "+role+" TO "+user.User, "GRANT INSERT ON secret TO "+user.User)
	withRole, withoutRole := connect(t, user, database), connect(t, user, database)
	withRole.execute("SET ROLE " + role)
	root.requireRows("9", query)
	withRole.requireRows("9", query)
	withoutRole.requireError(1142, query)
	root.execute("REVOKE SELECT ON secret FROM " + role)
	withRole.requireError(1142, query)
}

func testGrantOptionAlone(t *testing.T, endpoint sqlclient.Endpoint) {
	database := createDatabase(t, endpoint, "CREATE TABLE t (a INT)", "CREATE PROCEDURE p() DO 1")
	for object, expected := range map[string]struct {
		databaseCount, tableCount string
		showTablesError, useError uint16
	}{"*.*": {"0", "0", 1044, 1044}, database + ".*": {"1", "0", 1044, 1044}, "t": {"1", "1", 0, 1044}, "PROCEDURE p": {"1", "0", 0, 0}} {
		user := createUser(t, endpoint, "caching_sha2_password")
		connect(t, endpoint, database).execute("GRANT GRANT OPTION ON " + object + " TO " + user.User)
		c := connect(t, user, "")
		c.requireRows(expected.databaseCount, "SELECT COUNT(*) FROM information_schema.schemata WHERE schema_name = '"+database+"'")
		require.Equal(t, expected.databaseCount == "1", c.query("SHOW DATABASES LIKE '"+database+"'") == database, object)
		c.requireRows(expected.tableCount, "SELECT COUNT(*) FROM information_schema.tables WHERE table_schema = '"+database+"'")
		requireErrorNumber(t, expected.showTablesError, c.try("SHOW TABLES FROM "+database), object)
		requireErrorNumber(t, expected.useError, c.try("USE "+database), object)
	}
}

func testLockTablesPrivileges(t *testing.T, endpoint sqlclient.Endpoint) {
	user, database := createUser(t, endpoint, "caching_sha2_password"), createDatabase(t, endpoint, "CREATE TABLE t (a INT, b INT)", "CREATE TABLE u (a INT)")
	root := connect(t, endpoint, database)
	root.execute("GRANT SELECT (a) ON t TO "+user.User, "GRANT UPDATE (a) ON u TO "+user.User)
	connect(t, user, database).requireError(1044, "LOCK TABLES t READ")
	root.execute("GRANT LOCK TABLES ON " + database + ".* TO " + user.User)
	c := connect(t, user, database)
	c.execute("LOCK TABLES t READ", "LOCK TABLES t WRITE")
	c.requireError(1143, "SELECT b FROM t")
	c.requireError(1142, "LOCK TABLES u READ")
}

func testRowAliasPrivileges(t *testing.T, endpoint sqlclient.Endpoint) {
	const upsert = "INSERT INTO t VALUES (1, 2, 3) "
	user, database := createUser(t, endpoint, "caching_sha2_password"), createDatabase(t, endpoint, "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)")
	root := connect(t, endpoint, database)
	root.execute("GRANT INSERT, UPDATE ON t TO " + user.User)
	c := connect(t, user, database)
	c.execute(upsert + "AS n ON DUPLICATE KEY UPDATE a = 1")
	c.requireError(1143, upsert+"AS n ON DUPLICATE KEY UPDATE a = n.a")
	c.requireError(1143, upsert+"ON DUPLICATE KEY UPDATE a = VALUES(a)")
	root.execute("GRANT SELECT (a) ON t TO " + user.User)
	c.execute(upsert+"AS n ON DUPLICATE KEY UPDATE b = n.a", upsert+"AS n (x, y, z) ON DUPLICATE KEY UPDATE b = y")
	c.requireError(1143, upsert+"AS n (x, y, z) ON DUPLICATE KEY UPDATE a = z")
}

func testViewWriteWithoutSelect(t *testing.T, endpoint sqlclient.Endpoint) {
	user, database := createUser(t, endpoint, "caching_sha2_password"), createDatabase(t, endpoint, "CREATE TABLE t (id INT PRIMARY KEY, a INT)")
	root, definer := connect(t, endpoint, database), "CREATE DEFINER = "+user.User
	root.execute("GRANT INSERT, UPDATE, DELETE ON t TO "+user.User, definer+" VIEW v AS SELECT id, a FROM t", definer+" VIEW filtered AS SELECT a FROM t WHERE id > 0",
		"INSERT INTO v VALUES (1, 1)", "UPDATE v SET a = 2")
	for _, statement := range []string{"UPDATE v SET a = a + 1", "DELETE FROM v WHERE a = 1", "UPDATE filtered SET a = 1", "INSERT INTO v VALUES (1, 1) ON DUPLICATE KEY UPDATE a = a + 1"} {
		root.requireError(1356, statement)
	}
	root.execute("DELETE FROM v")
}

// createRole returns a role that is granted to user, and that has the given grants.
func createRole(root client, user sqlclient.Endpoint, suffix string, grants ...string) (role string) {
	role = user.User + suffix
	root.execute("CREATE ROLE "+role, "GRANT "+role+" TO "+user.User)
	for _, grant := range grants {
		root.execute("GRANT " + grant + " TO " + role)
	}
	return role
}

func testDefaultRoleChange(t *testing.T, endpoint sqlclient.Endpoint) {
	user, database := createUser(t, endpoint, "caching_sha2_password"), createDatabase(t, endpoint, "CREATE TABLE t (a INT)")
	root := connect(t, endpoint, database)
	writer, cleaner := createRole(root, user, "w", "INSERT ON t"), createRole(root, user, "c", "DELETE ON t")
	root.execute("SET DEFAULT ROLE " + writer + " TO " + user.User)
	c := connect(t, user, database)
	root.execute("SET DEFAULT ROLE " + cleaner + " TO " + user.User)
	c.execute("INSERT INTO t VALUES (1)")
	c.requireError(1142, "DELETE FROM t")
	c.execute("SET ROLE DEFAULT", "DELETE FROM t")
}

func testPatternsUnderRole(t *testing.T, endpoint sqlclient.Endpoint) {
	user, database := createUser(t, endpoint, "caching_sha2_password"), createDatabase(t, endpoint, "CREATE TABLE t (a INT)")
	root := connect(t, endpoint, database)
	role := createRole(root, user, "r", "DELETE ON `"+database+"%`.*", "INSERT ON `%`.*")
	root.execute("GRANT SELECT ON `%`.* TO "+user.User, "SET DEFAULT ROLE "+role+" TO "+user.User)
	c := connect(t, user, database)
	c.execute("TABLE t", "INSERT INTO t VALUES (1)")
	c.requireError(1142, "DELETE FROM t")
}

func testDefinerNeedsExecute(t *testing.T, endpoint sqlclient.Endpoint) {
	user, database := createUser(t, endpoint, "caching_sha2_password"), createDatabase(t, endpoint)
	root := connect(t, endpoint, database)
	root.execute("GRANT CREATE ROUTINE ON "+database+".* TO "+user.User, "CREATE DEFINER = "+user.User+" PROCEDURE assigned() DO 1")
	root.requireError(1370, "CALL assigned()")
	connect(t, user, database).execute("CREATE PROCEDURE own() DO 1", "CALL own()")
}

func testHourlyUpdateKinds(t *testing.T, endpoint sqlclient.Endpoint) {
	database := createDatabase(t, endpoint, "CREATE TABLE t (a INT)")
	for statement, expectedError := range map[string]uint16{
		"SET PASSWORD = 'first'": 1226, "SET DEFAULT ROLE NONE TO ACCOUNT": 1226, "OPTIMIZE TABLE t": 1226, "EXPLAIN DELETE FROM t": 1226,
		"SET ROLE NONE": 0, "ANALYZE TABLE t": 0, "EXPLAIN SELECT * FROM t": 0,
	} {
		user := createUser(t, endpoint, "caching_sha2_password")
		connect(t, endpoint, "").execute("GRANT ALL ON "+database+".* TO "+user.User, "ALTER USER "+user.User+" WITH MAX_UPDATES_PER_HOUR 1")
		c := connect(t, user, database)
		c.execute(strings.Replace(statement, "ACCOUNT", user.User, 1))
		requireErrorNumber(t, expectedError, c.try("DELETE FROM t"), statement)
	}
}
