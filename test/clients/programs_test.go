//go:build mysql

package clients

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/testenv/sysbench"
	"github.com/transload/transload/internal/testenv/tabledigest"
)

// Paths of Debian's packages.
const (
	pythonPath     = "/usr/bin/python3"
	jdbcDriverPath = "/usr/share/java/mariadb-java-client.jar"
)

var programTests = []clientTest{
	{"cli", testCommandLineClient}, {"mysqldump", testDumpAndRestore}, {"jdbc", testJDBC}, {"sqlalchemy", testSQLAlchemy},
	{"django", testDjango}, {"node", testNode}, {"sysbench", testSysbench}, {"tpcc", testOrderEntryMix},
}

func TestPrograms(t *testing.T) { runOnLeaderAndFollower(t, programTests) }

// The same tests pass on MySQL, so what they expect is MySQL's behavior.
func TestExpectationsHoldOnMySQL(t *testing.T) {
	server := mysqltest.Start(t, "--mysql-native-password=ON", "--local-infile=ON", "--log-bin-trust-function-creators=ON")
	runTests(t, "mysql", server.Endpoint, slices.Concat(protocolTests, programTests))
}

// newProgramCommand passes the server in the environment.
func newProgramCommand(t *testing.T, endpoint sqlclient.Endpoint, database string, arguments ...string) *exec.Cmd {
	t.Helper()
	host, port, err := net.SplitHostPort(endpoint.Address)
	require.NoError(t, err)
	command := exec.CommandContext(clustertest.NewContext(t), arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), "MYSQL_HOST="+host, "MYSQL_TCP_PORT="+port, "MYSQL_USER="+endpoint.User,
		"MYSQL_PWD="+endpoint.Password, "MYSQL_DATABASE="+database, "PYTHONDONTWRITEBYTECODE=1")
	return command
}

// runProgram requires success and returns the standard output.
func runProgram(t *testing.T, endpoint sqlclient.Endpoint, database, input string, arguments ...string) string {
	t.Helper()
	command := newProgramCommand(t, endpoint, database, arguments...)
	var errorOutput strings.Builder
	command.Stdin, command.Stderr = strings.NewReader(input), &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "%s:\n%s\n%s", arguments[0], output[max(0, len(output)-2000):], &errorOutput)
	return string(output)
}

func runMySQLProgram(t *testing.T, endpoint sqlclient.Endpoint, name, input string, arguments ...string) string {
	t.Helper()
	return runProgram(t, endpoint, "", input, append([]string{
		mysqltest.GetProgramPath(name), "--no-defaults", "--protocol=tcp", "--user=" + endpoint.User,
	}, arguments...)...)
}

func testCommandLineClient(t *testing.T, endpoint sqlclient.Endpoint) {
	database := createDatabase(t, endpoint)
	output := runMySQLProgram(t, endpoint, "mysql", "USE "+database+`
		CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, v VARCHAR(10) NOT NULL DEFAULT 'x');
		DELIMITER //
		CREATE PROCEDURE p(IN n INT) BEGIN INSERT INTO t (v) VALUES (n); SELECT v FROM t; END//
		DELIMITER ;
		CALL p(5);
		DESCRIBE t;
		SET @v = 1;
		resetconnection
		SELECT @v, DATABASE();
		status
		`, "--skip-column-names")
	require.Contains(t, output, "5\nid\tint\tNO\tPRI\tNULL\tauto_increment\nv\tvarchar(10)\tNO\t\tx\t\nNULL\t"+database+"\n")
	require.Contains(t, output, "Threads: ")
	user := createUser(t, endpoint, "caching_sha2_password")
	connect(t, endpoint, "").execute("ALTER USER " + user.User + " PASSWORD EXPIRE")
	require.Equal(t, "2\n", runMySQLProgram(t, user, "mysql", "SELECT 1;\nSET PASSWORD = 'second';\nSELECT 2;\n", "--connect-expired-password", "--force", "--skip-column-names"))
	require.Contains(t, runMySQLProgram(t, endpoint, "mysqladmin", "", "ping", "processlist"), "mysqld is alive")
}

func testDumpAndRestore(t *testing.T, endpoint sqlclient.Endpoint) {
	database := createDatabase(t, endpoint,
		"CREATE TABLE parent (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20) CHARACTER SET latin1, data BLOB, document JSON, at TIMESTAMP(3) NULL, flags BIT(9), UNIQUE (name))",
		"CREATE TABLE child (id BIGINT UNSIGNED PRIMARY KEY, parent_id INT, amount DECIMAL(12,2), doubled DECIMAL(13,2) AS (amount * 2), FOREIGN KEY (parent_id) REFERENCES parent (id))",
		`INSERT INTO parent VALUES (1, 'é''\\\n', x'00ff275c0a1a', '{"a": [1, "€"]}', '2024-03-31 01:30:00.123', b'100000001'), (2, NULL, '', NULL, NULL, NULL)`,
		"INSERT INTO child (id, parent_id, amount) VALUES (18446744073709551615, 1, -0.01)",
		"CREATE VIEW totals AS SELECT parent_id, SUM(amount) AS total FROM child GROUP BY parent_id",
		"CREATE TRIGGER round_amount BEFORE INSERT ON child FOR EACH ROW SET NEW.amount = ROUND(NEW.amount)",
		"CREATE PROCEDURE count_children() SELECT COUNT(*) FROM child")
	source := connect(t, endpoint, database)
	expected, err := tabledigest.ComputeDatabase(t.Context(), source, database)
	require.NoError(t, err)
	require.Len(t, expected, 2)
	require.Contains(t, runMySQLProgram(t, endpoint, "mysqldump", "", "--all-databases", "--no-data", "--single-transaction"), "`parent_id` int")
	for _, lockOption := range []string{"--single-transaction", "--lock-tables", "--source-data=2"} {
		dump := runMySQLProgram(t, endpoint, "mysqldump", "", "--routines", "--events", "--set-gtid-purged=OFF", lockOption, database)
		restored := database + "_copy"
		source.execute("DROP DATABASE IF EXISTS "+restored, "CREATE DATABASE "+restored)
		runMySQLProgram(t, endpoint, "mysql", dump, restored)
		actual, err := tabledigest.ComputeDatabase(t.Context(), source, restored)
		require.NoError(t, err)
		require.Equal(t, expected, actual, lockOption)
		c := connect(t, endpoint, restored)
		c.execute("INSERT INTO child (id, parent_id, amount) VALUES (1, 1, 1.6)")
		c.requireRows("1,1.99", "SELECT * FROM totals")
		c.requireRows("2", "CALL count_children()")
		c.requireRows(source.query("SHOW CREATE TABLE parent"), "SHOW CREATE TABLE parent")
	}
}

func testJDBC(t *testing.T, endpoint sqlclient.Endpoint) {
	require.Contains(t, runProgram(t, endpoint, createDatabase(t, endpoint), "", "java", "-cp", jdbcDriverPath, "testdata/jdbc/ClientCheck.java"), "passed")
}

func testSQLAlchemy(t *testing.T, endpoint sqlclient.Endpoint) {
	require.Contains(t, runProgram(t, endpoint, createDatabase(t, endpoint), "", pythonPath, "testdata/python/sqlalchemy_check.py"), "passed")
}

func testDjango(t *testing.T, endpoint sqlclient.Endpoint) {
	require.Contains(t, runProgram(t, endpoint, createDatabase(t, endpoint), "", pythonPath, "testdata/django/check.py"), "passed")
}

// installNodeModules returns a copy of testdata/node with its dependencies.
func installNodeModules(t *testing.T) string {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/node")))
	output, err := exec.CommandContext(clustertest.NewContext(t), "npm", "install", "--prefer-offline", "--ignore-scripts", "--no-audit", "--prefix", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return directory
}

func testNode(t *testing.T, endpoint sqlclient.Endpoint) {
	directory := installNodeModules(t)
	require.Contains(t, runProgram(t, endpoint, createDatabase(t, endpoint), "", "node", filepath.Join(directory, "check.js")), "passed")
}

func testSysbench(t *testing.T, endpoint sqlclient.Endpoint) {
	database := createDatabase(t, endpoint)
	run := func(arguments ...string) string {
		output, err := sysbench.Run(clustertest.NewContext(t), []sqlclient.Endpoint{endpoint}, database,
			append([]string{"--threads=4", "--time=0", "--events=200"}, arguments...)...)
		require.NoError(t, err)
		return output
	}
	size := []string{"--tables=2", "--table-size=2000"}
	run(append(size, "oltp_read_write", "prepare")...)
	c := connect(t, endpoint, database)
	for _, script := range []string{
		"oltp_point_select", "oltp_read_only", "select_random_points", "select_random_ranges", "oltp_read_write",
		"oltp_write_only", "oltp_update_index", "oltp_update_non_index", "oltp_delete", "oltp_insert",
	} {
		if script == "oltp_delete" {
			c.requireRows("2000,2000", "SELECT COUNT(*), MAX(id) FROM sbtest1")
		}
		for _, mode := range []string{"auto", "disable"} {
			require.Regexp(t, `transactions: +200 `, run(append(size, "--db-ps-mode="+mode, script, "run")...), script)
		}
		c.requireRows(c.query("SELECT COUNT(*), SUM(k) FROM sbtest1 IGNORE INDEX (k_1)"), "SELECT COUNT(*), SUM(k) FROM sbtest1 FORCE INDEX (k_1) WHERE k > -1000")
	}
	run(append(size, "oltp_read_write", "cleanup")...)
	run("bulk_insert", "prepare")
	run("bulk_insert", "run")
	c.requireRows("200", "SELECT (SELECT COUNT(*) FROM sbtest1) + (SELECT COUNT(*) FROM sbtest2) + (SELECT COUNT(*) FROM sbtest3) + (SELECT COUNT(*) FROM sbtest4)")
}
