package txn_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/txn"
)

// overlappingReaders has readers on another node that last for duration each. A new one starts when the previous one ends, unless its name is marked.
type overlappingReaders struct {
	txn.Peers
	duration time.Duration

	mutex       sync.Mutex
	readerCount uint64
	startTime   time.Time
}

func (r *overlappingReaders) ListReaders(_ context.Context, query txn.ReaderQuery) []txn.Reader {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.startTime) >= r.duration {
		if query.MarksNames {
			return nil
		}
		r.readerCount, r.startTime = r.readerCount+1, time.Now()
	}
	return []txn.Reader{{SessionID: 2, SequenceNumber: r.readerCount}}
}

func TestDDLWaitsForOnlyTwoOfOverlappingReaders(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	readers := &overlappingReaders{duration: 600 * time.Millisecond}
	f.manager.SetPeers(readers)
	release, err := f.manager.NewSession(1).LockWithoutReaders(t.Context(), []txn.TableLock{{Database: "d", Name: "t", Exclusive: true}}, time.Minute, nil)
	require.NoError(t, err)
	release()
	require.Equal(t, uint64(2), readers.readerCount)
}

var schemaChangeNames = []txn.TableLock{{Database: "d", Name: "t", Exclusive: true}}

func requestReadLocks(ctx context.Context, manager *txn.Manager, memberID uint64) (txn.ReadGrant, error) {
	return manager.AcquireReadLocks(ctx, txn.ReadLockRequest{SessionID: 9, Names: schemaChangeNames, MemberID: memberID})
}

// idleMembers has the members 1 to 3 without readers. It calls onPoll for each poll that marks names, and afterQuery after each such query.
type idleMembers struct {
	txn.Peers
	onPoll     func(memberID uint64) error
	afterQuery func()
}

func (m idleMembers) ListReaders(_ context.Context, query txn.ReaderQuery) []txn.Reader {
	if query.MarksNames {
		for memberID := uint64(1); memberID <= 3; memberID++ {
			query.PollMember(memberID, func() ([]txn.Reader, error) { return nil, m.onPoll(memberID) })
		}
		m.afterQuery()
	}
	return nil
}

func TestDDLPollsAgainOnlyMembersThatMayHaveReaders(t *testing.T) {
	t.Parallel()
	for requesterID, expected := range map[uint64][]uint64{2: {1, 2, 3, 2, 3}, 0: {1, 2, 3, 1, 2, 3}} {
		f := newFixture(t)
		var polledIDs []uint64
		var isCommitted atomic.Bool
		f.manager.SetPeers(idleMembers{
			onPoll: func(memberID uint64) error {
				if !isCommitted.Load() {
					polledIDs = append(polledIDs, memberID)
				}
				return generic.IfElse(memberID == 3, context.DeadlineExceeded, nil)
			},
			afterQuery: sync.OnceFunc(func() {
				granted, err := requestReadLocks(t.Context(), f.manager, requesterID)
				require.NoError(t, err, "the first poll must block no read")
				require.False(t, granted.IsUnlocked, "the reader's node must keep its marks")
				granted.Release()
			}),
		})
		release, err := f.manager.NewSession(1).LockWithoutReaders(t.Context(), schemaChangeNames, time.Minute, nil)
		isCommitted.Store(true)
		require.NoError(t, err)
		release()
		require.Equal(t, expected, polledIDs)
	}
}

func TestDDLBlocksReadsAfterOtherDDLGivesUp(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	releaseFirst, err := f.manager.NewSession(1).ExcludeReaders(t.Context(), schemaChangeNames, time.Minute)
	require.NoError(t, err)
	releaseSecond, err := f.manager.NewSession(2).ExcludeReaders(t.Context(), schemaChangeNames, time.Minute)
	require.NoError(t, err)
	defer releaseSecond()
	releaseFirst()
	_, err = requestReadLocks(t.Context(), f.manager, 1)
	require.ErrorIs(t, err, txn.ErrLockNotAvailable)
}

func TestOnlyRetainedReadsWaitForCommitOfDDL(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	release, err := f.manager.NewSession(1).LockWithoutReaders(t.Context(), schemaChangeNames, time.Minute, nil)
	require.NoError(t, err)
	defer release()
	for isAutocommit, expected := range map[bool]error{true: nil, false: txn.ErrLockWaitTimeout} {
		reader := f.manager.Begin(txn.Options{Session: f.manager.NewSession(2), Autocommit: isAutocommit, MetadataLockTimeout: time.Millisecond})
		require.ErrorIs(t, reader.LockForRead(t.Context(), slices.Clone(schemaChangeNames), true), expected)
		reader.Rollback()
	}
}
