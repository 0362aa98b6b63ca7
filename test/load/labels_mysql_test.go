//go:build mysql

package load_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func (f *fixture) createMaskedLabels() {
	f.execute("SET sql_mode = ''", `CREATE TABLE t (id INT PRIMARY KEY, mode ENUM('a', '🚚', '?', 'it''s\\') NOT NULL DEFAULT '🚚', tags SET('x', '🚚y') DEFAULT 'x,🚚y', `+
		"wide ENUM('🚚', 'é') CHARACTER SET utf16 DEFAULT 'é', kana ENUM('あ') CHARACTER SET cp932, repeated ENUM('?', '?')) CHARSET utf8mb4",
		"CREATE TABLE unused (id INT PRIMARY KEY, mode ENUM('a', '🚚')) CHARSET utf8mb4",
		"SET sql_mode = DEFAULT", "INSERT INTO t (id) VALUES (1)", "INSERT INTO unused VALUES (1, 'a')")
}

func (f *fixture) requireTrueLabels() {
	schema := f.node.Machine.State().Catalog
	definition := ddl.FormatCreateTableIn(schema.Table(f.database, "t"), 0, time.UTC)
	for _, pattern := range []string{`enum\('a','🚚','\?','it''s\\\\'\).* DEFAULT 0xF09F9A9A`, `set\('x','🚚y'\).* DEFAULT 0x782CF09F9A9A79`, `enum\('🚚','é'\).* DEFAULT 'é'`, `enum\('あ'\)`, `enum\('\?','\?'\)`} {
		require.Regexp(f.t, pattern, definition)
	}
	require.Equal(f.t, []string{"a", "🚚"}, schema.Table(f.database, "unused").Columns[1].Type.Labels)
	f.requireEqual()
}

func TestLabelsThatMySQLPrintsInexactlyAreLoadedAndCompared(t *testing.T) {
	t.Parallel()
	for _, options := range [][]string{nil, {mysqltest.MySQL57}} {
		f := newFixture(t, mysqltest.Start(t, options...))
		f.createMaskedLabels()
		var expectedSet string
		require.NoError(t, f.pool.QueryRow("SELECT @@global.gtid_executed").Scan(&expectedSet))
		f.execute("SET GLOBAL super_read_only = ON")
		f.load(load.Options{})
		f.requireTrueLabels()
		var actualSet string
		require.NoError(t, f.pool.QueryRow("SELECT @@global.gtid_executed").Scan(&actualSet))
		require.Equal(t, expectedSet, actualSet)
		f.execute("SET GLOBAL read_only = OFF, SESSION sql_log_bin = 0", "ALTER TABLE unused MODIFY mode ENUM('a', '🚀')")
		require.Contains(t, strings.Join(f.verify().ListDifferences(), "\n"), "only the source has `mode` enum('a','🚀')")
	}
}

func testDumpedLabelsComeFromTheSource(f *fixture) {
	f.createMaskedLabels()
	f.load(load.Options{DumpPath: f.writeMysqldump(f.database)})
	f.requireTrueLabels()
}

func testStreamedLabelsPassThroughTheConnectionCharacterSet(f *fixture) {
	f.execute("CREATE TABLE t (id INT PRIMARY KEY)")
	f.load(load.Options{})
	for index, columns := range []string{
		"a ENUM('ab', 'cd') CHARSET binary", "a ENUM('é', 'ж🚚x'), b SET('é', 'ж🚚x') CHARSET utf16", "a ENUM(x'41', x'00000042') CHARSET utf32",
	} {
		for _, characterSet := range []string{"utf16", "utf32", "ucs2", "latin1", "ascii", "utf8mb3"} {
			f.execute("SET sql_mode = '', character_set_connection = "+characterSet, fmt.Sprintf("CREATE TABLE %s_%d (%s)", characterSet, index, columns),
				"SET NAMES utf8mb4, sql_mode = DEFAULT")
		}
	}
	f.requireEqual()
}

func testPreflightReportsLabelsThatItCannotRead(f *fixture) {
	f.createMaskedLabels()
	f.execute("CREATE FUNCTION get_mode() RETURNS ENUM('🚚') DETERMINISTIC RETURN 1", "CREATE USER label_reader",
		"GRANT ALL ON *.* TO label_reader", "REVOKE CREATE TEMPORARY TABLES ON *.* FROM label_reader")
	defer f.execute("DROP USER label_reader")
	options := preflight.Options{Source: f.config, Selection: source.Selection{Databases: []string{f.database}}}
	for _, expectedText := range []string{"`get_mode`: a label of its result type", "grant CREATE TEMPORARY TABLES"} {
		report, err := preflight.Run(f.ctx, options)
		require.NoError(f.t, err)
		require.ErrorContains(f.t, report.Err(), expectedText)
		options.Source.User, options.Source.Password = "label_reader", ""
	}
}
