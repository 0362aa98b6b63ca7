//go:build mysql

package migration_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestStreamedViewKeepsTheColumnsOfItsCreation(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE people (id INT PRIMARY KEY)", "INSERT INTO people VALUES (1)")
	k.follow()
	k.execute("CREATE VIEW public_people AS SELECT * FROM people", "ALTER TABLE people ADD salary INT DEFAULT 5")
	k.requireCaughtUp()
	require.Equal(t, "1", queryValue(t, k.connect(k.Leader()), "SELECT * FROM public_people"))
}

func TestCutoverCarriesSettingsThatChangeResults(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.execute("SET GLOBAL lc_time_names = 'de_DE', GLOBAL init_connect = 'SET @key = 123456'")
	output := k.requireRejection("error: lc_time_names", "migrate", "check", "--source", k.sourceEndpoint.FormatURL())
	require.Contains(t, output, "error: init_connect")
	require.NotContains(t, output, "123456")
	k.execute("SET GLOBAL lc_time_names = DEFAULT, GLOBAL init_connect = DEFAULT")
	k.follow()
	k.execute("SET GLOBAL group_concat_max_len = 5000, GLOBAL div_precision_increment = 6, GLOBAL default_week_format = 3, " +
		"GLOBAL auto_increment_increment = 10, GLOBAL auto_increment_offset = 7, GLOBAL explicit_defaults_for_timestamp = OFF")
	k.RunCLI("migrate", "cutover")
	cluster := k.connect(k.Leader())
	require.Zero(t, tryWrite(t, cluster))
	require.Equal(t, "3000 0.333333 53 7 0", queryValue(t, cluster, "SELECT CONCAT_WS(' ', LENGTH(GROUP_CONCAT(REPEAT('x', 3000))), 1/3, "+
		"WEEK('2021-01-01'), MAX(id), @@explicit_defaults_for_timestamp) FROM entries"))
}

func TestGrantStaysLiteralUnderPartialRevokes(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("SET GLOBAL partial_revokes = ON", "CREATE DATABASE a_b", "CREATE DATABASE axb", "CREATE TABLE a_b.t (id INT)",
		"CREATE TABLE axb.t (id INT)", "CREATE USER reader IDENTIFIED BY 'reader password'", "GRANT SELECT ON a_b.* TO reader")
	k.follow()
	k.RunCLI("migrate", "cutover")
	endpoint := k.Leader().Endpoint
	endpoint.User, endpoint.Password = "reader", "reader password"
	reader := clustertest.Connect(t, endpoint, "a_b")
	require.Equal(t, "0", queryValue(t, reader, "SELECT COUNT(*) FROM t"))
	_, err := reader.ExecContext(t.Context(), "SELECT COUNT(*) FROM axb.t")
	require.EqualValues(t, 1142, sqlclient.GetErrorNumber(err))
}

func TestPreflightNamesDefinitionsThatCannotRun(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE shapes (id INT PRIMARY KEY, area DOUBLE AS (ST_AREA(outline)), outline POLYGON)",
		"CREATE TABLE notes (id INT PRIMARY KEY, body TEXT, size INT AS (LENGTH(body)), FULLTEXT (body))",
		"CREATE TRIGGER locate BEFORE INSERT ON notes FOR EACH ROW SET NEW.body = ST_ASGEOJSON(POINT(1, 2))",
		"CREATE TRIGGER mirror AFTER DELETE ON notes FOR EACH ROW DELETE IGNORE FROM shapes WHERE id <=> ABS(OLD.id)",
		"CREATE PROCEDURE remind(day DATETIME(3)) INSERT INTO notes (id, body) VALUES (1, DATE_ADD(day, INTERVAL 1 DAY))",
		"CREATE VIEW matches AS SELECT id FROM notes WHERE MATCH (body) AGAINST ('word' WITH QUERY EXPANSION)",
		"CREATE VIEW sizes AS SELECT size FROM notes",
		"CREATE PROCEDURE plot() SELECT ST_ASGEOJSON(POINT(1, 2))",
		"CREATE PROCEDURE stage() CREATE TEMPORARY TABLE staged (id INT)")
	output := k.requireRejection("--exclude trigger:shop.locate", "migrate", "check", "--source", k.sourceEndpoint.FormatURL())
	for _, name := range []string{"TABLE `shop`.`shapes`", "TRIGGER `shop`.`locate`", "VIEW `shop`.`matches`", "PROCEDURE `shop`.`plot`"} {
		require.Contains(t, output, "error: "+name+": it is copied, but the cluster refuses")
	}
	for _, name := range []string{"notes", "mirror", "remind", "sizes", "stage"} {
		require.NotContains(t, output, "`"+name+"`: it is copied")
	}
}
