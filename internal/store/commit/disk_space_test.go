package commit_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/storage"
)

type injectedSpace struct{ isSufficient atomic.Bool }

func (*injectedSpace) CheckDeletion(int64) error { return nil }

func (s *injectedSpace) CheckGrowth(int64) error {
	if s.isSufficient.Load() {
		return nil
	}
	return commit.ErrDiskFull
}

func TestLowDiskSpaceRefusesClientsAndDelaysTheMigration(t *testing.T) {
	node, space := committest.Start(t), &injectedSpace{}
	node.Pipeline.SetSpaceChecker(space)
	epoch := node.WaitForEpoch(t)
	writeKey := func(output storage.Writer) error { return output.Set(getKey(1), nil) }
	_, err := epoch.Submit(t.Context(), &logentry.Transaction{Origin: logentry.OriginClient, Rows: []logentry.RowChange{{After: []byte("row")}}})
	require.ErrorIs(t, err, commit.ErrDiskFull)
	_, err = epoch.WriteClientFiles(t.Context(), writeKey)
	require.ErrorIs(t, err, commit.ErrDiskFull)
	require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{DeleteSpans: []logentry.Span{{Start: getKey(0), End: getKey(9)}}}))

	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = epoch.WriteFiles(ctx, writeKey)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	time.AfterFunc(50*time.Millisecond, func() { space.isSufficient.Store(true) })
	require.NoError(t, epoch.Commit(t.Context(), newSet(1)))
	require.True(t, space.isSufficient.Load())
}
