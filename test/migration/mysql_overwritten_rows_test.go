//go:build mysql

package migration_test

import (
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestOverwrittenRowsAreSavedFromTheirBeforeImages(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		const values = "CONCAT_WS('|', id, amount, HEX(note), HEX(content), document, size, UNIX_TIMESTAMP(at), ratio, day, doubled)"
		k.execute("CREATE TABLE items (id INT PRIMARY KEY, amount INT, note TEXT CHARACTER SET latin1, content BLOB, document JSON, size ENUM('s', 'm'), "+
			"at TIMESTAMP(3) NULL, ratio DOUBLE, day DATE, doubled INT AS (amount * 2) STORED, negated INT AS (-amount))",
			"CREATE TABLE keyless (n INT)", "INSERT INTO keyless VALUES (1)",
			`INSERT INTO items (id, amount, note, document) VALUES (1, 0, 'a', '{"b": 1, "a": "long"}'), (2, 0, 'a', NULL), (3, 0, 'a', NULL), (4, 0, 'a', '[1.5]'), (5, 0, 'a', NULL)`,
			`UPDATE items SET document = JSON_SET(document, '$.a', '') WHERE id = 1`)
		k.follow()
		k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
		requireSavedRows := func(expected ...string) {
			t.Helper()
			var actual []string
			for _, saved := range k.Status().Migration.SavedTables {
				if saved.HasOnlyOverwrittenRows {
					rows, err := sqlclient.QueryColumn(t.Context(), k.source, "SELECT "+values+" FROM "+saved.SavedName)
					require.NoError(t, err)
					actual = append(actual, rows...)
				}
			}
			require.ElementsMatch(t, expected, actual)
		}
		readSourceRow := func(id string) string { return queryValue(t, k.source, "SELECT "+values+" FROM items WHERE id = "+id) }

		// The update leaves row 2 as it is on the source, whose binlog then omits it.
		k.executeUnlogged("UPDATE items SET amount = 1 WHERE id = 2")
		k.executeUnlogged("UPDATE IGNORE items SET note = 'é; \\\\''', content = x'00ff', document = '{\"k\": [1, \"\\\\\"\"]}', " +
			"size = 'm', at = '2024-01-02 03:04:05.678', ratio = 1e-300, day = '0000-00-00' WHERE id = 3")
		updatedRow := readSourceRow("3")
		clustertest.Execute(t, k.connect(k.Leader()), "UPDATE keyless SET n = 2", "UPDATE items SET amount = 1")
		status := k.waitForStatus(func(status migration.Status) bool { return len(status.SavedTables) > 0 })
		k.waitForCondition(k.source, "COUNT(*) FROM information_schema.TABLES WHERE CONCAT(TABLE_SCHEMA, '.', TABLE_NAME) = '"+status.SavedTables[0].SavedName+"'")
		k.waitForCondition(k.source, "COUNT(*) FROM "+status.SavedTables[0].SavedName)
		requireSavedRows(updatedRow)

		// A rollback does not end the reverse stream before the last row is saved.
		k.executeUnlogged("UPDATE items SET note = NULL WHERE id = 5")
		deletedRow := readSourceRow("5")
		clustertest.Execute(t, k.connect(k.Leader()), "DELETE FROM items WHERE id > 3")
		require.Contains(t, k.RunCLI("migrate", "rollback"), "that the reverse stream has overwritten")
		requireSavedRows(updatedRow, deletedRow)
		k.requireSameData()
	})
}

func TestFinishSavesEveryRowThatWasOverwrittenUnderLoad(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		const rowCount, writerCount = 20_000, 4
		var rows []string
		for id := range rowCount {
			rows = append(rows, fmt.Sprintf("(%d)", id))
		}
		k.execute("CREATE TABLE items (id INT PRIMARY KEY, amount INT NOT NULL DEFAULT 0, note VARCHAR(20))",
			"INSERT INTO items (id) VALUES "+strings.Join(rows, ", "))
		k.follow()
		k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
		k.executeUnlogged("UPDATE items SET note = CONCAT('own ', id)")
		pool := k.connect(k.Leader())
		var lastID atomic.Int64
		for range writerCount {
			defer repeatInBackground(t, func() error {
				_, err := pool.ExecContext(t.Context(), fmt.Sprint("UPDATE items SET amount = amount + 1 WHERE id = ", lastID.Add(1)%rowCount))
				return err
			})()
		}
		k.waitForCondition(k.source, "COUNT(*) > 300 FROM items WHERE note IS NULL")
		k.RunCLI("migrate", "finish", "--keep-source-readable")

		notes := []string{"SELECT note FROM items"}
		for _, saved := range k.Status().Migration.SavedTables {
			if saved.HasOnlyOverwrittenRows {
				notes = append(notes, "SELECT note FROM "+saved.SavedName)
			}
		}
		require.Equal(t, strconv.Itoa(rowCount), queryValue(t, k.source, "SELECT COUNT(note) FROM ("+strings.Join(notes, " UNION ALL ")+") AS kept"))
	})
}

func TestFinishWaitsForTheOverwriteCheckOfANewLeader(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE items (id INT PRIMARY KEY, amount INT NOT NULL DEFAULT 0, note VARCHAR(20))", "INSERT INTO items (id) VALUES (1)")
	k.follow()
	k.RunCLI("migrate", "cutover")
	k.armFailpoint("completed-before-session", failpoint.WaitAction)
	clustertest.Restart(t, k.Leader())
	k.waitForFailpoint("completed-before-session")
	k.executeUnlogged("UPDATE items SET note = 'own'")
	k.execute("STOP REPLICA IO_THREAD FOR CHANNEL 'transload'", "START REPLICA IO_THREAD FOR CHANNEL 'transload'")
	clustertest.Execute(t, k.connect(k.Leader()), "UPDATE items SET amount = 1")
	k.waitForCondition(k.source, "COUNT(note) = 0 FROM items")
	wait := k.startCLI("migrate", "finish", "--keep-source-readable")
	time.Sleep(3 * time.Second) // A slow link, or the fence of many tables, delays the session beyond suspicionInterval.
	k.disarmFailpoint("completed-before-session" + failpoint.WaitingSuffix)
	output, err := wait()
	require.NoError(t, err, output)
	savedTables := k.Status().Migration.SavedTables
	require.Len(t, savedTables, 1)
	require.Equal(t, "own", queryValue(t, k.source, "SELECT note FROM "+savedTables[0].SavedName))
}
