package txn_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
