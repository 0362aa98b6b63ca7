package migration_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/testenv/mysqlfake"
)

const floatDefaultQuery = `^SELECT CAST\(DEFAULT\(`

// reportLargeTables makes each table look large enough for the load to divide it.
func (k fakeTakeover) reportLargeTables() {
	k.mysql.Handle(`^(SELECT TABLE_NAME, TABLE_TYPE, ENGINE), TABLE_ROWS, DATA_LENGTH(.*)`, func(_ *mysqlfake.State, match []string) string {
		return match[1] + ", 1 << 20, 1 << 27" + match[2]
	})
}

func TestEachKindOfTableIsCopiedAndComparedAsForMySQL(t *testing.T) {
	k := newFakeTakeover(t, shopStatements...)
	k.mysql.Handle(floatDefaultQuery, mysqlfake.Return([]string{"0.10000000149011612"}))
	k.startFollowing()
	k.source.execute(rowChanges...)
	k.requireEqualData()
	k.source.execute(schemaChanges[:6]...)
	k.requireEqualData()
}

func TestTablesWithoutAnOrderedKeyAreReadInSlices(t *testing.T) {
	k := newFakeTakeover(t,
		"CREATE TABLE by_label (size ENUM('s', 'm', 'l'), id INT, PRIMARY KEY (size, id))", "INSERT INTO by_label SELECT 1 + n % 3, n FROM "+numbers+" a",
		"CREATE TABLE by_prefix (id INT, name TEXT, PRIMARY KEY (id, name(4)))", "INSERT INTO by_prefix SELECT n, MD5(n) FROM "+numbers+" a",
		"CREATE TABLE by_partition (id INT) PARTITION BY HASH (id) PARTITIONS 3", "INSERT INTO by_partition SELECT n FROM "+numbers+" a")
	k.reportLargeTables()
	k.startFollowing()
	k.requireEqualData()
	for _, pattern := range []string{"`size` = 2", "PARTITION .`p2`"} {
		require.NotEmpty(t, k.mysql.ListStatements(pattern), pattern)
	}
}

func TestTextThatMySQLPrintsInexactlyIsCopiedExactly(t *testing.T) {
	k := newFakeTakeover(t,
		"CREATE TABLE documents (id INT PRIMARY KEY, body JSON, mood ENUM('?', '😀') DEFAULT '?', ratio FLOAT DEFAULT 1.2345678)",
		"INSERT INTO documents (id, body, mood) VALUES (1, JSON_OBJECT('price', 1.50, 'day', DATE '2020-02-29', 'raw', x'00ff', 'list', JSON_ARRAY(1e0, 2, TIME '10:00')), 2)",
		"INSERT INTO documents (id, body) SELECT 2, JSON_ARRAYAGG(JSON_OBJECT('n', n / 4, 'day', DATE '2020-01-01' + INTERVAL n DAY)) FROM "+numbers+" a",
		"INSERT INTO documents (id, body) VALUES (3, JSON_OBJECT('text', REPEAT('x', 530000), 'items', JSON_ARRAY(1.50, JSON_OBJECT('day', DATE '2020-02-29'))))",
		"CREATE FUNCTION greet() RETURNS TEXT DETERMINISTIC RETURN CONCAT('😀?', _latin1'é', 'it''s\\\\')",
		"CREATE TRIGGER mark BEFORE INSERT ON notes FOR EACH ROW SET NEW.note = CONCAT('😀', NEW.note)",
		"SET NAMES latin1", "CREATE VIEW accents AS SELECT 'caf\xe9' AS word", "CREATE PROCEDURE accent() SELECT 'caf\xe9', _utf8mb4'\xc3\xa9'")
	k.mysql.Handle(floatDefaultQuery, mysqlfake.Return([]string{"1.2345677614212036"}))
	k.startFollowing()
	k.requireEqualData()
	for _, query := range []string{"SELECT greet()", "TABLE accents", "SELECT CONCAT_WS(' ', mood, JSON_TYPE(body->'$.price'), JSON_TYPE(body->'$[899].day')) FROM documents"} {
		require.Equal(t, queryValue(t, k.source.pool, query), queryValue(t, k.cluster.pool, query))
	}
}

func TestIndexedVirtualColumnsAreReadFromTheirIndexes(t *testing.T) {
	k := newFakeTakeover(t,
		"CREATE TABLE keyless (amount INT, note INT, third DECIMAL(12, 6) AS (amount / 3), KEY (third))", "INSERT INTO keyless (amount) VALUES (1), (2), (NULL)",
		"CREATE TABLE prefixed (name VARCHAR(20), seen TIMESTAMP NULL, day DATE AS (DATE(seen)), PRIMARY KEY (name(4)), KEY (day))",
		"INSERT INTO prefixed (name, seen) VALUES ('first', '2020-01-01 23:30:00'), ('second', NULL)",
		"CREATE TABLE partial (id INT PRIMARY KEY, seen TIMESTAMP NULL, name VARCHAR(20), day DATE AS (DATE(seen)), KEY (day, name(2)))",
		"INSERT INTO partial (id, seen, name) VALUES (1, '2020-01-01 23:30:00', 'first'), (2, NULL, NULL)",
		"CREATE TABLE unique_keyless (amount INT, name VARCHAR(20), third DECIMAL(12, 6) AS (amount / 3), UNIQUE (third, name(2)))",
		"INSERT INTO unique_keyless (amount, name) VALUES (1, 'first'), (2, NULL)")
	k.startFollowing()
	k.source.execute("DELETE FROM keyless WHERE amount = 1", "UPDATE partial SET name = 'changed'")
	k.requireEqualData()
	for _, pattern := range []string{"FORCE INDEX .`third`", "FORCE INDEX .`day`"} {
		require.NotEmpty(t, k.mysql.ListStatements(pattern), pattern)
	}
}

func TestPreflightNamesEachProblemOfMySQL(t *testing.T) {
	k := newFakeTakeover(t, "CREATE USER clerk IDENTIFIED BY 'clerk'")
	require.NoError(t, runOperation(k.takeover, admin.CheckMigration, k.newStartRequest()).Err())
	for _, test := range []struct {
		pattern      string
		row          []string
		expectedText string
	}{
		{"^SELECT @@global.binlog_format$", []string{"MIXED"}, "statements in place of rows"},
		{"^SELECT @@global.sync_binlog$", []string{"0"}, "reuse their GTIDs"},
		{"^SHOW BINARY LOG STATUS", []string{"binlog.000001", "4", "", "shop"}, `binlog-ignore-db is "shop"`},
		{"^SHOW REPLICA STATUS|^SELECT @@global.log_(replica|slave)_updates", []string{"0"}, "does not log the changes that it receives"},
		{"@@max_user_connections", []string{"3"}, "the account may open 3"},
		{"FROM mysql.component", []string{"component_audit"}, "component component_audit"},
	} {
		remove := k.mysql.Handle(test.pattern, mysqlfake.Return(test.row))
		require.ErrorContains(t, runOperation(k.takeover, admin.CheckMigration, k.newStartRequest()).Err(), test.expectedText)
		remove()
	}
	for version, expectedText := range map[string]string{"8.0.16": "upgrade it", "5.5.5-10.6.2-MariaDB": "only supported series of MariaDB"} {
		k.setVersion(version)
		requireRejection(k.takeover, admin.StartMigration, k.newStartRequest(), expectedText)
	}
}

func TestLoadFromReplicaReadsNoRowOfTheSource(t *testing.T) {
	k := newFakeTakeover(t)
	request := k.newStartRequest()
	var replica *mysqlfake.Server
	replica, request.LoadFromURL = k.source.startFakeMySQL()
	removeFilter := replica.Handle("replication_applier_filters", mysqlfake.Return([]string{"REPLICATE_IGNORE_DB", "shop"}))
	requireRejection(k.takeover, admin.StartMigration, request, "records transactions without their changes")
	removeFilter()
	runOperation(k.takeover, admin.StartMigration, request)
	k.waitUntilCaughtUp()
	require.Equal(t, "first", queryValue(t, k.cluster.pool, "SELECT note FROM notes"))
	// The comparison that follows the load reads digests from the source at any time.
	listRowQueries := func(server *mysqlfake.Server) []string {
		return slices.DeleteFunc(server.ListStatements(".*`note`.* FROM `shop`.`notes`"), func(query string) bool { return strings.Contains(query, "SHA2(") })
	}
	require.NotEmpty(t, listRowQueries(replica))
	require.Empty(t, listRowQueries(k.mysql))
}

func TestSnapshotOfBusySourceDelaysWritersAsItsPrivilegesAllow(t *testing.T) {
	for lock, hasReloadPrivilege := range map[string]bool{"FLUSH TABLES WITH READ LOCK": true, "LOCK TABLES `shop`.`notes` READ": false} {
		t.Run(lock, func(t *testing.T) {
			k := newFakeTakeover(t)
			k.setVariable("gtid_owned", "3e11fa47-71ca-11e1-9e33-c80aa9429562:7#9001")
			k.mysql.Handle(`^SELECT /\*\+[^*]*\*/ (SLEEP\(\d+\))`, func(_ *mysqlfake.State, match []string) string { return "SELECT " + match[1] })
			k.mysql.Handle("^SHOW FULL PROCESSLIST", func(*mysqlfake.State, []string) string {
				return "SELECT ID, USER, HOST, DB, COMMAND, TIME, 'User sleep', INFO FROM information_schema.PROCESSLIST"
			})
			if !hasReloadPrivilege {
				k.mysql.Handle("^FLUSH ", mysqlfake.Fail(sqlerror.SpecificAccessDenied))
			}
			k.startFollowing()
			k.requireEqualData()
			steps := slices.Compact(k.mysql.ListStatements("^" + lock + "|CONSISTENT SNAPSHOT|^UNLOCK TABLES"))
			require.Contains(t, strings.Join(steps, "; "), lock+"; CONSISTENT SNAPSHOT; UNLOCK TABLES")
		})
	}
}
