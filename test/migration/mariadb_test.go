//go:build mysql

package migration_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/testenv/randomdb"
)

var mariaDBCutover = []string{"migrate", "cutover", "--no-reverse-stream", "--source-restarts-read-only"}

// mariaDBTables have MariaDB's defaults and its own forms of definitions.
var mariaDBTables = []string{
	"ALTER DATABASE shop CHARACTER SET latin1 COMMENT 'a comment'",
	`CREATE TABLE kinds (id BIGINT UNSIGNED PRIMARY KEY AUTO_INCREMENT, number INT DEFAULT -5, single FLOAT DEFAULT 1.1234567, wide DOUBLE DEFAULT 0.1,
		price DECIMAL(5, 2) DEFAULT 1.5, note TEXT DEFAULT 'it''s \\ x', bytes BLOB, document JSON, settings JSON NOT NULL DEFAULT '{}',
		changed TIMESTAMP(3) DEFAULT NOW(3) ON UPDATE NOW(3), created DATETIME DEFAULT NOW(), duration TIME(2), born YEAR, state ENUM('a', 'é') DEFAULT 'é',
		flags SET('x', 'y'), bits BIT(3) DEFAULT b'101', raw VARBINARY(4) DEFAULT x'ff00', padded BINARY(3), token VARCHAR(40) DEFAULT UUID(),
		doubled INT AS (number * 2) PERSISTENT, place POINT, hidden INT INVISIBLE, symbol CHAR(3) CHARACTER SET utf8mb4 DEFAULT '😀',
		quoted VARCHAR(9) DEFAULT 'a\\''b', following INT DEFAULT (number + 1), positive INT CHECK (positive > 0),
		KEY descending (number DESC), KEY (price) IGNORED, CONSTRAINT bounded CHECK (number < 100)) COMMENT 'PAGE_CHECKSUM=1' PAGE_COMPRESSED = 1`,
	"CREATE TABLE children (id INT, kind_id BIGINT UNSIGNED, name VARCHAR(20) CHARACTER SET utf8mb4, FOREIGN KEY (kind_id) REFERENCES kinds (id) ON DELETE CASCADE)",
	"CREATE TABLE parts (id INT PRIMARY KEY) PARTITION BY RANGE (id) (PARTITION low VALUES LESS THAN (5), PARTITION high VALUES LESS THAN MAXVALUE)",
	"CREATE TABLE small (id INT PRIMARY KEY, word VARCHAR(9)) ENGINE = MyISAM",
	"CREATE VIEW summary AS SELECT id, number + 1 AS next_number FROM kinds WHERE number IN (-5, 1)",
	"CREATE FUNCTION twice(value INT) RETURNS INT DETERMINISTIC RETURN 2 * value",
	"CREATE TRIGGER naming BEFORE INSERT ON children FOR EACH ROW SET NEW.name = CONCAT(NEW.name, twice(1))",
}

func (k *takeover) insertMariaDBRows(number int) {
	k.execute(`INSERT INTO kinds (bytes, document, duration, born, flags, padded, place, positive) VALUES (x'00ff', '{"b": 1.0,  "a": "é"}', '-1:2:3.45', 2001, 'x,y', 'a', POINT(1, 2), 1)`,
		fmt.Sprintf("INSERT INTO children VALUES (%d, LAST_INSERT_ID(), '😀')", number), "INSERT INTO kinds () VALUES ()",
		fmt.Sprintf("INSERT INTO parts VALUES (%d)", number), fmt.Sprintf("INSERT INTO small VALUES (%d, 'é')", number))
}

func TestMariaDBDefinitionsRowsAndAccountsAreTakenOver(t *testing.T) {
	k := newMySQLTakeover(t, 1, mysqltest.MariaDB)
	k.execute(mariaDBTables...)
	// With skip_name_resolve, FLUSH PRIVILEGES leaves this account in mysql.global_priv without loading it.
	k.execute("CREATE USER unloaded@'application.invalid'", "FLUSH PRIVILEGES")
	k.execute("CREATE ROLE reader", "GRANT SELECT ON shop.* TO reader", "CREATE USER application IDENTIFIED BY 'first' WITH MAX_USER_CONNECTIONS 9",
		"GRANT reader TO application", "SET DEFAULT ROLE reader FOR application", "GRANT INSERT, UPDATE (number) ON shop.kinds TO application",
		"GRANT BINLOG MONITOR, DELETE HISTORY ON *.* TO application")
	k.insertMariaDBRows(1)
	report := k.RunCLI("migrate", "check", "--source", k.sourceEndpoint.FormatURL())
	require.Contains(t, report, "A rollback will be possible")
	require.Contains(t, report, "RETURNING")
	k.follow()
	k.requireCaughtUp()

	k.insertMariaDBRows(7)
	k.execute("UPDATE kinds SET number = 1, document = JSON_SET(document, '$.c', 2)", "DELETE FROM kinds WHERE id = 1", "SET PASSWORD FOR application = PASSWORD('second')",
		"XA START 'x'", "INSERT INTO parts VALUES (2)", "XA END 'x'", "XA PREPARE 'x'", "XA COMMIT 'x'",
		"BEGIN", "INSERT INTO parts VALUES (3)", "SAVEPOINT s", "INSERT INTO parts VALUES (4)", "INSERT INTO small VALUES (2, '')", "ROLLBACK TO s", "COMMIT",
		"BEGIN", "INSERT INTO parts VALUES (9)", "CREATE TEMPORARY TABLE scratch (id INT)", "INSERT INTO small VALUES (3, '')", "ROLLBACK",
		"SET check_constraint_checks = OFF", "INSERT INTO kinds (positive) VALUES (-1)", "CREATE INDEX by_name ON children (name DESC)")
	k.requireCaughtUp()
	k.requireNoRecopy()
	k.RunCLI("migrate", "verify")

	k.requireRejection("add read_only=ON", "migrate", "cutover", "--no-reverse-stream")
	k.RunCLI(mariaDBCutover...)
	application := clustertest.Connect(t, sqlclient.Endpoint{Address: k.Leader().Address, User: "application", Password: "second"}, database)
	clustertest.Execute(t, application, "INSERT INTO kinds (duration) VALUES ('1:2:3.459')")
	require.Equal(t, `6 -5 1.1234567165374756 it's \ x {} é FF00 36 -10 😀 a\'b -4 01:02:03.45`, queryValue(t, application,
		"SELECT CONCAT_WS(' ', id, number, single + 0e0, note, settings, state, HEX(raw), LENGTH(token), doubled, symbol, quoted, following, duration) FROM kinds ORDER BY id DESC LIMIT 1"))
	for _, statement := range []string{"INSERT INTO kinds (document) VALUES ('{')", "INSERT INTO kinds (positive) VALUES (0)", "DELETE FROM kinds"} {
		_, err := application.Exec(statement)
		require.Error(t, err, statement)
	}
}

func TestMariaDBStatementsInTheStream(t *testing.T) {
	k := newMySQLTakeover(t, 1, mysqltest.MariaDB, "--binlog-row-metadata=FULL")
	k.execute(mariaDBTables...)
	k.insertMariaDBRows(1)
	k.follow()
	for index, statements := range [][]string{
		{"ALTER TABLE parts ADD COLUMN IF NOT EXISTS note TEXT DEFAULT 'x', ADD INDEX IF NOT EXISTS by_note (note(3))", "DROP INDEX IF EXISTS by_note ON parts",
			"ALTER TABLE parts ADD other JSON /*M!100000 , ADD own INT DEFAULT 7 */ /*!50701 , ADD foreign_only INT */", "ALTER TABLE parts DROP note, DROP other, DROP own"},
		{"CREATE OR REPLACE TABLE copied (id INT PRIMARY KEY, document JSON)", "INSERT INTO copied VALUES (1, '[1,  2]')", "CREATE OR REPLACE TABLE selected SELECT id, note FROM kinds",
			"RENAME TABLE IF EXISTS copied WAIT 1 TO renamed", "TRUNCATE selected NOWAIT", "SET STATEMENT lock_wait_timeout = 5 FOR ALTER TABLE renamed ADD KEY (document(4))"},
		{"CREATE OR REPLACE TRIGGER naming BEFORE INSERT ON children FOR EACH ROW SET NEW.name = 'replaced'", "CREATE OR REPLACE FUNCTION twice(value INT) RETURNS INT DETERMINISTIC RETURN value + value",
			"CREATE OR REPLACE VIEW summary AS SELECT id FROM renamed", "CREATE EVENT idle ON SCHEDULE AT '2037-01-01' DO DO 1", "CREATE DATABASE other CHARACTER SET utf8mb4 COMMENT = 'x'"},
		{"SET binlog_alter_two_phase = ON", "ALTER TABLE renamed ADD late INT DEFAULT 3", "ALTER TABLE renamed ADD KEY (late)", "OPTIMIZE TABLE renamed", "ANALYZE TABLE renamed PERSISTENT FOR ALL"},
		{"SET binlog_row_image = MINIMAL", "UPDATE renamed SET late = 9", "DELETE FROM parts"},
		{"CREATE TABLE replaced (id INT PRIMARY KEY, value INT DEFAULT 7)", "INSERT INTO replaced VALUES (1, 0)"},
		{"SET binlog_row_image = MINIMAL", "REPLACE INTO replaced (id) VALUES (1)"},
		{"SET binlog_format = STATEMENT", "UPDATE renamed SET late = late + 1", "CREATE TABLE unlogged SELECT * FROM renamed"},
	} {
		k.execute(statements...)
		k.insertMariaDBRows(10 + index)
		k.requireRecopied()
	}
	k.RunCLI("migrate", "verify")
	cluster := k.connect(k.Leader())
	require.Equal(t, "utf8mb4_general_ci", queryValue(t, cluster, "SELECT DEFAULT_COLLATION_NAME FROM information_schema.SCHEMATA WHERE SCHEMA_NAME = 'other'"))
	require.Contains(t, queryValue(t, cluster, "SELECT ACTION_STATEMENT FROM information_schema.TRIGGERS"), "replaced")
	k.RunCLI(mariaDBCutover...)
}

// unsupportedMariaDBTables has the statement that creates each.
var unsupportedMariaDBTables = map[string]string{
	"numbers":    "CREATE SEQUENCE numbers",
	"versioned":  "CREATE TABLE versioned (id INT PRIMARY KEY) WITH SYSTEM VERSIONING",
	"aria":       "CREATE TABLE aria (id INT PRIMARY KEY) ENGINE = Aria",
	"collated":   "CREATE TABLE collated (word VARCHAR(9) COLLATE utf8mb4_uca1400_ai_ci)",
	"unpadded":   "CREATE TABLE unpadded (word VARCHAR(9) COLLATE utf8mb4_nopad_bin)",
	"addresses":  "CREATE TABLE addresses (id UUID, address INET6)",
	"compressed": "CREATE TABLE compressed (note TEXT COMPRESSED)",
	"hashed":     "CREATE TABLE hashed (note VARCHAR(9), UNIQUE (note) USING HASH)",
	"computed":   "CREATE TABLE computed (id INT, next_id INT AS (id + 1) VIRTUAL)",
	"masked":     "CREATE TABLE masked (note TEXT CHARACTER SET utf8mb4 DEFAULT '😀')",
}

func TestMariaDBTablesThatTheClusterCannotHoldAreRefusedOrBlocked(t *testing.T) {
	k := newMySQLTakeover(t, 1, mysqltest.MariaDB)
	k.createLedger()
	var names []string
	for name, statement := range unsupportedMariaDBTables {
		k.execute(statement)
		names = append(names, name)
	}
	k.execute("CREATE USER reader IDENTIFIED BY 'secret'", "GRANT SELECT, REPLICATION SLAVE, BINLOG MONITOR, SLAVE MONITOR ON *.* TO reader")
	k.requireRejection("error: BINLOG ADMIN", "migrate", "check", "--source", sqlclient.Endpoint{Address: k.sourceEndpoint.Address, User: "reader", Password: "secret"}.FormatURL())
	k.execute("SET GLOBAL gtid_strict_mode = OFF, log_bin_compress = ON", "GRANT SELECT ON shop.* TO PUBLIC")
	report := k.requireRejection("error: gtid_strict_mode", "migrate", "check", "--source", k.sourceEndpoint.FormatURL())
	require.Contains(t, report, "error: log_bin_compress")
	require.Regexp(t, "error: account .PUBLIC", report)
	for _, name := range names {
		require.Contains(t, report, "error: TABLE `shop`.`"+name+"`")
	}
	k.execute("SET GLOBAL gtid_strict_mode = ON, log_bin_compress = OFF", "REVOKE SELECT ON shop.* FROM PUBLIC", "DROP TABLE "+strings.Join(names, ", "))
	k.follow()

	for name, statement := range unsupportedMariaDBTables {
		if k.execute(statement); name == "numbers" {
			k.execute("DO NEXTVAL(numbers)", "ALTER SEQUENCE numbers RESTART 5")
		} else if name != "versioned" && name != "aria" {
			k.execute("INSERT INTO " + name + " () VALUES ()")
		} else {
			k.execute("INSERT INTO " + name + " VALUES (1)")
		}
	}
	k.writeEntries(k.source, 5)
	status := k.waitForStatus(func(status migration.Status) bool {
		return status.AppliedGTIDSet == readExecutedSet(t, k.source).String() && countBlockedTables(status) == len(names)
	})
	require.Len(t, status.InvalidTables, len(names))
	k.requireRejection("shop", mariaDBCutover...)
	k.execute("DROP SEQUENCE numbers", "DROP TABLE IF EXISTS "+strings.Join(names, ", "))
	k.requireRecopied()
}

func countBlockedTables(status migration.Status) (count int) {
	for _, table := range status.InvalidTables {
		if table.State == "blocked" {
			count++
		}
	}
	return count
}

func TestMariaDBDomainsGapsAndServersAreFollowedExactly(t *testing.T) {
	k := newMySQLTakeover(t, 1, mysqltest.MariaDB)
	k.execute("CREATE TABLE counter (id INT PRIMARY KEY, value INT)", "INSERT INTO counter VALUES (1, 0)", "SET gtid_seq_no = 100", "UPDATE counter SET value = value + 1")
	k.follow()
	increment := func(settings ...string) {
		for _, setting := range settings {
			k.execute("SET "+setting, "UPDATE counter SET value = value + 1")
		}
	}
	increment("gtid_domain_id = 7, gtid_seq_no = 150", "gtid_seq_no = 1000")
	k.requireCaughtUp()
	// The stream resumes at a number that either server may have committed.
	for _, settings := range [][]string{{"server_id = 2", "gtid_domain_id = 0", "server_id = 2"}, {"gtid_domain_id = 7", "gtid_seq_no = 2000", "server_id = 2", "gtid_domain_id = 0"}} {
		k.RunCLI("migrate", "pause")
		increment(settings...)
		k.execute("FLUSH BINARY LOGS")
		k.RunCLI("migrate", "resume")
		k.requireCaughtUp()
	}
	k.requireNoRecopy()
	k.RunCLI("migrate", "verify")

	k.execute("SET GLOBAL gtid_strict_mode = OFF")
	increment("gtid_seq_no = 5")
	k.waitForStatus(func(status migration.Status) bool { return status.Failure != "" })
}

func TestMariaDBPurgeAndResetStopTheStream(t *testing.T) {
	t.Parallel()
	for expectedText, loseBinlog := range map[string]func(*takeover){
		"purged": func(k *takeover) {
			k.writeEntries(k.source, 1)
			k.execute("FLUSH BINARY LOGS")
			clustertest.WaitUntil(k.t, func() error { // A file stays until the server has checkpointed its transactions.
				k.execute("FLUSH ENGINE LOGS", "PURGE BINARY LOGS TO 'binlog.000002'")
				if queryValue(k.t, k.source, "SELECT BINLOG_GTID_POS('binlog.000001', 4) IS NULL") != "1" {
					return fmt.Errorf("binlog.000001 exists")
				}
				return nil
			})
		},
		"diverged": func(k *takeover) {
			k.execute("RESET MASTER")
			k.writeEntries(k.source, 40)
		},
	} {
		t.Run(expectedText, func(t *testing.T) {
			k := newMySQLTakeover(t, 1, mysqltest.MariaDB)
			k.createLedger()
			k.follow()
			k.writeEntries(k.source, 3)
			k.requireCaughtUp()
			k.RunCLI("migrate", "pause")
			loseBinlog(k)
			if output, err := k.TryCLI("migrate", "resume"); err != nil {
				require.Contains(t, output, expectedText)
			} else {
				k.waitForFailure(expectedText)
			}
		})
	}
}

func TestMariaDBFenceRefusesPrivilegedAccountsAndAnAbortLiftsIt(t *testing.T) {
	t.Parallel()
	server := mysqltest.Start(t, mysqltest.MariaDB)
	k := newTakeover(t, server.Endpoint, 3)
	k.createLedger()
	k.execute("CREATE USER administrator IDENTIFIED BY 'secret'", "GRANT ALL ON *.* TO administrator", "CREATE ROLE exempt", "GRANT READ_ONLY ADMIN ON *.* TO exempt",
		"CREATE USER member IDENTIFIED BY 'secret'", "GRANT ALL ON shop.* TO member", "GRANT exempt TO member", "SET DEFAULT ROLE exempt FOR member")
	connectAs := func(user string) sqlclient.Endpoint {
		return sqlclient.Endpoint{Address: server.Address, User: user, Password: "secret"}
	}
	requireFenced := func() {
		t.Helper()
		for _, user := range []string{"administrator", "member"} {
			_, err := clustertest.Connect(t, connectAs(user), database).Exec("CREATE TABLE intruder (id INT)")
			require.ErrorContains(t, err, "1290", user)
		}
	}
	// The traffic uses the migration's own account only to create its tables.
	own := k.sourceEndpoint
	k.sourceEndpoint = connectAs("administrator")
	clients := k.startTraffic()
	k.sourceEndpoint = own
	k.follow()

	k.armFailpoint("cutover-after-fence", "wait")
	wait := k.startCLI(mariaDBCutover...)
	k.waitForFailpoint("cutover-after-fence")
	requireFenced()
	waitForAbort := k.startCLI("migrate", "abort")
	k.waitForStatus(func(status migration.Status) bool { return status.Phase != migration.PhaseCuttingOver })
	k.disarmFailpoint("cutover-after-fence.waiting")
	_, err := wait()
	require.Error(t, err)
	_, err = waitForAbort()
	require.NoError(t, err)
	clients.waitForCommits(t)
	require.Equal(t, "4", queryValue(t, k.source, "SELECT COUNT(*) FROM mysql.global_priv WHERE JSON_VALUE(Priv, '$.access') & 1 << 33"))

	k.armFailpoint("cutover-before-enable", "crash")
	require.Contains(t, k.RunCLI(mariaDBCutover...), "GRANT READ_ONLY ADMIN")
	k.StartNodes()
	clients.requireExactlyOnce(t, k.Endpoints()...)
	requireFenced()
	require.EqualValues(t, 1290, tryWrite(t, k.source))
	require.Contains(t, queryValue(t, k.connect(k.Leader()), "SELECT GROUP_CONCAT(PRIVILEGE_TYPE) FROM information_schema.USER_PRIVILEGES WHERE GRANTEE LIKE '_administrator%'"), "CREATE ROLE")

	require.NotContains(t, k.RunCLI("migrate", "finish"), "warning")
	server.AddOptions("--read-only")
	require.NoError(t, server.Restart(t.Context()))
	_, err = clustertest.Connect(t, connectAs("administrator"), database).Exec("CREATE TABLE intruder (id INT)")
	require.ErrorContains(t, err, "1290")
	require.ErrorContains(t, connectAs("member").Open(database).Ping(), "locked")
	require.EqualValues(t, 1290, tryWrite(t, clustertest.Connect(t, own, database)))
}

func TestMariaDBDifferentialMigration(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { runDifferentialMigration(t, seed, []string{mysqltest.MariaDB}, nil) })
	}
}

// DDL has tables copied again, which would also repair a fault of the stream. Without it, the stream alone must produce the source's rows.
func TestMariaDBSerialTrafficNeedsNoRecopy(t *testing.T) {
	k := newMySQLTakeover(t, 1, mysqltest.MariaDB, "--innodb-flush-log-at-trx-commit=0")
	generator, err := randomdb.Create(t.Context(), clustertest.Connect(t, k.sourceEndpoint, database),
		randomdb.Options{Seed: *firstSeed, TableCount: 12, KeyCount: 600, SchemaChangeInterval: math.MaxInt32})
	require.NoError(t, err)
	remainingCount := 3000
	result := make(chan error, 1)
	go func() {
		result <- generator.Run(t.Context(), 1, func() bool { remainingCount--; return remainingCount >= 0 })
	}()
	k.follow()
	require.NoError(t, <-result)
	k.requireRecopied()
	require.Zero(t, k.Status().Migration.RecopyCount)
	k.RunCLI("migrate", "verify")
}

// An application may share the migration's account. The triggers do not exist yet at this failpoint, and would not stop DDL.
func TestMariaDBFenceRefusesTheSourceAccountAndItsProcedures(t *testing.T) {
	k := newMySQLTakeover(t, 1, mysqltest.MariaDB)
	k.createLedger()
	k.execute("CREATE PROCEDURE reset_totals() DELETE FROM totals")
	k.follow()
	k.armFailpoint("cutover-after-enable", failpoint.WaitAction)
	wait := k.startCLI(mariaDBCutover...)
	k.waitForFailpoint("cutover-after-enable")
	shared := clustertest.Connect(t, k.sourceEndpoint, database)
	for _, statement := range []string{"DELETE FROM totals", "CALL reset_totals()", "DROP TABLE entries"} {
		require.ErrorContains(t, sqlclient.Execute(t.Context(), shared, statement), "read-only option", statement)
	}
	k.disarmFailpoint("cutover-after-enable" + failpoint.WaitingSuffix)
	output, err := wait()
	require.NoError(t, err)
	require.Equal(t, "0", queryValue(t, k.connect(k.Leader()), "SELECT COUNT(*) FROM mysql.user WHERE User = 'transload_fence'"))

	// The printed statements let an operator lift the fence.
	_, statements, _ := strings.Cut(output, "run this with the migration's account: ")
	statements, _, _ = strings.Cut(statements, "\n")
	k.execute(strings.Split(statements, "; ")...)
	clustertest.Execute(t, clustertest.Connect(t, k.sourceEndpoint, database), "CREATE TABLE repaired (id INT)")
}
