//go:build mysql

package load_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestIndexedVirtualColumns(t *testing.T) {
	t.Parallel()
	for version, options := range map[string][]string{"8.4": nil, "5.7": {mysqltest.MySQL57}} {
		server := mysqltest.Start(t, options...)
		for name, test := range map[string]func(*fixture){
			"LookupsSendEachValueOnce":      testLookupsSendEachValueOnce,
			"LookupsFindEntriesOfEveryType": testLookupsFindEntriesOfEveryType,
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
	const bitCount, maxBytesPerRow = 15, 30
	readReceivedBytes := func() (byteCount int) {
		require.NoError(f.t, f.pool.QueryRow("SHOW GLOBAL STATUS LIKE 'Bytes_received'").Scan(new(string), &byteCount))
		return byteCount
	}
	f.createNumbers(bitCount)
	f.execute("CREATE TABLE t (id INT PRIMARY KEY, input TIMESTAMP NULL, v DATE AS (DATE(input)), KEY v (v))",
		"INSERT INTO t (id, input) SELECT n, FROM_UNIXTIME(1e9 + 77 * n) FROM numbers")
	initialBytes := readReceivedBytes()
	f.load(load.Options{})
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
