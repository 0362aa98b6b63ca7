//go:build mysql

package formats

import (
	"database/sql"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/testenv/tabledigest"
)

// previousMigration is a migration that the previous release has begun. An unfinished migration depends on
// its MySQL source, so that release's binary creates it, in place of a stored fixture.
type previousMigration struct {
	*clustertest.Cluster
	t      *testing.T
	source *sql.DB
}

func startPreviousMigration(t *testing.T, arguments ...string) *previousMigration {
	t.Parallel()
	binaryPath := clustertest.GetPreviousBinaryPath(t)
	server := mysqltest.Start(t)
	m := &previousMigration{Cluster: clustertest.New(t, 3), t: t, source: server.Connect(t, "")}
	clustertest.Execute(t, m.source, "CREATE DATABASE shop",
		`CREATE TABLE shop.items (id INT AUTO_INCREMENT PRIMARY KEY, stock INT, padding TEXT, doubled INT AS (stock * 2) VIRTUAL,
			tripled INT AS (stock * 3) VIRTUAL, changed TIMESTAMP DEFAULT CURRENT_TIMESTAMP, KEY by_doubled (doubled))`,
		`INSERT INTO shop.items (stock, padding) WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 150)
			SELECT a.n, REPEAT(MD5(a.n * b.n), 30) FROM s a, s b`,
		"CREATE TABLE shop.notes (item_id INT, line TEXT, FOREIGN KEY (item_id) REFERENCES shop.items (id) ON DELETE CASCADE)",
		"INSERT INTO shop.notes SELECT id, 'note' FROM shop.items ORDER BY id LIMIT 20",
		"CREATE TABLE shop.totals (id INT PRIMARY KEY, total INT, negated INT AS (-total) VIRTUAL)", "INSERT INTO shop.totals (id, total) VALUES (1, 0)",
		"CREATE USER reader IDENTIFIED BY 'reader-password'", "GRANT SELECT ON shop.* TO reader")
	m.restartWith(binaryPath)
	m.RunCLI(append([]string{"migrate", "start", "--source", server.FormatURL()}, arguments...)...)
	return m
}

// restartWith crashes all nodes and starts them with another binary.
func (m *previousMigration) restartWith(binaryPath string) {
	require.NoError(m.t, m.Kill(m.t.Context()))
	for _, node := range m.Nodes {
		node.Executable = binaryPath
	}
	m.StartNodes()
}

func (m *previousMigration) upgradeNodes(expected migration.Phase) {
	m.restartWith(clustertest.GetBinaryPath(m.t))
	require.Equal(m.t, expected, m.Status().Migration.Phase)
}

func (m *previousMigration) runCommands(names ...string) {
	for _, name := range names {
		m.RunCLI("migrate", name)
	}
}

func (m *previousMigration) connectToLeader() *sql.DB {
	return clustertest.Connect(m.t, m.Leader().Endpoint, "")
}

func (m *previousMigration) writeRows(pool *sql.DB) {
	clustertest.Execute(m.t, pool, "UPDATE shop.items SET stock = stock + 1 WHERE id % 1000 = 0", "DELETE FROM shop.items ORDER BY id LIMIT 1",
		"INSERT INTO shop.items (stock) VALUES (7)", "UPDATE shop.totals SET total = total + 1")
}

func (m *previousMigration) requireSameData() {
	queries := []string{
		"SELECT * FROM shop.items", "SELECT id FROM shop.items FORCE INDEX (by_doubled) WHERE doubled = 14",
		"SELECT * FROM shop.notes", "SELECT * FROM shop.totals", "SHOW GRANTS FOR reader",
	}
	for query, actual := range computeResponses(m.t, m.Leader(), queries) {
		expected, err := tabledigest.ComputeQuery(m.t.Context(), m.source, query)
		require.NoError(m.t, err)
		require.Equal(m.t, expected, actual, query)
	}
	m.RunCLI("member", "check")
}

func (m *previousMigration) requireCutoverAndRollback() {
	m.writeRows(m.source)
	m.runCommands("wait", "verify", "cutover")
	m.requireRollback()
}

func (m *previousMigration) requireRollback() {
	m.writeRows(m.connectToLeader())
	m.runCommands("rollback")
	m.requireSameData()
}

func TestLoadOfPreviousReleaseContinues(t *testing.T) {
	m := startPreviousMigration(t, "--max-rate", "500KB")
	clustertest.WaitUntil(t, func() error {
		status := m.Status().Migration
		if status.Load != nil {
			for _, table := range status.Load.Tables {
				if table.Complete {
					return nil
				}
			}
		}
		return fmt.Errorf("no table is complete: %+v", status)
	})
	m.writeRows(m.source)
	m.upgradeNodes(migration.PhaseLoading)
	m.RunCLI("migrate", "throttle", "--max-rate", "0")
	m.requireCutoverAndRollback()
}

func TestStreamOfPreviousReleaseContinues(t *testing.T) {
	m := startPreviousMigration(t)
	m.runCommands("wait")
	m.writeRows(m.source)
	m.upgradeNodes(migration.PhaseFollowing)
	m.requireCutoverAndRollback()
}

func TestReverseStreamOfPreviousReleaseContinues(t *testing.T) {
	m := startPreviousMigration(t)
	m.runCommands("wait", "cutover")
	m.writeRows(m.connectToLeader())
	// The source refuses this table on a channel that does not override the variable.
	clustertest.Execute(t, m.source, "SET GLOBAL sql_require_primary_key = ON", "STOP REPLICA", "START REPLICA")
	clustertest.Execute(t, m.connectToLeader(), "CREATE TABLE shop.keyless (n INT)")
	m.upgradeNodes(migration.PhaseCompleted)
	m.requireRollback()
}

func TestRollbackOfPreviousReleaseStaysFenced(t *testing.T) {
	m := startPreviousMigration(t)
	m.requireCutoverAndRollback()
	m.upgradeNodes(migration.PhaseRolledBack)
	for _, statement := range []string{"SET GLOBAL read_only = OFF", "DELETE FROM shop.totals"} {
		err := sqlclient.Execute(t.Context(), m.connectToLeader(), statement)
		require.EqualValues(t, sqlerror.OptionPrevents, sqlclient.GetErrorNumber(err), statement)
	}
	m.requireSameData()
	m.writeRows(m.source)
	m.runCommands("resume")
	m.requireCutoverAndRollback()
}
