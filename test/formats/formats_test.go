// Package formats opens data that released versions have stored. Fixtures are never rewritten: a release
// that changes a format adds one with `go test -run TestStoredDataOpens ./test/formats -add-fixture NAME`.
package formats

import (
	"bytes"
	"database/sql"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/ports"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/tabledigest"
)

var fixtureName = flag.String("add-fixture", "", "name of a fixture to write with the current version")

const (
	// retentionFlag keeps the fixture's binlog, however old the fixture is.
	retentionFlag = "--retention=876000h"
	responsesName = "answers.json"
	// unfinishedSourcePort is the source's port in the fixture format-1. Its migration is not finished, so the node connects to it.
	unfinishedSourcePort = 15841
	// identityQuery has another answer after a restore.
	identityQuery = "SELECT @@gtid_executed, @@gtid_purged, @@server_uuid"
	// lowercaseQuery succeeds only with lower_case_table_names=1.
	lowercaseQuery = "SELECT @@lower_case_table_names, name FROM SHOP.Names"
)

// dataQueries reach rows through each kind of index, and through a view. A backup must answer those that its fixture has.
var dataQueries = []string{
	"SELECT * FROM shop.items",
	"SELECT id FROM shop.items FORCE INDEX (by_name) WHERE name = 'STRASSE'",
	"SELECT id FROM shop.items FORCE INDEX (by_price) WHERE price > 0",
	"SELECT * FROM shop.notes",
	"SELECT * FROM shop.names",
	"SHOW CREATE TABLE shop.items",
	"SHOW GRANTS FOR reader",
	"SHOW GRANTS FOR auditor@'10.%'",
	"SHOW GRANTS FOR reporting",
	"SHOW CREATE USER auditor@'10.%'",
	"SELECT * FROM flushed.computed",
	"SELECT id FROM flushed.computed FORCE INDEX (by_doubled) WHERE doubled = 14",
	"SELECT TABLE_NAME, COLUMN_NAME FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = 'flushed'",
	"SELECT EVENT_NAME, STARTS, INTERVAL_VALUE, STATUS, LAST_EXECUTED, EVENT_DEFINITION FROM information_schema.EVENTS",
}

// allQueries are those of a new fixture. Each fixture keeps its own with their answers.
var allQueries = append([]string{
	identityQuery,
	"SHOW GRANTS FOR packer",
	"SELECT * FROM shop.scores",
	"SELECT * FROM shop.archive",
	"SELECT * FROM shop.hits, shop.logins",
	"SELECT id FROM shop.parcels FORCE INDEX (by_code) WHERE label ->> '$.code' = 'é'",
	"SELECT id FROM shop.parcels FORCE INDEX (by_day) WHERE DATE(sent) = '2027-01-08' AND weight * 2 = 3",
	"SELECT id FROM shop.visits PARTITION (earlier)",
	"SELECT id FROM shop.visits WHERE day = '2027-01-08'",
	"SELECT * FROM logged.computed",
	"SELECT id FROM logged.computed FORCE INDEX (by_doubled) WHERE doubled = 14",
	"SELECT TABLE_NAME, COLUMN_NAME FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = 'logged'",
}, dataQueries...)

func TestStoredDataOpens(t *testing.T) {
	if *fixtureName != "" {
		writeFixture(t, filepath.Join("testdata", *fixtureName+".tar.gz"))
	}
	paths, err := filepath.Glob("testdata/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	var reservation *ports.Reservation
	require.Eventually(t, func() bool {
		reservation, err = ports.ReservePort(unfinishedSourcePort)
		return err == nil
	}, 20*time.Minute, 100*time.Millisecond, "another process holds port %d", unfinishedSourcePort)
	t.Cleanup(reservation.Release)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkFixture(t, path) })
	}
}

func checkFixture(t *testing.T, path string) {
	directory := t.TempDir()
	runTar(t, "-xzf", path, "-C", directory, "--no-same-owner")
	content, err := os.ReadFile(filepath.Join(directory, responsesName))
	require.NoError(t, err)
	var expected map[string]tabledigest.Digest
	require.NoError(t, json.Unmarshal(content, &expected))

	server := clustertest.StartUpstream(t, retentionFlag)
	_, err = os.Stat(filepath.Join(directory, archiveName))
	hasArchive := err == nil
	if hasArchive {
		server.Arguments = append(server.Arguments, formatKeyFlag(directory))
	}
	replaceData(t, server, func() { require.NoError(t, os.Rename(filepath.Join(directory, "data"), server.DataDirectory)) })
	require.Equal(t, expected, computeResponses(t, server, slices.Collect(maps.Keys(expected))))
	require.Contains(t, clustertest.RunCLI(t, "migrate", "status", "--cluster", server.Address), "completed")
	clustertest.Execute(t, clustertest.Connect(t, server.Endpoint, "shop"), "INSERT INTO items (name) VALUES ('new')", "DELETE FROM notes WHERE line = 'twice'")
	if hasArchive {
		continueIndexBuild(t, server)
		checkArchive(t, server, directory, expected)
	}

	restoreData(t, server, "--input", filepath.Join(directory, "backup"))
	backupQueries := slices.DeleteFunc(append([]string{lowercaseQuery}, dataQueries...), func(query string) bool { return expected[query].RowCount == 0 })
	require.NotEmpty(t, backupQueries)
	require.Subset(t, expected, computeResponses(t, server, backupQueries))
}

// replaceData restarts server with the data directory that create writes.
func replaceData(t *testing.T, server *localcluster.Process, create func()) {
	require.NoError(t, server.Kill(t.Context()))
	require.NoError(t, os.RemoveAll(server.DataDirectory))
	create()
	clustertest.Restart(t, server)
}

func restoreData(t *testing.T, server *localcluster.Process, flags ...string) {
	replaceData(t, server, func() {
		clustertest.RunCLI(t, append([]string{"restore", "--data-dir", server.DataDirectory}, flags...)...)
	})
}

// writeFixture stores a node that has taken over from a source and then crashed with rows only in its log.
func writeFixture(t *testing.T, path string) {
	require.NoFileExists(t, path)
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, keyName), bytes.Repeat([]byte("7"), 64), 0o600))
	source, server := clustertest.StartUpstream(t), clustertest.StartUpstream(t, retentionFlag, "--memory=256MiB", formatKeyFlag(directory))
	clustertest.Execute(t, clustertest.Connect(t, source.Endpoint, ""),
		"CREATE DATABASE shop",
		`CREATE TABLE shop.items (id BIGINT UNSIGNED AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20), code CHAR(3) CHARACTER SET latin1,
			price DECIMAL(12,3), weight FLOAT, volume DOUBLE, flags BIT(9), size ENUM('s','m'), tags SET('a','b'), made DATE, seen DATETIME(3),
			changed TIMESTAMP(6) NULL, span TIME(2), built YEAR, image BLOB, attributes JSON, UNIQUE KEY by_name (name), KEY by_price (price DESC, code))`,
		`INSERT INTO shop.items VALUES (7, 'Straße', 'é', 12.345, 1.5, 1e300, b'101', 'm', 'a,b', '2027-01-07', '2027-01-07 01:02:03.456',
			'2027-01-07 01:02:03.456789', '-838:59:58.99', 2027, x'00ff', '{"a": [1, 2.5, "x", null]}')`,
		"CREATE TABLE shop.notes (line TEXT)", "INSERT INTO shop.notes VALUES ('twice'), ('twice'), (NULL)",
		"CREATE VIEW shop.names AS SELECT name FROM shop.items",
		"CREATE EVENT shop.purge_notes ON SCHEDULE EVERY '1:30' HOUR_MINUTE STARTS '2200-01-01' DO DELETE FROM notes",
		"CREATE USER reader IDENTIFIED BY 'reader-password'", "GRANT SELECT ON shop.* TO reader")
	completeMigration(t, server, source.FormatURL())
	pool := clustertest.Connect(t, server.Endpoint, "shop")
	clustertest.Execute(t, pool, "ALTER TABLE items ADD COLUMN stock INT NOT NULL DEFAULT 3", "INSERT INTO items (name, price) VALUES ('bolt', 0.1)",
		"INSERT INTO items (name, image) VALUES ('compressed', REPEAT('pixel', 400))")
	clustertest.Execute(t, pool, "CREATE ROLE reporting", "GRANT SELECT (id, name), UPDATE (stock) ON shop.items TO reporting",
		"CREATE USER auditor@'10.%' IDENTIFIED BY 'auditor-password' DEFAULT ROLE reporting REQUIRE SSL WITH MAX_USER_CONNECTIONS 3 ACCOUNT LOCK",
		"GRANT PROCESS, BACKUP_ADMIN ON *.* TO auditor@'10.%'", "GRANT INSERT ON shop.notes TO auditor@'10.%' WITH GRANT OPTION")
	createManyTables(t, pool, "flushed")
	clustertest.RunCLI(t, "backup", "--cluster", server.Address, "--output", filepath.Join(directory, "backup"))
	// Applying a file flushes the state, so the fixture gets a copy from before the remaining entries.
	flushedDirectory := copyState(t, server)
	enableArchive(t, server, directory)
	pool = clustertest.Connect(t, server.Endpoint, "shop")
	// The insert exceeds 1/64 of the memory, so its entry has row files.
	clustertest.Execute(t, pool, "CREATE TABLE archive (id INT PRIMARY KEY, content LONGBLOB)",
		"INSERT INTO archive VALUES (1, REPEAT('a', 2200000)), (2, REPEAT('b', 2200000))")
	// The catalog becomes small again, so the entries that are only in the log have the formats 1 to 4.
	clustertest.Execute(t, pool, "DROP DATABASE flushed_padding")
	createManyTables(t, pool, "logged")
	// The values of index expressions are part of the format.
	clustertest.Execute(t, pool, `CREATE TABLE shop.parcels (id INT PRIMARY KEY, label JSON, sent DATETIME, weight DECIMAL(4,1),
		UNIQUE by_code ((CAST(label ->> '$.code' AS CHAR(9)) COLLATE utf8mb4_bin)))`, `INSERT INTO shop.parcels VALUES (1, '{"code": "é"}', '2027-01-08 07:00', 1.5)`,
		"CREATE INDEX by_day ON shop.parcels ((DATE(sent)), (weight * 2) DESC)")
	// No visible index starts with day, so the table has a partition index.
	clustertest.Execute(t, pool, `CREATE TABLE shop.visits (id INT, day DATE, PRIMARY KEY (id, day))
		PARTITION BY RANGE (YEAR(day)) (PARTITION earlier VALUES LESS THAN (2027), PARTITION later VALUES LESS THAN MAXVALUE)`,
		"INSERT INTO shop.visits VALUES (1, '2027-01-08'), (2, '2026-12-31')")
	// These entries have format 8: a table with its rows, and rows with a time zone under two GTIDs.
	clustertest.Execute(t, pool, "CREATE TABLE shop.hits ENGINE = MyISAM SELECT 1 AS id",
		"CREATE TABLE shop.logins (instant TIMESTAMP NULL, day DATE AS (DATE(instant)) STORED)",
		"CREATE TRIGGER shop.add_login AFTER INSERT ON shop.hits FOR EACH ROW INSERT INTO shop.logins (instant) VALUES ('2027-01-08')",
		"INSERT INTO shop.hits VALUES (2)")
	clustertest.Execute(t, pool, "CREATE USER packer IDENTIFIED BY 'packer-password'", "GRANT SELECT, DELETE ON shop.parcels TO packer")
	// These writes cancel out, so the answers of the backup stay valid.
	clustertest.Execute(t, pool, "INSERT INTO notes VALUES ('logged')", "DELETE FROM notes WHERE line = 'logged'")

	// These entries have features of version 10: a rotation, a commit's receipt, and a checkpoint with its change log.
	session, err := pool.Conn(t.Context())
	require.NoError(t, err)
	defer session.Close()
	clustertest.Execute(t, session, "FLUSH LOGS", "CREATE TABLE scores (id INT PRIMARY KEY, points INT)",
		"TRANSLOAD COMMIT ID", "INSERT INTO scores VALUES (1, 10), (2, 20)")
	interruptIndexBuild(t, server, "UPDATE shop.scores SET points = 30 WHERE id = 1")
	waitForArchive(t, server, directory)
	// Otherwise the fixture's node would write to this absolute path.
	clustertest.RunCLI(t, "archive", "disable", "--cluster", server.Address)

	packFixture(t, server, allQueries, flushedDirectory, directory, path)
}

func completeMigration(t *testing.T, server *localcluster.Process, sourceURL string) {
	clustertest.RunCLI(t, "migrate", "start", "--cluster", server.Address, "--source", sourceURL)
	for _, step := range []string{"wait", "cutover", "finish"} {
		clustertest.RunCLI(t, "migrate", step, "--cluster", server.Address)
	}
}

// copyState restarts server, and returns a copy of its state directory.
func copyState(t *testing.T, server *localcluster.Process) string {
	require.NoError(t, server.Kill(t.Context()))
	flushedDirectory := filepath.Join(t.TempDir(), "state")
	require.NoError(t, os.CopyFS(flushedDirectory, os.DirFS(filepath.Join(server.DataDirectory, "state"))))
	clustertest.Restart(t, server)
	return flushedDirectory
}

// packFixture writes directory to path, with the answers to queries and the data of server, whose state it replaces by flushedDirectory.
func packFixture(t *testing.T, server *localcluster.Process, queries []string, flushedDirectory, directory, path string) {
	stateDirectory := filepath.Join(server.DataDirectory, "state")
	responses, err := json.Marshal(computeResponses(t, server, queries))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, responsesName), responses, 0o600))
	require.NoError(t, server.Kill(t.Context()))
	require.NoError(t, os.RemoveAll(stateDirectory))
	require.NoError(t, os.Rename(flushedDirectory, stateDirectory))
	require.NoError(t, os.Rename(server.DataDirectory, filepath.Join(directory, "data")))
	runTar(t, "-czf", path, "-C", directory, ".")
}

// createManyTables begins with virtual columns, which have entry format 3 in a small catalog. It ends with over 100 definitions,
// so its last changes have format 4 and are stored incrementally.
func createManyTables(t *testing.T, pool *sql.DB, database string) {
	statements := []string{
		"CREATE DATABASE " + database + "_padding", "CREATE DATABASE " + database, "USE " + database,
		"CREATE TABLE computed (id INT PRIMARY KEY, doubled INT AS (id * 2) VIRTUAL, tripled INT AS (id * 3) VIRTUAL, KEY by_doubled (doubled))",
		"INSERT INTO computed (id) VALUES (7), (8)", "ALTER TABLE computed ADD COLUMN negated INT AS (-id) VIRTUAL",
	}
	for index := range 100 {
		statements = append(statements, fmt.Sprintf("CREATE TABLE %s_padding.t%d (id INT PRIMARY KEY)", database, index))
	}
	session, err := pool.Conn(t.Context())
	require.NoError(t, err)
	defer session.Close()
	clustertest.Execute(t, session, statements...)
	clustertest.Execute(t, session, "CREATE TABLE dropped (id INT)", "CREATE TABLE original (id INT)", "DROP TABLE dropped",
		"RENAME TABLE original TO renamed", "ALTER TABLE computed ADD COLUMN added INT DEFAULT 5", "USE shop")
}

func computeResponses(t *testing.T, server *localcluster.Process, queries []string) map[string]tabledigest.Digest {
	pool := clustertest.Connect(t, server.Endpoint, "")
	responses := map[string]tabledigest.Digest{}
	for _, query := range queries {
		digest, err := tabledigest.ComputeQuery(t.Context(), pool, query)
		require.NoError(t, err)
		require.Positive(t, digest.RowCount, query)
		responses[query] = digest
	}
	return responses
}

func runTar(t *testing.T, arguments ...string) {
	output, err := exec.Command("tar", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
