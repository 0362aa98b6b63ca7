//go:build mysql

package migration_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestFinishTakesOnlyACompletelyMigratedSourceOffline(t *testing.T) {
	t.Parallel()
	const errorOfflineMode, errorAccountLocked, offlineNote = 3032, 3118, "now accepts only accounts"
	for name, scenario := range map[string]struct {
		mysqldOptions, startFlags, cutoverFlags, finishFlags []string
		expectedText                                         string
		expectedLoginError                                   int
		expectedReadOnlyDatabases                            []string
	}{
		"8.4":               {expectedText: offlineNote, expectedLoginError: errorOfflineMode, expectedReadOnlyDatabases: []string{"shop", "other"}},
		"5.7":               {mysqldOptions: []string{mysqltest.MySQL57}, expectedText: offlineNote, expectedLoginError: errorOfflineMode},
		"no reverse stream": {startFlags: []string{"--databases", "shop,other"}, cutoverFlags: []string{"--no-reverse-stream"}, expectedText: offlineNote, expectedLoginError: errorOfflineMode, expectedReadOnlyDatabases: []string{"shop", "other"}},
		"other database":    {startFlags: []string{"--databases", "shop"}, expectedText: "database `other` was not migrated", expectedReadOnlyDatabases: []string{"shop"}},
		"excluded table":    {startFlags: []string{"--exclude-tables", "other.notes"}, expectedText: "it has excluded tables", expectedReadOnlyDatabases: []string{"shop"}},
		"flag":              {finishFlags: []string{"--keep-source-readable"}, expectedText: "completed", expectedReadOnlyDatabases: []string{"shop", "other"}},
	} {
		t.Run(name, func(t *testing.T) {
			k := newMySQLTakeover(t, 1, scenario.mysqldOptions...)
			k.execute("CREATE DATABASE other", "CREATE TABLE other.notes (id INT PRIMARY KEY)", "CREATE USER app IDENTIFIED BY 'secret'")
			k.follow(scenario.startFlags...)
			k.RunCLI(append([]string{"migrate", "cutover", "--source-restarts-read-only"}, scenario.cutoverFlags...)...)
			require.Contains(t, k.RunCLI(append([]string{"migrate", "finish"}, scenario.finishFlags...)...), scenario.expectedText)
			require.Equal(t, scenario.expectedLoginError, k.tryLoginAt(k.sourceEndpoint, "app", "secret"))
			if scenario.expectedReadOnlyDatabases != nil {
				k.requireReadOnlyDatabases(scenario.expectedReadOnlyDatabases...)
			} else {
				k.execute("SET GLOBAL offline_mode = OFF")
				require.Equal(t, errorAccountLocked, k.tryLoginAt(k.sourceEndpoint, "app", "secret"))
			}
		})
	}
}

func TestRollbackRestoresTheRunningAndThePersistedSuperReadOnly(t *testing.T) {
	const fenceQuery = "SELECT CONCAT(@@global.super_read_only, ',', IFNULL(MAX(VARIABLE_VALUE), 'none')) " +
		"FROM performance_schema.persisted_variables WHERE VARIABLE_NAME = 'super_read_only'"
	k := newMySQLTakeover(t, 1)
	k.follow()
	for _, statements := range [][]string{
		{"SET GLOBAL super_read_only = ON"},
		{"SET PERSIST super_read_only = OFF", "SET GLOBAL super_read_only = ON"},
		{"SET PERSIST super_read_only = OFF"},
		{"SET PERSIST super_read_only = ON"},
		{"SET GLOBAL super_read_only = OFF"},
	} {
		k.execute(statements...)
		expected := queryValue(t, k.source, fenceQuery)
		k.RunCLI("migrate", "cutover")
		require.Equal(t, "1,ON", queryValue(t, k.source, fenceQuery))
		k.RunCLI("migrate", "rollback")
		require.Equal(t, expected, queryValue(t, k.source, fenceQuery), statements)
	}
}

func TestFinishLocksTheStaleReadersOfASourceThatStaysReadable(t *testing.T) {
	const errorAccountLocked = 3118
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		k.createLedger()
		k.execute("CREATE DATABASE other", "CREATE USER app IDENTIFIED BY 'secret', clerk IDENTIFIED BY 'secret', mixed IDENTIFIED BY 'secret', monitor IDENTIFIED BY 'secret'",
			"GRANT SELECT ON shop.* TO app, mixed, monitor", "GRANT SELECT (id) ON shop.entries TO clerk", "GRANT SELECT ON other.* TO mixed", "GRANT PROCESS ON *.* TO monitor")
		// The grant of wildcard also covers my-shop, which is not migrated.
		k.execute("CREATE DATABASE my_shop", "CREATE DATABASE `my-shop`", "CREATE USER wildcard IDENTIFIED BY 'secret', literal IDENTIFIED BY 'secret'",
			"GRANT SELECT ON my_shop.* TO wildcard", "GRANT SELECT ON `my\\_shop`.* TO literal")
		k.follow("--databases", database+",my_shop")
		k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
		endpoint := k.sourceEndpoint
		endpoint.User, endpoint.Password = "app", "secret"
		session := k.openSession(clustertest.Connect(t, endpoint, database))
		require.Contains(t, k.RunCLI("migrate", "finish"), "ACCOUNT UNLOCK")
		for user, expected := range map[string]int{"app": errorAccountLocked, "clerk": errorAccountLocked, "literal": errorAccountLocked, "mixed": 0, "monitor": 0, "wildcard": 0} {
			require.Equal(t, expected, k.tryLoginAt(k.sourceEndpoint, user, "secret"), user)
		}
		_, err := session.ExecContext(t.Context(), "SELECT * FROM entries")
		require.Error(t, err)
	})
}

func TestFinishDoesNotReportAnOfflineModeThatItCannotSet(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.execute("CREATE USER migrator IDENTIFIED BY 'migrator-secret'",
		"GRANT SELECT, SHOW VIEW, TRIGGER, EVENT, RELOAD, LOCK TABLES, PROCESS, REPLICATION SLAVE, REPLICATION CLIENT, CREATE TEMPORARY TABLES, XA_RECOVER_ADMIN ON *.* TO migrator")
	k.sourceEndpoint.User, k.sourceEndpoint.Password = "migrator", "migrator-secret"
	k.follow()
	k.RunCLI("migrate", "cutover", "--external-fence", "--no-reverse-stream")
	output := k.RunCLI("migrate", "finish")
	require.Contains(t, output, "the source stays readable")
	require.NotContains(t, output, "now accepts only accounts")
}

func TestFinishRefusesToLeaveStaleRowsToAGlobalReader(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		const errorAccountLocked = 3118
		k.createLedger()
		k.execute("CREATE DATABASE other", "CREATE USER reports, app IDENTIFIED BY 'secret'", "GRANT SELECT ON *.* TO reports", "GRANT SELECT ON shop.* TO app")
		k.follow("--databases", database)
		k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
		k.requireRejection("stale rows to `reports`@`%`, with", "migrate", "finish")
		k.RunCLI("migrate", "finish", "--accept-stale-reads")
		require.Equal(t, errorAccountLocked, k.tryLoginAt(k.sourceEndpoint, "app", "secret"))
	})
}
