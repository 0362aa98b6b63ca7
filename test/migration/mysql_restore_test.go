//go:build mysql

package migration_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/node/archive"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func (k *takeover) waitUntilArchived() (status *archive.Status) {
	startTime := time.Now()
	clustertest.WaitUntil(k.t, func() error {
		if status = k.Status().Archive; status == nil || !status.RecoveryTime.After(startTime) {
			return fmt.Errorf("the archive has not reached %s: %+v", startTime, status)
		}
		return nil
	})
	return status
}

func TestRestorePastAnAbortedRollbackIsCompleted(t *testing.T) {
	const drainFailpoint = "rollback-before-drain"
	k, location := newMySQLTakeover(t, 1), t.TempDir()
	k.execute("CREATE TABLE orders (id INT PRIMARY KEY)")
	k.follow()
	k.RunCLI("migrate", "cutover")
	k.armFailpoint(drainFailpoint, failpoint.WaitAction)
	waitForRollback := k.startCLI("migrate", "rollback", "--timeout", "2m")
	k.waitForFailpoint(drainFailpoint)
	k.RunCLI("archive", "enable", "--to", location, "--ship-interval=100ms")
	generation := k.waitUntilArchived().LastBackup.Generation
	waitForAbort := k.startCLI("migrate", "abort")
	k.waitForStatus(func(status migration.Status) bool { return status.Phase == migration.PhaseCompleted })
	k.disarmFailpoint(drainFailpoint + failpoint.WaitingSuffix)
	_, err := waitForAbort()
	require.NoError(t, err)
	_, err = waitForRollback()
	require.Error(t, err)
	clustertest.Execute(t, k.connect(k.Leader()), "INSERT INTO orders VALUES (1)")
	k.waitUntilArchived()

	restored := clustertest.New(t, 1)
	clustertest.RunCLI(t, clustertest.AppendNodeFlags(t, restored.Nodes[0], "restore", "--input", location, "--backup", fmt.Sprint(generation))...)
	restored.StartNodes()
	pool := clustertest.Connect(t, restored.Nodes[0].Endpoint, database)
	clustertest.Execute(t, pool, "INSERT INTO orders VALUES (2)")
	require.Equal(t, "2", queryValue(t, pool, "SELECT COUNT(*) FROM orders"))
	var phase migration.Phase
	clustertest.WaitUntil(t, func() error {
		if phase = restored.Status().Migration.Phase; phase != migration.PhaseCompleted && phase != migration.PhaseRolledBack {
			return fmt.Errorf("the restored migration is in phase %s", phase)
		}
		return nil
	})
	require.Equal(t, migration.PhaseCompleted, phase)
}
