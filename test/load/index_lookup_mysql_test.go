//go:build mysql

package load_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestIndexedVirtualColumns(t *testing.T) {
	t.Parallel()
	for version, options := range map[string][]string{"8.4": nil, "5.7": {mysqltest.MySQL57}} {
		server := mysqltest.Start(t, append(options, "--table-open-cache-instances=1")...)
		for name, test := range map[string]func(*fixture){
			"LookupsSendEachValueOnce":                   testLookupsSendEachValueOnce,
			"LookupsFindEntriesOfEveryType":              testLookupsFindEntriesOfEveryType,
			"LookupsMayGetAnotherCachedTableThanTheScan": testLookupsMayGetAnotherCachedTableThanTheScan,
			"PreflightReportsUncopyableIndexes":          testPreflightReportsUncopyableIndexes,
			"VerifyComparesInferredValues":               testVerifyComparesInferredValues,
			"ZeroDateLiteralLeavesInvalidDatesForbidden": testZeroDateLiteralLeavesInvalidDatesForbidden,
		} {
			t.Run(version+"/"+name, func(t *testing.T) { test(newFixture(t, server)) })
		}
	}
}

// createNumbers creates the table numbers, whose column n has the values from 0 up to, and without, 2^bitCount.
func (f *fixture) createNumbers(bitCount int) {
	f.execute("CREATE TABLE numbers (n INT PRIMARY KEY)", "INSERT INTO numbers VALUES (0)")
	for bit := range bitCount {
		f.execute(fmt.Sprintf("INSERT INTO numbers SELECT n + %d FROM numbers", 1<<bit))
	}
}

func testLookupsSendEachValueOnce(f *fixture) {
	const bitCount, maxBytesPerRow = 15, 15
	readReceivedBytes := func() (byteCount int) {
		require.NoError(f.t, f.pool.QueryRow("SHOW GLOBAL STATUS LIKE 'Bytes_received'").Scan(new(string), &byteCount))
		return byteCount
	}
	f.createNumbers(bitCount)
	f.execute("CREATE TABLE t (id INT PRIMARY KEY, input TIMESTAMP NULL, v DATE AS (DATE(input)), KEY v (v))",
		"INSERT INTO t (id, input) SELECT n, FROM_UNIXTIME(1e9 + 77 * n) FROM numbers")
	initialBytes := readReceivedBytes()
	// Each connection adds a fixed byte count, and the default ConnectionCount depends on GOMAXPROCS.
	f.load(load.Options{ConnectionCount: 4})
	require.Less(f.t, readReceivedBytes()-initialBytes, maxBytesPerRow<<bitCount)
}

func testLookupsFindEntriesOfEveryType(f *fixture) {
	f.createNumbers(6)
	cases := []struct{ columnType, value string }{
		{"VARCHAR(9) CHARSET latin1", `CONCAT('é\\', n % 5)`}, {"CHAR(9) CHARSET utf8 COLLATE utf8_unicode_ci", "CONCAT('é''', n)"}, {"VARCHAR(9) CHARSET utf16", "CONCAT('é', n, ' ')"},
		{"BINARY(3)", "CHAR(n + 190)"}, {"BIGINT UNSIGNED", "~n"}, {"DECIMAL(30, 20)", "n / -7"}, {"FLOAT", "n / 7"}, {"DOUBLE(8, 2)", "n / 7"}, {"BIT(9)", "n"},
		{"ENUM('2', '1')", "n % 2 + 1"}, {"SET('2', '1')", "n % 4"}, {"YEAR", "n"}, {"TIME(2)", "SEC_TO_TIME(n / 4 - 5)"},
		{"TIMESTAMP(2) NOT NULL DEFAULT 0", "IF(n % 3, FROM_UNIXTIME(n + 0.25), 0)"}, {"DATETIME(2)", "CONCAT('2020-0', n % 3, '-01')"},
	}
	var definitions []string
	for _, c := range cases {
		for _, keys := range []string{"PRIMARY KEY (id), KEY v (other, v DESC)", "PRIMARY KEY (other, id DESC), KEY v (v)"} {
			name := fmt.Sprint("t", len(definitions))
			definition := fmt.Sprintf("CREATE TABLE %s (id INT, other %s, input TIMESTAMP NULL, v DATE AS (DATE(input)), %s)", name, c.columnType, keys)
			f.execute("SET sql_mode = ''", definition)
			for parity, zone := range []string{"-08:00", "+00:00"} {
				f.execute("SET sql_mode = '', time_zone = '"+zone+"'", fmt.Sprintf("INSERT INTO %s (id, other, input) "+
					"SELECT n, %s, FROM_UNIXTIME(1e9 + 9000 * NULLIF(n, 8)) FROM numbers WHERE n %% 2 = %d", name, c.value, parity))
			}
			definitions = append(definitions, definition)
		}
	}
	f.load(load.Options{})
	for index, definition := range definitions {
		name := fmt.Sprint("t", index)
		assert.Equal(f.t, fmt.Sprint(f.listSourceValues(name)), fmt.Sprint(f.listClusterValues(name)), definition)
	}
}

// The padding exceeds the socket buffers, so the scan still occupies the table object that the writer has cached when the lookups open theirs.
func testLookupsMayGetAnotherCachedTableThanTheScan(f *fixture) {
	f.createNumbers(6)
	f.execute("SET div_precision_increment = 12", "CREATE TABLE t (input INT, padding LONGBLOB, v DECIMAL(30, 20) AS (input / 7), UNIQUE v (v))",
		"INSERT INTO t (input, padding) SELECT n, REPEAT('x', 1 << 19) FROM numbers", defaultSettings)
	f.load(load.Options{ConnectionCount: 1})
	require.Equal(f.t, f.listSourceValues("t"), f.listClusterValues("t"))
}

func TestCascadeComputesInTheWritersZone(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mysqltest.Start(t))
	const format = "CREATE TABLE %s (id INT PRIMARY KEY, parent INT, input TIMESTAMP NULL, v VARCHAR(30) AS (%s), UNIQUE v (v), " +
		"FOREIGN KEY (parent) REFERENCES parent (id) ON UPDATE CASCADE)"
	f.execute("CREATE TABLE parent (id INT PRIMARY KEY)", "INSERT INTO parent VALUES (1), (5)",
		fmt.Sprintf(format, "child", "CONCAT(parent, ' ', DATE(input))"), fmt.Sprintf(format, "ambiguous", "IF(parent = 6, DATE(input), '')"), "SET time_zone = '+09:00'",
		"INSERT INTO child (id, parent, input) VALUES (1, 1, '2020-01-02 03:00:00')", "INSERT INTO ambiguous (id, parent, input) SELECT 1, 5, input FROM child")
	f.load(load.Options{})
	f.execute("SET time_zone = '+09:00'", "UPDATE parent SET id = 2 WHERE id = 1")
	f.requireEqual()
	require.Equal(f.t, []string{"2 2020-01-02"}, f.listSourceValues("child"))
	require.Equal(f.t, []string{"2 2020-01-02"}, f.listClusterValues("child"))

	f.execute("SET time_zone = '+09:00'", "UPDATE parent SET id = 6 WHERE id = 5")
	var text string
	require.NoError(f.t, f.pool.QueryRow("SELECT @@global.gtid_executed").Scan(&text))
	executed, err := gtid.Parse(text)
	require.NoError(f.t, err)
	require.NoError(f.t, f.followUntil(f.ctx, f.getEpoch(), executed, nil))
	require.NotNil(f.t, f.node.Machine.State().Catalog.Table(f.database, "ambiguous").Recopy)
}

func TestVirtualTimestampLoadsInTheGlobalZone(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mysqltest.Start(t, "--default-time-zone=+09:00"))
	f.execute("CREATE TABLE t (input DATETIME, v TIMESTAMP AS (input) NULL, KEY v (v))", defaultSettings, "INSERT INTO t (input) VALUES ('2020-01-01 12:00:00')")
	f.load(load.Options{})
	f.requireEqual()
	require.Equal(t, []string{"2020-01-01 03:00:00"}, f.listClusterValues("t"))
}

func testPreflightReportsUncopyableIndexes(f *fixture) {
	const day, quotient = "DATE AS (DATE(input))", "DECIMAL(30, 20) AS (id / 7)"
	const otherZone, otherScale = "time_zone = '+09:00'", "div_precision_increment = 12"
	var expected, actual []string
	f.createNumbers(6)
	for index, c := range []struct {
		column, keys, name, settings string
		isReported                   bool
	}{
		{quotient, "KEY v (v)", "'a'", otherScale, true},
		{quotient, "KEY v (name(2), v)", "n", otherScale, true},
		{quotient, "PRIMARY KEY (id), UNIQUE v (name, v)", "NULL", otherScale, true},
		{quotient, "PRIMARY KEY (id), KEY v (name(2), v)", "'abc'", otherScale, true},
		{quotient, "PRIMARY KEY (id), UNIQUE v (name, v)", "n", otherScale, false},
		{quotient, "PRIMARY KEY (id), UNIQUE (name, v), KEY v (v)", "NULL", otherScale, false},
		{day, "KEY v (v)", "'a'", otherZone, false},
		{day, "PRIMARY KEY (id), KEY v (name(2), v)", "'abc'", otherZone, false},
		{"DATE AS (DATE(name))", "KEY v (v)", "CONCAT('2020-02-', IF(@@sql_mode = 'ALLOW_INVALID_DATES', 30, 20))", "sql_mode = ALLOW_INVALID_DATES", false},
	} {
		for variant, settings := range []string{"SET " + c.settings, defaultSettings} {
			name := fmt.Sprint("t", index, "_", variant)
			f.execute(fmt.Sprintf("CREATE TABLE %s (id INT, name VARCHAR(10), input TIMESTAMP NULL, v %s, %s)", name, c.column, c.keys), settings,
				fmt.Sprintf("INSERT INTO %s (id, name, input) SELECT n, %s, FROM_UNIXTIME(1e9 + 9000 * NULLIF(n, 8)) FROM numbers", name, c.name), defaultSettings)
			if c.isReported && variant == 0 {
				expected = append(expected, fmt.Sprintf("TABLE `%s`.`%s`", f.database, name))
			}
		}
	}
	f.execute("FLUSH LOCAL TABLES")
	report, err := preflight.Run(f.ctx, preflight.Options{Source: f.config, Selection: source.Selection{Databases: []string{f.database}}})
	require.NoError(f.t, err)
	for _, finding := range report.Findings {
		if finding.Severity == preflight.SeverityError && strings.Contains(finding.Problem, "has virtual values") {
			actual = append(actual, finding.Subject)
		}
	}
	require.ElementsMatch(f.t, expected, actual)
}

func testVerifyComparesInferredValues(f *fixture) {
	const quotient, otherScale = "DECIMAL(30, 20) AS (id / 7)", "div_precision_increment = 12"
	const text = "CHAR(40) CHARSET latin1 AS (CONCAT(id / 7))"
	var names, expected, actual []string
	f.createNumbers(6)
	for index, c := range []struct {
		column, keys, name, settings string
		differs                      bool
	}{
		{quotient, "KEY v (v))", "'a'", otherScale, true},
		{quotient, "KEY v (v DESC)) PARTITION BY HASH (id) PARTITIONS 3", "'a'", otherScale, true},
		{quotient, "KEY v (name(2), v))", "n", otherScale, true},
		{quotient, "PRIMARY KEY (id), UNIQUE v (name, v))", "NULL", otherScale, true},
		{quotient, "PRIMARY KEY (id), UNIQUE v (name(2), v))", "NULL", otherScale, true},
		{text, "KEY v (name, v))", "n", otherScale, true},
		{quotient, "PRIMARY KEY (id), UNIQUE v (name, v))", "n", otherScale, false},
		{"DATE AS (DATE(input))", "KEY v (v))", "'a'", "time_zone = '+09:00'", false},
		{"DATE AS (DATE(name))", "KEY v (v))", "CONCAT('2020-02-', IF(@@sql_mode = 'ALLOW_INVALID_DATES', 30, 20))", "sql_mode = ALLOW_INVALID_DATES", false},
	} {
		for variant, settings := range []string{"SET " + c.settings, defaultSettings} {
			name := fmt.Sprint("t", index, "_", variant)
			f.execute(fmt.Sprintf("CREATE TABLE %s (id INT, name VARCHAR(10), input TIMESTAMP NULL, counter INT, v %s, %s", name, c.column, c.keys), "FLUSH LOCAL TABLES", settings,
				fmt.Sprintf("INSERT INTO %s (id, name, input) SELECT n, %s, FROM_UNIXTIME(1e9 + 9000 * n) FROM numbers", name, c.name), defaultSettings)
			if names = append(names, name); c.differs && variant == 0 {
				expected = append(expected, name)
			}
		}
	}
	f.execute("FLUSH LOCAL TABLES")
	f.load(load.Options{})
	// InnoDB hides the entries of these rows from the snapshot.
	report, err := f.tryVerify(verify.Options{}, func() {
		f.execute("SET sql_mode = ALLOW_INVALID_DATES", "FLUSH LOCAL TABLES", "UPDATE "+names[len(names)-2]+" SET counter = 1 WHERE id < 9", defaultSettings, "FLUSH LOCAL TABLES")
	})
	require.NoError(f.t, err)
	for _, table := range report.Tables {
		if table.DifferenceCount > 0 {
			assert.Equal(f.t, []verify.Difference{{Kind: verify.SourceIndexMismatch, Key: "`v`"}}, table.Differences, table.Name)
			actual = append(actual, table.Name)
		}
	}
	require.ElementsMatch(f.t, expected, actual)
}

func testZeroDateLiteralLeavesInvalidDatesForbidden(f *fixture) {
	f.execute("SET sql_mode = ''", "CREATE TABLE t (input CHAR(10) PRIMARY KEY, day DATE AS (STR_TO_DATE(input, '%Y-%m-%d')) STORED, "+
		"is_zero BOOL AS (day = DATE'0000-00-00'))", "FLUSH LOCAL TABLES")
	insertInvalidDate := func() (day string) {
		f.execute("SET sql_mode = ''", "REPLACE INTO t (input) VALUES ('2020-02-30')")
		require.NoError(f.t, f.pool.QueryRow("SELECT QUOTE(day) FROM t").Scan(&day))
		return day
	}
	expected := insertInvalidDate()
	f.execute("FLUSH LOCAL TABLES")
	f.load(load.Options{})
	require.Equal(f.t, expected, insertInvalidDate())
}

func TestMySQL57CachesTheCollationOfTheLoadAsOfAnyReader(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mysqltest.Start(t, mysqltest.MySQL57, "--table-open-cache-instances=1"))
	f.execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, input INT, matches BOOL AS (HEX(input) = 'a') STORED)")
	for _, openTable := range []func(){func() {}, func() { f.execute("SET NAMES utf8mb4", "SELECT * FROM t") }, func() { f.load(load.Options{}) }} {
		f.execute("FLUSH LOCAL TABLES")
		openTable()
		f.execute("SET NAMES utf8mb4 COLLATE utf8mb4_bin", "INSERT INTO t (input) VALUES (10)")
	}
	var results string
	require.NoError(t, f.pool.QueryRow("SELECT GROUP_CONCAT(matches ORDER BY id) FROM t").Scan(&results))
	require.Equal(t, "0,1,1", results)
}
