//go:build mysql

package load_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/dump"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func (f *fixture) runProgram(path string, arguments ...string) {
	output, err := exec.CommandContext(f.ctx, path, arguments...).CombinedOutput()
	require.NoError(f.t, err, "%s", output)
}

func (f *fixture) listConnectionArguments() []string {
	return []string{"--host=127.0.0.1", "--port=" + strconv.Itoa(f.server.Port), "--user=root", "--password=" + mysqltest.Password}
}

func (f *fixture) writeMysqldump(arguments ...string) string {
	path := filepath.Join(f.t.TempDir(), "dump.sql")
	common := append([]string{"--no-defaults", "--single-transaction", "--max-allowed-packet=128M", "--result-file=" + path}, f.listConnectionArguments()...)
	f.runProgram(mysqltest.GetProgramPath("mysqldump"), append(common, arguments...)...)
	return path
}

func (f *fixture) createDumpContent() {
	f.createEdgeValueTables()
	f.createObjects()
	// Partitions are dumped one after the other, so the keys do not ascend.
	f.execute("CREATE TABLE unsorted (id INT PRIMARY KEY, filler TEXT, KEY (filler(9))) PARTITION BY HASH (id) PARTITIONS 3")
	f.insertSeries("unsorted", "n, SHA2(n, 512)", 6000)
	f.execute("CREATE TABLE marked (id INT PRIMARY KEY, note CHAR(9))", "INSERT INTO marked VALUES (1, 'dump')")
}

// requireLoadedFromDump first changes a row without the binlog. That the cluster lacks the change
// shows that it took the table from the dump, and the equality of the others that all values are exact.
func (f *fixture) requireLoadedFromDump(path string) {
	f.execute("INSERT INTO keyless VALUES (2, 'after the dump')", "UPDATE v0 SET n = IF(n = 5, 6, 5) WHERE id = 1",
		"SET sql_log_bin = 0", "UPDATE marked SET note = 'source'")
	f.resetNode()
	f.load(load.Options{DumpPath: path})
	require.Equal(f.t, []string{"`" + f.database + "`.`marked`: row (id=1) differs in note"}, f.verify().ListDifferences())
	f.requireObjects()
	f.requireExactDefaults()
	f.execute("SET sql_log_bin = 0", "UPDATE marked SET note = 'dump'", "SET sql_log_bin = 1")
}

func testMysqldump(f *fixture) {
	f.createDumpContent()
	f.requireLoadedFromDump(f.writeMysqldump(f.database))
	f.requireLoadedFromDump(f.writeMysqldump("--hex-blob", "--complete-insert", "--skip-extended-insert", "--routines", "--events", "--source-data=2",
		"--ignore-table="+f.database+".v3", "--databases", f.database))

	path := f.writeMysqldump("--databases", f.database, "mysql")
	f.runProgram("gzip", "-1", path)
	path += ".gz"
	f.requireLoadedFromDump(path)

	content, err := os.ReadFile(path)
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(path, content[:len(content)-100], 0o600))
	f.resetNode()
	require.ErrorIs(f.t, f.tryLoad(f.ctx, load.Options{DumpPath: path}), dump.ErrTruncated)
	require.Equal(f.t, logentry.AccessLoading, f.node.Machine.State().AccessPolicy.Mode)
	require.Positive(f.t, f.countCopiedRows())
	// The next attempt discards what the truncated one loaded.
	require.NoError(f.t, os.WriteFile(path, content, 0o600))
	f.load(load.Options{DumpPath: path})
	f.requireEqual()

	f.resetNode()
	require.ErrorIs(f.t, f.tryLoad(f.ctx, load.Options{DumpPath: f.writeMysqldump("--set-gtid-purged=OFF", f.database)}), dump.ErrNoGTIDSet)
}

func testDumpWithTrailingComments(f *fixture) {
	f.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 1)",
		"CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW SET NEW.n = 1 -- it's initial", "CREATE PROCEDURE p() SELECT 1 # constant")
	f.load(load.Options{DumpPath: f.writeMysqldump("--routines", f.database)})
	f.requireEqual()
}

func testDumpBeforeAChangeOfTheDatabase(f *fixture) {
	f.execute("ALTER DATABASE COLLATE utf8mb4_bin", "CREATE TABLE t (id INT PRIMARY KEY)")
	path := f.writeMysqldump(f.database)
	f.execute("CREATE TABLE tokens (token VARCHAR(9) PRIMARY KEY)", "INSERT INTO tokens VALUES ('a'), ('A')", "ALTER DATABASE COLLATE utf8mb4_0900_ai_ci")
	f.load(load.Options{DumpPath: path})
	require.Empty(f.t, f.node.Machine.State().Catalog.ListRecopiedTables())
	f.requireEqual()
}

func testMydumper(f *fixture) {
	f.createDumpContent()
	directory := f.t.TempDir()
	f.execute("DROP TABLE `odd; 'name`")
	// mydumper also completes its directory if the source ends a SELECT early.
	f.execute("SET sql_log_bin = 0", "DELETE FROM unsorted WHERE id = 6000", "SET sql_log_bin = 1")
	f.runProgram("mydumper", append(f.listConnectionArguments(), "--database="+f.database, "--outputdir="+directory, "--compress", "--triggers", "--routines")...)
	f.execute("SET sql_log_bin = 0", "INSERT INTO unsorted VALUES (6000, 'not dumped')", "SET sql_log_bin = 1")
	f.addMydumperPosition(directory)
	f.requireLoadedFromDump(directory)
}

func testPartialMydumperTables(f *fixture) {
	const rowCount = 100_010
	missingIDs := map[string]int{"first_range": 100_000, "last_range": rowCount, "converted": 1, "complete": 0}
	for table, id := range missingIDs {
		f.execute("CREATE TABLE " + table + " (id INT PRIMARY KEY, note INT)")
		if table == "converted" {
			f.insertSeries(table, "n, 0", 2)
		} else {
			f.insertSeries(table, "n, 0", rowCount)
		}
		f.execute(fmt.Sprintf("DELETE FROM %s WHERE id = %d", table, id))
	}
	directory := f.t.TempDir()
	f.runProgram("mydumper", append(f.listConnectionArguments(), "--database="+f.database, "--outputdir="+directory)...)
	f.addMydumperPosition(directory)
	f.execute("ALTER TABLE converted ENGINE = MyISAM", "SET sql_log_bin = 0", "UPDATE complete SET note = 1 WHERE id = 1")
	for table, id := range missingIDs {
		if id != 0 {
			f.execute(fmt.Sprintf("INSERT INTO %s VALUES (%d, 0)", table, id))
		}
	}
	f.execute("SET sql_log_bin = 1")
	require.ErrorContains(f.t, f.tryLoad(f.ctx, load.Options{DumpPath: directory}), "`converted` has engine MyISAM")
	f.execute("ALTER TABLE converted ENGINE = InnoDB")
	f.load(load.Options{DumpPath: directory})
	// This difference shows that the complete table came from the dump.
	require.Equal(f.t, []string{"`" + f.database + "`.`complete`: row (id=1) differs in note"}, f.verify().ListDifferences())
}

func (f *fixture) addMydumperPosition(directory string) {
	path := filepath.Join(directory, "metadata")
	metadata, err := os.ReadFile(path)
	require.NoError(f.t, err)
	if !strings.Contains(strings.ToUpper(string(metadata)), "GTID") {
		// An old mydumper cannot read the position of MySQL 8.4. The source is idle, so it is the present one.
		require.ErrorIs(f.t, f.tryLoad(f.ctx, load.Options{DumpPath: directory}), dump.ErrNoGTIDSet)
		require.NoError(f.t, os.WriteFile(path, append([]byte("\tGTID:"+f.openSnapshot(1).GTIDSet.String()+"\n"), metadata...), 0o600))
	}
}
