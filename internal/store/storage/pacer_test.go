package storage

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// budgetModel runs a writeBudget in simulated time, beside a writer that always has output.
type budgetModel struct {
	writeBudget
	now            time.Time
	committedTotal int64
}

// measureOutput returns the MiB of each second. The disk writes at most 2,000 MiB a second.
func (m *budgetModel) measureOutput(kind outputKind, seconds int, committedMiBPerSecond float64) (rates []float64) {
	const writeSize, stepsPerSecond = 256 << 10, int(time.Second / pacingInterval)
	for range seconds {
		var written float64
		for range stepsPerSecond {
			m.now, m.committedTotal = m.now.Add(pacingInterval), m.committedTotal+int64(committedMiBPerSecond*(1<<20))/int64(stepsPerSecond)
			m.advance(m.now, m.committedTotal)
			for count := 0; count < 32 && m.trySpend(kind, writeSize, false); count++ {
				written += writeSize
			}
		}
		rates = append(rates, written/(1<<20))
	}
	return rates
}

func newBudgetModel(sublevelCount int) *budgetModel {
	return &budgetModel{writeBudget: writeBudget{sublevelCount: sublevelCount}, now: time.Unix(1e9, 0)}
}

func TestFlushIsPacedAtTwiceTheRateOfCommits(t *testing.T) {
	for _, commitRate := range []float64{1, 30, 900} {
		require.InEpsilon(t, 24+2*commitRate, newBudgetModel(100).measureOutput(flushOutput, 2, commitRate)[1], 0.02)
	}
	require.EqualValues(t, 2000, newBudgetModel(0).measureOutput(flushOutput, 1, 0)[0], "an idle database is not paced")
}

func TestCompactionsSpeedUpWithTheirDebt(t *testing.T) {
	for sublevelCount, expected := range map[int]float64{1: 44, dueSublevelCount: 44, dueSublevelCount + 4: 176, unpacedSublevelCount: 2000} {
		require.InEpsilon(t, expected, newBudgetModel(sublevelCount).measureOutput(compactionOutput, 2, 10)[1], 0.02, "%d sublevels", sublevelCount)
	}
	// Debt below L0 shows as compactions that are never idle.
	model := newBudgetModel(1)
	require.Greater(t, model.measureOutput(compactionOutput, 180, 10)[179], 400.0)
	model.measureOutput(flushOutput, 180, 10)
	require.InEpsilon(t, 44, model.measureOutput(compactionOutput, 2, 10)[1], 0.02)
}

func TestPauseEarnsNoBurst(t *testing.T) {
	model := newBudgetModel(1)
	model.measureOutput(flushOutput, 1, 30)
	model.now, model.committedTotal = model.now.Add(time.Minute), model.committedTotal+1<<30
	require.InEpsilon(t, 24+2*30, model.measureOutput(flushOutput, 1, 30)[0], 0.05)
}

func TestNoCallerWaitsForAnExhaustedBudget(t *testing.T) {
	db, err := Open("db", Options{FS: vfs.NewMem(), MemoryBudget: 2 << 20, PacesWrites: true, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) }})
	require.NoError(t, err)
	for round := range 500 {
		db.pacer.mutex.Lock()
		db.pacer.budget.credits, db.pacer.budget.updateTime = [2]float64{-1e15, -1e15}, time.Now()
		db.pacer.budget.lastCommitTime = time.Now()
		db.pacer.mutex.Unlock()
		batch := db.NewBatch(0)
		require.NoError(t, batch.Set([]byte{FirstDataByte, byte(round)}, make([]byte, 20<<10)))
		require.NoError(t, db.Commit(batch))
	}
	require.NoError(t, errors.Join(db.Flush(), db.ReclaimSpace(t.Context()), db.Close()))
}
