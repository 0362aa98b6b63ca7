package migration_test

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

// Each fault returns once the cluster is complete again.
var promotionFaults = map[string]func(k *takeover, leader *localcluster.Process){
	"kill_leader": func(k *takeover, leader *localcluster.Process) {
		require.NoError(k.t, leader.Kill(k.t.Context()))
		clustertest.Restart(k.t, leader)
	},
	"pause_leader": func(k *takeover, leader *localcluster.Process) {
		require.NoError(k.t, leader.Signal(syscall.SIGSTOP))
		time.Sleep(1500 * time.Millisecond)
		require.NoError(k.t, leader.Signal(syscall.SIGCONT))
	},
	"kill_all": func(k *takeover, _ *localcluster.Process) {
		for _, node := range k.Nodes {
			require.NoError(k.t, node.Kill(k.t.Context()))
		}
		k.StartNodes()
	},
}

// The checks hold wherever the fault falls: before, during or after the promotion.
func TestPromotionUnderFaultsLosesNoWrite(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for _, name := range slices.Sorted(maps.Keys(promotionFaults)) {
		t.Run(name, func(t *testing.T) {
			k := newUpstreamLoss(t)
			writes := startRecordedWrites(k)
			leader := k.Leader()
			wait := k.startCLI("migrate", "promote", "--external-fence", "--accept-data-loss")
			delay := time.Duration(random.IntN(600)) * time.Millisecond
			t.Logf("injecting the fault after %v", delay)
			time.Sleep(delay)
			promotionFaults[name](k, leader)
			if _, err := wait(); err != nil && writes.acknowledgedCount.Load() == 0 {
				clustertest.WaitUntil(t, func() error {
					_, err := k.TryCLI("migrate", "promote", "--external-fence", "--accept-data-loss")
					return err
				})
			}
			earlierCount := writes.acknowledgedCount.Load()
			k.waitForStatus(func(status migration.Status) bool {
				return status.Phase == migration.PhaseCompleted && writes.acknowledgedCount.Load() > earlierCount
			})
			writes.stopAndCheck(k)
		})
	}
}

const sourceEntryCount = 20

// newUpstreamLoss returns three nodes that have every transaction of a source that was then killed.
func newUpstreamLoss(t *testing.T) *takeover {
	upstream := clustertest.StartUpstream(t)
	k := newTakeover(t, upstream.Endpoint, 3)
	k.createLedger()
	k.follow()
	k.RunCLI("migrate", "verify")
	k.writeEntries(k.source, sourceEntryCount)
	k.requireCaughtUp()
	require.NoError(t, upstream.Kill(t.Context()))
	return k
}

// recordedWrites inserts entries with distinct notes through every node.
type recordedWrites struct {
	// expectedCounts maps a note to 1 if its write was acknowledged, and to 0 if it was refused.
	expectedCounts              sync.Map
	lastNote, acknowledgedCount atomic.Int64
	stopFunctions               []func()
}

func startRecordedWrites(k *takeover) *recordedWrites {
	w := &recordedWrites{}
	for _, node := range k.Nodes {
		pool := k.connect(node)
		w.stopFunctions = append(w.stopFunctions, repeatInBackground(k.t, func() error {
			ctx, cancel := context.WithTimeout(k.t.Context(), 20*time.Second)
			defer cancel()
			note := strconv.FormatInt(w.lastNote.Add(1), 10)
			if _, err := pool.ExecContext(ctx, "INSERT INTO entries (note) VALUES ("+note+")"); err == nil {
				w.expectedCounts.Store(note, 1)
				w.acknowledgedCount.Add(1)
			} else if sqlclient.GetErrorNumber(err) == errorReadOnly {
				w.expectedCounts.Store(note, 0)
			}
			return nil
		}))
	}
	return w
}

func (w *recordedWrites) stopAndCheck(k *takeover) {
	for _, stop := range w.stopFunctions {
		stop()
	}
	w.expectedCounts.Store("entry", sourceEntryCount)
	for _, node := range k.Nodes {
		pool, counts := k.connect(node), map[any]int{}
		var notes []string
		clustertest.WaitUntil(k.t, func() (err error) {
			notes, err = sqlclient.QueryColumn(k.t.Context(), pool, "SELECT note FROM entries")
			return err
		})
		for _, note := range notes {
			counts[note]++
		}
		for note, expected := range w.expectedCounts.Range {
			require.Equal(k.t, expected, counts[note], "rows with note %s on %s", note, node.Address)
		}
	}
}
