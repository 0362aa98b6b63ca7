//go:build mysql

package load_test

import (
	"database/sql"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/types/rowcodec"
)

// settingCases have a virtual column v whose value depends on the writer's session. Each sessions element inserts every second row.
var settingCases = []struct {
	name, columns, input string
	sessions             [2]string
}{
	{"zone", "input TIMESTAMP(3) NULL, v DATE AS (DATE(input))", "FROM_UNIXTIME(86400 * 3 * n + 3600 * (n % 24) + 0.5)", [2]string{"time_zone = '+09:00'", "time_zone = '-03:30'"}},
	{"instant", "input DATETIME, v TIMESTAMP AS (input) NULL", "'2020-01-01' + INTERVAL 2 * n DAY", [2]string{"time_zone = '+05:45'", "time_zone = '+00:00'"}},
	{"text", "input CHAR(10), v DATE AS (DATE(input))", "CONCAT(2000 + n, '-02-', 28 + n % 3)", [2]string{"sql_mode = ALLOW_INVALID_DATES", "sql_mode = ''"}},
	{"stored", "input DATETIME, v DATE AS (DATE(input))", "CONCAT(LPAD(3 * n - 3, 4, 0), '-00-00')", [2]string{"sql_mode = ''", "sql_mode = ''"}},
	{"week", "input DATE, v INT AS (YEAR(input) * 100 + EXTRACT(WEEK FROM input))", "MAKEDATE(2000 + n, 1)", [2]string{"default_week_format = 3", "default_week_format = 0"}},
	{"quotient", "input INT, v DECIMAL(30,20) AS (input / 7)", "n", [2]string{"div_precision_increment = 12", "div_precision_increment = 4"}},
	{"fraction", "input DATETIME(3), v DATETIME AS (input)", "'2020-01-01 00:00:00.7' + INTERVAL n DAY", [2]string{"sql_mode = TIME_TRUNCATE_FRACTIONAL", "sql_mode = ''"}},
}

const defaultSettings = "SET time_zone = DEFAULT, sql_mode = DEFAULT, default_week_format = DEFAULT, div_precision_increment = DEFAULT"

func TestClusterHasTheIndexedValuesOfEachWriter(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mysqltest.Start(t))
	var tableNames []string
	for _, c := range settingCases {
		for index, keys := range []string{"PRIMARY KEY (id), UNIQUE v (v)", "PRIMARY KEY (id), KEY v (kind, v DESC)", "UNIQUE v (v)"} {
			name := fmt.Sprint(c.name, index)
			f.execute(fmt.Sprintf("CREATE TABLE %s (id INT, kind ENUM('a', 'b') NOT NULL, counter INT, %s, %s)", name, c.columns, keys))
			for parity, settings := range c.sessions {
				f.execute("SET "+settings, fmt.Sprintf("INSERT INTO %s (id, input) WITH RECURSIVE s (n) AS (SELECT 1 + %d UNION ALL SELECT n + 2 FROM s WHERE n < 300) "+
					"SELECT n, %s FROM s", name, parity, c.input), defaultSettings)
			}
			tableNames = append(tableNames, name)
		}
	}
	f.execute("CREATE TABLE keyless (input CHAR(10), v DATE AS (DATE(input)), KEY v (v))",
		"CREATE TABLE odd_zone (id INT PRIMARY KEY, input TIMESTAMP NULL, v DATETIME AS (input), KEY v (v) INVISIBLE)",
		"SET sql_mode = ALLOW_INVALID_DATES, time_zone = '+01:07'", "INSERT INTO keyless (input) VALUES ('2020-02-30'), ('0000-00-00'), ('2020-01-01'), (NULL)",
		"INSERT INTO odd_zone (id, input) VALUES (1, '2020-01-01'), (2, NULL)", defaultSettings)
	f.load(load.Options{})
	f.execute("ALTER TABLE odd_zone ALTER INDEX v VISIBLE")
	requireIndexedValues := func() {
		f.requireEqual()
		for _, name := range append(tableNames, "keyless", "odd_zone") {
			assert.Equal(t, fmt.Sprint(f.listSourceValues(name)), fmt.Sprint(f.listClusterValues(name)), name)
		}
	}
	requireIndexedValues()

	f.execute("SET time_zone = '-11:00'", "UPDATE zone0 SET counter = 1", "UPDATE zone2 SET counter = 1", "SET sql_mode = ''", "UPDATE text0 SET counter = 1", defaultSettings)
	requireIndexedValues()

	// InnoDB hides the entries of these rows from a snapshot that computes other values.
	report, err := f.tryVerify(verify.Options{}, func() {
		f.execute("SET time_zone = '+09:00', sql_mode = ALLOW_INVALID_DATES", "DELETE FROM zone0 WHERE id % 2", "DELETE FROM text1 WHERE id % 2", defaultSettings)
	})
	require.NoError(t, err)
	require.Empty(t, report.ListDifferences())

	f.execute("SET sql_log_bin = 0, sql_mode = ''", "DELETE FROM text0 WHERE id = 2", "SET sql_mode = ALLOW_INVALID_DATES",
		"INSERT INTO text0 (id, counter, input) VALUES (2, 1, '2002-02-30')", defaultSettings+", sql_log_bin = 1")
	require.Equal(t, []string{"`" + f.database + "`.`text0`: row (id=2) differs in v"}, f.verify().ListDifferences())
}

func testIndexLookupsTryAllZonesOnlyForASample(f *fixture) {
	const rowCount, rowsPerQuery = 20_000, 10
	f.execute("CREATE TABLE t (id INT PRIMARY KEY, input TIMESTAMP NULL, v DATETIME AS (input), UNIQUE v (v))")
	f.insertSeries("t (id, input)", "n, FROM_UNIXTIME(n)", rowCount)
	readSelectCount := func() (selectCount int) {
		require.NoError(f.t, f.pool.QueryRow("SHOW GLOBAL STATUS LIKE 'Com_select'").Scan(new(string), &selectCount))
		return selectCount
	}
	initialCount := readSelectCount()
	f.load(load.Options{ConnectionCount: 1})
	require.Less(f.t, readSelectCount()-initialCount, rowCount/rowsPerQuery)
	require.Equal(f.t, f.listSourceValues("t"), f.listClusterValues("t"))
}

// listSourceValues returns the sorted values in the index v of a table. NULL is empty.
func (f *fixture) listSourceValues(tableName string) (values []string) {
	rows, err := f.pool.QueryContext(f.ctx, "SELECT v FROM "+tableName+" FORCE INDEX (v)")
	require.NoError(f.t, err)
	defer rows.Close()
	for rows.Next() {
		var value sql.NullString
		require.NoError(f.t, rows.Scan(&value))
		values = append(values, value.String)
	}
	require.NoError(f.t, rows.Err())
	require.NotEmpty(f.t, values)
	slices.Sort(values)
	return values
}

// listClusterValues returns the sorted cells of the column v of a table. NULL is empty.
func (f *fixture) listClusterValues(tableName string) (values []string) {
	view := f.node.Machine.View()
	defer view.Close()
	table := view.Catalog.Table(f.database, tableName)
	columnIndex := len(table.Columns) - 1
	iterator, err := view.NewIterator(rowcodec.IndexBounds(table.Primary.ID))
	require.NoError(f.t, err)
	for iterator.Next() {
		row, err := rowcodec.DecodeRow(nil, table, iterator.Value())
		require.NoError(f.t, err)
		var text []byte
		if row[columnIndex] != nil {
			text, err = rowcodec.AppendText(nil, &table.Columns[columnIndex].Type, row[columnIndex])
			require.NoError(f.t, err)
		}
		values = append(values, string(text))
	}
	require.NoError(f.t, iterator.Close())
	slices.Sort(values)
	return values
}

func TestSourceWritesAreUnchangedByTheTablesThatTheMigrationOpened(t *testing.T) {
	t.Parallel()
	server := mysqltest.Start(t, "--table-open-cache-instances=1")
	for _, sqlMode := range []string{"DEFAULT", "''", "'NO_BACKSLASH_ESCAPES,NO_UNSIGNED_SUBTRACTION,ANSI'"} {
		f := newFixture(t, server)
		f.execute("SET sql_mode = ALLOW_INVALID_DATES", `CREATE TABLE t (at DATE, input CHAR(10), day DATE AS (STR_TO_DATE(input, '%Y-%m-%d')) STORED, `+
			`path VARCHAR(20) AS (CONCAT(input, '\\')) STORED, PRIMARY KEY (at, input))`, "CREATE TABLE locked LIKE t", "ALTER TABLE locked ENGINE = MyISAM",
			"CREATE TABLE checked (id INT PRIMARY KEY, at DATE NOT NULL DEFAULT '0000-00-00', parent INT, FOREIGN KEY (parent) REFERENCES checked (id))")
		f.insertSeries("t (at, input)", `'2021-01-01' + INTERVAL n DIV 2 DAY, CONCAT('\\''\n', n)`, 2000)
		f.execute("SET GLOBAL sql_mode = "+sqlMode, "FLUSH LOCAL TABLES")
		expected := f.insertThroughCachedTables()
		f.execute("FLUSH LOCAL TABLES")
		f.load(load.Options{RangeQueryBytes: 4096})
		f.execute("SET sql_mode = ''", `CREATE VIEW undated AS SELECT input, '\\' AS backslash FROM t WHERE at = '0000-00-00'`)
		require.Equal(t, expected, f.insertThroughCachedTables(), "after the load in sql_mode %s", sqlMode)
		f.execute("FLUSH LOCAL TABLES")
		report := f.verify()
		require.Empty(t, report.ListDifferences())
		require.Empty(t, report.InconclusiveObjects)
		require.Equal(t, expected, f.insertThroughCachedTables(), "after the verification in sql_mode %s", sqlMode)
	}
}

// insertThroughCachedTables returns the distinct results of one INSERT in the global mode. HANDLER OPEN occupies a cached table, so that the next INSERT gets another.
func (f *fixture) insertThroughCachedTables() map[string]bool {
	const cachedTableCount = 8
	pool, results := f.server.Connect(f.t, f.database), map[string]bool{}
	defer pool.Close()
	for range cachedTableCount {
		session, err := pool.Conn(f.ctx)
		require.NoError(f.t, err)
		defer session.Close()
		for _, table := range []string{"t", "locked"} {
			execute := func(statement string) {
				_, err := session.ExecContext(f.ctx, statement)
				require.NoError(f.t, err)
			}
			execute("SET sql_mode = DEFAULT, sql_log_bin = 0")
			execute("INSERT IGNORE INTO " + table + " (at, input) VALUES ('2020-01-01', '2020-02-30'), ('2020-01-01', '0000-00-00')")
			var result string
			require.NoError(f.t, session.QueryRowContext(f.ctx, "SELECT GROUP_CONCAT(QUOTE(day), path ORDER BY input) FROM "+table+" WHERE at = '2020-01-01'").Scan(&result))
			results[result] = true
			execute("DELETE FROM " + table + " WHERE at = '2020-01-01'")
			execute("HANDLER " + table + " OPEN")
		}
	}
	return results
}

func TestKeyRangesEndAtZeroAndInvalidDates(t *testing.T) {
	t.Parallel()
	testKeyRangesEndAtZeroAndInvalidDates(newFixture(t, mysqltest.Start(t)))
	testKeyRangesEndAtZeroAndInvalidDates(newFixture(t, mysqltest.Start(t, mysqltest.MySQL57)))
}

func testKeyRangesEndAtZeroAndInvalidDates(f *fixture) {
	for index, columnType := range []string{"DATE", "DATETIME", "DATETIME(3)", "TIMESTAMP(3)"} {
		f.execute("SET sql_mode = ALLOW_INVALID_DATES", fmt.Sprintf("CREATE TABLE t%d (at %s, id INT, PRIMARY KEY (at, id))", index, columnType))
		for _, date := range strings.Fields("0000-00-00 0000-00-05 0000-01-01 0020-02-30 0999-00-00 2020-00-00 2020-02-29 2020-02-30 2020-03-00 9999-11-31") {
			f.execute("SET sql_mode = ALLOW_INVALID_DATES", fmt.Sprintf("INSERT IGNORE INTO t%d VALUES ('%s', 1), ('%[2]s', 2), ('%[2]s 01:02:03.25', 3), ('%[2]s 01:02:03.25', 4)", index, date))
		}
	}
	f.load(load.Options{RangeQueryBytes: 1})
	f.requireEqual()
}
