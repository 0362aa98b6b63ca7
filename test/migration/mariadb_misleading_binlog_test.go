//go:build mysql

package migration_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestMariaDBSnapshotWaitsForASemisynchronousCommitBeforeARotation(t *testing.T) {
	k := newMySQLTakeover(t, 1, mysqltest.MariaDB)
	k.execute("CREATE TABLE numbers (id INT PRIMARY KEY)", "SET GLOBAL max_binlog_size = 4096, GLOBAL rpl_semi_sync_master_wait_point = AFTER_SYNC, "+
		"GLOBAL rpl_semi_sync_master_timeout = 600000, GLOBAL rpl_semi_sync_master_enabled = ON")
	// No replica acknowledges this commit, which also fills its binlog file.
	var writer errgroup.Group
	writer.Go(func() error {
		return sqlclient.Execute(t.Context(), k.source, "INSERT INTO numbers SELECT seq FROM seq_1_to_3000")
	})
	k.waitForCondition(k.source, "COUNT(*) FROM information_schema.PROCESSLIST WHERE STATE LIKE 'Waiting for semi-sync ACK%'")
	k.startMigration()
	clustertest.WaitUntil(t, func() error {
		if log := k.Leader().ReadLogTail(); !strings.Contains(log, "load interrupted") && !strings.Contains(log, "load published") {
			return errors.New("the load has not tried to open a snapshot")
		}
		return nil
	})
	k.execute("SET GLOBAL rpl_semi_sync_master_enabled = OFF")
	require.NoError(t, writer.Wait())
	k.RunCLI("migrate", "wait")
	require.Equal(t, "3000", queryValue(t, k.connect(k.Leader()), "SELECT COUNT(*) FROM numbers"))
}

func TestMariaDBLoggedStatementsWithAnotherEffectOnTheSource(t *testing.T) {
	k := newMySQLTakeover(t, 1, mysqltest.MariaDB)
	k.execute("CREATE TABLE imported (id INT PRIMARY KEY)", "CREATE TABLE replaced (id INT PRIMARY KEY)", "INSERT INTO replaced VALUES (1)")
	k.follow()
	k.RunCLI("migrate", "verify")
	session := k.openSession(k.source)
	require.Error(t, sqlclient.Execute(t.Context(), session, "CREATE OR REPLACE TABLE replaced (id INT PRIMARY KEY) SELECT 1 AS id UNION ALL SELECT 1"))
	k.requireRecopied()
	require.Equal(t, "0", queryValue(t, k.connect(k.Leader()), "SELECT COUNT(*) FROM information_schema.TABLES WHERE TABLE_NAME = 'replaced'"))

	// This statement is logged, and keeps the table.
	k.execute("DROP SEQUENCE IF EXISTS imported")
	k.requireRecopied()

	// The error also undoes the first insert, which stays in the binlog.
	recopyCount := k.Status().Migration.RecopyCount
	clustertest.Execute(t, session, "SET unique_checks = 0, foreign_key_checks = 0", "BEGIN", "INSERT INTO imported VALUES (1), (2)")
	require.Error(t, sqlclient.Execute(t.Context(), session, "INSERT INTO imported VALUES (3), (1)"))
	clustertest.Execute(t, session, "COMMIT")
	require.Equal(t, "0", queryValue(t, k.source, "SELECT COUNT(*) FROM imported"))
	k.waitForStatus(func(status migration.Status) bool { return status.RecopyCount > recopyCount })
	k.requireRecopied()
}

func TestMariaDBRenameOfATemporaryTableKeepsTheHiddenOne(t *testing.T) {
	k := newMySQLTakeover(t, 1, mysqltest.MariaDB)
	k.createLedger()
	k.follow()
	k.execute("CREATE TABLE shadow LIKE entries")
	k.requireRecopied()
	recopyCount := k.Status().Migration.RecopyCount
	k.execute("RENAME TABLE entries TO former, shadow TO entries", "DROP TABLE former", "SET STATEMENT lock_wait_timeout = 5 FOR SET STATEMENT max_statement_time = 9 FOR TRUNCATE entries",
		"SET sql_mode = ORACLE", "TRUNCATE TABLE entries REUSE STORAGE", "TRUNCATE entries DROP STORAGE")
	k.requireCaughtUp()
	require.Equal(t, recopyCount, k.Status().Migration.RecopyCount)

	k.execute("CREATE TEMPORARY TABLE totals (id INT)", "RENAME TABLE totals TO renamed")
	k.writeEntries(k.source, 2)
	k.requireRecopied()
	k.RunCLI(mariaDBCutover...)
}
