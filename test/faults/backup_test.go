package faults

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/workload"
)

// A fault may fail a backup. Each one that succeeds must restore a state from its own duration.
func TestBackupsUnderFaults(t *testing.T) {
	runExtendedSeeds(t, func(t *testing.T, seed uint64, faults faultSet) {
		const backupPause = 500 * time.Millisecond
		nemesis, _ := startNemesis(t, seed, faults, startUpstreamSource(t))
		ctx, cancel := context.WithTimeout(t.Context(), takeoverTimeout)
		defer cancel()
		dataset, tokens := workload.NewDataset(seed, 8<<20), &tokenRecorder{}
		require.NoError(t, dataset.Populate(ctx, nemesis.Nodes[0].Endpoint, nil))
		clustertest.Execute(t, clustertest.Connect(t, nemesis.Nodes[0].Endpoint, ""), append([]string{"CREATE DATABASE " + eventsDatabase}, createTokenObjects...)...)
		stopClients := tokens.startClients(ctx, nemesis.Endpoints(), seed, tokenStatements)
		defer stopClients()

		type backup struct {
			directory  string
			start, end time.Time
		}
		var backups []backup
		var group errgroup.Group
		faultContext, endFaults := context.WithCancel(ctx)
		group.Go(func() error {
			defer endFaults()
			return nemesis.InjectFaults(ctx, migration.PhaseCompleted)
		})
		for poll.Sleep(faultContext, backupPause) == nil {
			taken := backup{directory: filepath.Join(t.TempDir(), "backup"), start: time.Now()}
			arguments := []string{"backup", "--output", taken.directory}
			if len(backups)%2 == 1 {
				arguments = append(arguments, "--previous", backups[len(backups)-1].directory)
			}
			output, err := nemesis.TryCLI(arguments...)
			if taken.end = time.Now(); err == nil {
				backups = append(backups, taken)
			} else {
				nemesis.logf("a backup failed: %s", output)
			}
		}
		require.NoError(t, group.Wait())
		stopClients()
		require.NoError(t, tokens.checkFinalState(ctx, nemesis.Nodes[0].Endpoint))
		require.NotEmpty(t, backups)
		for index, taken := range backups {
			t.Run(fmt.Sprint("backup", index), func(t *testing.T) {
				restored := clustertest.New(t, 1)
				clustertest.RunCLI(t, clustertest.AppendNodeFlags(t, restored.Nodes[0], "restore", "--input", taken.directory)...)
				restored.StartNodes()
				require.NoError(t, tokens.checkState(t.Context(), restored.Nodes[0].Endpoint, taken.start, taken.end))
				_, err := dataset.Check(t.Context(), restored.Nodes[0].Endpoint, nil)
				require.NoError(t, err)
			})
		}
	})
}
