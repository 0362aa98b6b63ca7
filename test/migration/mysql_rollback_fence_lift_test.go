//go:build mysql

package migration_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestLateReaderLeavesOnlyItsDatabaseToTheRollbackFreeze(t *testing.T) {
	const databaseCount = fence.MaintenanceBatchSize + 5
	k, _ := newRestartableTakeover(t, 1)
	for index := range databaseCount {
		k.execute(fmt.Sprintf("CREATE DATABASE d%03d", index))
	}
	busyDatabase := fmt.Sprintf("d%03d", databaseCount-3)
	k.execute("CREATE TABLE " + busyDatabase + ".reports (id INT PRIMARY KEY)")
	k.follow()
	k.RunCLI("migrate", "cutover")
	k.waitForCondition(k.source, fmt.Sprintf("(SELECT COUNT(*) FROM information_schema.SCHEMATA_EXTENSIONS WHERE OPTIONS <> '') > %d AND @@init_slave = ''", databaseCount))
	k.armFailpoint("during-maintenance", failpoint.WaitAction)
	k.armFailpoint("rollback-before-drain", failpoint.WaitAction)
	wait := k.startCLI("migrate", "rollback", "--timeout", "2m")
	k.waitForFailpoint("during-maintenance")
	clustertest.Execute(t, k.openSession(clustertest.Connect(t, k.sourceEndpoint, busyDatabase)), "BEGIN", "SELECT * FROM reports")
	k.releaseFailpoint("during-maintenance")
	k.waitForFailpoint("rollback-before-drain")
	readOnlyDatabases := k.listReadOnlyDatabases()
	k.releaseFailpoint("rollback-before-drain")
	output, err := wait()
	require.NoError(t, err, output)
	require.Equal(t, []string{busyDatabase}, readOnlyDatabases)
}

func TestRollbackLiftsASlowFenceBeforeItsFreeze(t *testing.T) {
	const batchCount, timeout = 8, 8 * time.Second
	const triggerCount = "(SELECT COUNT(*) FROM information_schema.TRIGGERS WHERE TRIGGER_SCHEMA = 'slow')"
	const tableCount = batchCount * (fence.MaintenanceBatchSize / 3)
	k := newMySQLTakeover(t, 1, mysqltest.MySQL57)
	k.execute("CREATE DATABASE slow")
	for index := range tableCount {
		k.execute(fmt.Sprintf("CREATE TABLE slow.t%d (id INT PRIMARY KEY)", index))
	}
	k.follow()
	k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
	k.waitForCondition(k.source, fmt.Sprintf("%s = %d AND @@init_slave = ''", triggerCount, 3*tableCount))
	k.armFailpoint("during-maintenance", failpoint.WaitAction)
	k.armFailpoint("rollback-before-drain", failpoint.WaitAction)
	wait := k.startCLI("migrate", "rollback", "--timeout", timeout.String())
	// Together, these delays exceed the two timeouts of the checks.
	for range batchCount - 2 {
		k.waitForFailpoint("during-maintenance")
		time.Sleep(timeout * 3 / batchCount)
		k.releaseFailpoint("during-maintenance")
		k.armFailpoint("during-maintenance", failpoint.WaitAction)
	}
	k.waitForFailpoint("during-maintenance")
	k.releaseFailpoint("during-maintenance")
	k.waitForFailpoint("rollback-before-drain")
	require.Equal(t, "0", queryValue(t, k.source, "SELECT "+triggerCount))
	k.releaseFailpoint("rollback-before-drain")
	output, err := wait()
	require.NoError(t, err, output)
}
