//go:build mysql

package migration_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBinlogResetStopsStreamOnlyIfGTIDsAreReused(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.follow()
	resetAndResume := func(purged string, transactionCount int) {
		k.writeEntries(k.source, 1)
		k.requireCaughtUp()
		k.RunCLI("migrate", "pause")
		k.execute("SET @executed = @@global.gtid_executed, @purged = @@global.gtid_purged", "RESET BINARY LOGS AND GTIDS", "SET GLOBAL gtid_purged = "+purged)
		k.writeEntries(k.source, transactionCount)
		k.RunCLI("migrate", "resume")
	}
	resetAndResume("@executed", 1)
	k.requireCaughtUp()
	k.RunCLI("migrate", "pause")
	k.execute("FLUSH BINARY LOGS", "PURGE BINARY LOGS BEFORE NOW() + INTERVAL 1 DAY")
	k.RunCLI("migrate", "resume")
	resetAndResume("@purged", 10)
	k.waitForFailure("its binlog was reset")
	require.Equal(t, "3", queryValue(t, k.connect(k.Leader()), "SELECT COUNT(*) FROM entries"))
}
