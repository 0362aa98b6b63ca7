package commit_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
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

// limitedSpace has spareBytes for changes, and sends each size that it refuses to rejectedSizes if that has capacity.
type limitedSpace struct {
	spareBytes    atomic.Int64
	rejectedSizes chan int64
}

func (s *limitedSpace) CheckDeletion(byteCount int64) error { return s.CheckGrowth(byteCount) }

func (s *limitedSpace) CheckGrowth(byteCount int64) error {
	if byteCount <= s.spareBytes.Load() {
		return nil
	}
	select {
	case s.rejectedSizes <- byteCount:
	default:
	}
	return commit.ErrDiskFull
}

func TestConcurrentLargeTransactionsDoNotShareSpareSpace(t *testing.T) {
	const rowSize, spareBytes = 1000, 1500
	errSubmission := errors.New("the submission failed")
	for name, test := range map[string]struct {
		firstError, expectedError error
		remainingBytes            int64
	}{
		"the first takes the space":  {nil, commit.ErrDiskFull, spareBytes - rowSize},
		"the first leaves the space": {nil, nil, spareBytes},
		"the first fails":            {errSubmission, nil, spareBytes},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node, space := committest.Start(t), &limitedSpace{rejectedSizes: make(chan int64, 1)}
			table, epoch := commitNumberedTables(t, node, 1), node.WaitForEpoch(t)
			space.spareBytes.Store(spareBytes)
			node.Pipeline.SetSpaceChecker(space)
			var rows []logentry.RowChange
			for id := uint64(1); len(logentry.AppendBody(nil, rows, nil)) < rowSize; id++ {
				rows = append(rows, logentry.RowChange{TableID: table.ID, Key: rowcodec.AppendRowIDKey(nil, table, id), After: rowcodec.AppendRow(nil, table, nil)})
			}
			submitRows := func(submit commit.SubmitFunc) error {
				_, err := epoch.SubmitLarge(t.Context(), commit.LargeTransaction{
					VisitRows: func(visit func([]logentry.RowChange) error) error { return visit(rows) }, Submit: submit,
				})
				return err
			}
			secondResult := make(chan error, 1)
			err := submitRows(func(ctx context.Context, transaction *logentry.Transaction) (*commit.Future, error) {
				go func() { secondResult <- submitRows(epoch.Submit) }()
				select {
				case err := <-secondResult:
					t.Fatalf("the second transaction did not wait for the reservation of the first: %v", err)
				case size := <-space.rejectedSizes:
					require.GreaterOrEqual(t, size, int64(2*rowSize))
				}
				if space.spareBytes.Store(test.remainingBytes); test.firstError != nil {
					return nil, test.firstError
				}
				return epoch.Submit(ctx, transaction)
			})
			require.ErrorIs(t, err, test.firstError)
			require.ErrorIs(t, <-secondResult, test.expectedError)
		})
	}
}
