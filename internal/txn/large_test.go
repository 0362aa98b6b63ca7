package txn_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/txn"
)

// newSpillingFixture returns a fixture in which every transaction is on disk and commits as files.
func newSpillingFixture(t *testing.T) *fixture {
	f := newFixture(t, twoRows...)
	f.manager = txn.NewManager(f.Pipeline, 0)
	return f
}

func (f *fixture) listTemporaryFiles() []os.DirEntry {
	entries, err := os.ReadDir(filepath.Dir(f.Log.NewFilePath()))
	require.NoError(f.t, err)
	return entries
}

func TestLargeTransactionIsOrderedLikeAnyOther(t *testing.T) {
	f := newSpillingFixture(t)
	first, second := f.begin(repeatableRead), f.begin(repeatableRead)
	require.NoError(t, first.add(10, 1))
	require.NoError(t, first.insert(row{id: 70, code: 7}))
	blocked := f.startBlocked(func() error { return second.add(10, 1) })
	require.NoError(t, first.commit())
	require.NoError(t, <-blocked)
	require.NoError(t, second.commit())
	require.Equal(t, []row{{10, 102, 1}, {20, 200, 2}, {70, 0, 7}}, f.listRows())

	f.ChangeLeader(t)
	last, err := f.begin(repeatableRead).UpdateAutoIncrement(t.Context(), f.table, func(last uint64) (uint64, error) { return last, nil })
	require.NoError(t, err)
	require.EqualValues(t, 70, last)
}

func TestSpilledTransactionThatFitsALogEntryKeepsEveryRow(t *testing.T) {
	// A transaction may have a quarter of the budget. The changes exceed that only with their overhead in memory.
	const memoryBudget, rowCount = 64 << 10, 100
	f := newFixture(t)
	f.manager = txn.NewManager(f.Pipeline, memoryBudget)
	writer := f.begin(repeatableRead)
	expected := make([]row, rowCount)
	for index := range expected {
		expected[index] = row{id: index + 1, code: index + 1}
		require.NoError(t, writer.insert(expected[index]))
	}
	require.NotEmpty(t, f.listTemporaryFiles())
	require.NoError(t, writer.commit())
	require.Equal(t, expected, f.listRows())
}

func TestRefusedLargeTransactionLeavesNothing(t *testing.T) {
	f := newSpillingFixture(t)
	deposed := f.begin(repeatableRead)
	require.NoError(t, deposed.add(10, 1))
	f.ChangeLeader(t)
	require.ErrorIs(t, deposed.commit(), txn.ErrLeaderChanged)

	fenced := f.begin(repeatableRead)
	require.NoError(t, fenced.add(10, 1))
	f.commitInternally(&logentry.Transaction{AccessPolicy: &logentry.AccessPolicy{Mode: logentry.AccessReadOnly, Databases: []string{"d"}}})
	require.True(t, sqlerror.HasNumber(fenced.commit(), sqlerror.OptionPrevents))
	require.Equal(t, twoRows, f.listRows())
	require.Empty(t, f.listTemporaryFiles())
}

func TestFailureOfTemporaryStorageRollsTheTransactionBack(t *testing.T) {
	f := newSpillingFixture(t)
	c := f.begin(repeatableRead)
	require.NoError(t, c.add(10, 1))
	require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(f.Log.NewFilePath()), f.listTemporaryFiles()[0].Name())))
	err := c.runStatement(func(ctx context.Context) (err error) {
		for id := 100; id < 100_000 && err == nil; id++ {
			_, err = c.Insert(ctx, f.table, row{id: id}.encode(), txn.LockShared)
		}
		return err
	})
	require.ErrorContains(t, err, "temporary storage")
	require.False(t, c.IsActive())
	require.Equal(t, twoRows, f.listRows())
}
