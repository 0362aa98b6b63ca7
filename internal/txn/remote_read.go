package txn

import (
	"context"
	"errors"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// A READ ONLY transaction on a follower has its snapshot there, and row locks exist only on the leader. Each of its shared locking reads is
// therefore a request to a LockDelegate on the leader, which holds the locks until the transaction ends.

// A remote scan reads ahead, and so locks, up to 1/readAheadDivisor of the rows that it has returned.
const readAheadDivisor, maxRemoteRowCount = 8, 1024

// RemoteLocks is a follower's connection to a LockDelegate.
type RemoteLocks interface {
	// Read is LockDelegate.Read. An error means that the locks are lost.
	Read(ctx context.Context, request RemoteRead) (RemoteRows, error)
	IsLost() bool
	// Close returns once the locks are released, or the leader is unreachable.
	Close()
}

// RemoteRead requests the row at Key, or else up to MaxRowCount rows of [Lower, Upper). With TableID 0 it only validates the earlier locks.
type RemoteRead struct {
	TableID, TableVersion, IndexID       uint32
	Key, Lower, Upper                    []byte
	Reverse                              bool
	MaxRowCount                          int
	Wait                                 WaitPolicy
	LockWaitTimeout, MetadataLockTimeout time.Duration
}

// RemoteRow is an encoded row with its storage key.
type RemoteRow struct{ PrimaryKey, Row []byte }

// RemoteRows is the response to a RemoteRead.
type RemoteRows struct {
	Rows []RemoteRow
	// Next requests the rest of the range. It is nil at the end.
	Next *RemoteRead
	// Failure is nil after a success. IsRolledBack says that it has released all locks.
	Failure      *sqlerror.Error
	IsRolledBack bool
}

// IsBoundToNode reports whether a READ ONLY transaction has a snapshot or locks that one on another node would lack.
func (t *Transaction) IsBoundToNode() bool { return t.snapshot != nil || t.HasLocks() }

// HasLocks reports whether the transaction has locked a table on this node, or has a LockDelegate. The locks may have been lost.
func (t *Transaction) HasLocks() bool { return len(t.tables) > 0 || t.remoteLocks != nil }

func (t *Transaction) isRemoteRead(options ReadOptions) bool {
	if options.Lock != LockShared || !t.options.ReadOnly || t.options.Autocommit || t.options.LocalReads || t.options.RejectsSnapshotReads ||
		t.err != nil || t.scope != nil || t.options.Session == nil || t.options.Session.shared != nil || t.manager.peers.Load() == nil {
		return false
	}
	_, err := t.manager.pipeline.Epoch()
	return err != nil
}

func newRemoteRead(table *catalog.Table, index *catalog.Index, options ScanOptions) *RemoteRead {
	return &RemoteRead{
		TableID: table.ID, TableVersion: table.Version, IndexID: index.ID, Lower: options.Lower, Upper: options.Upper, Reverse: options.Reverse, Wait: options.Wait,
	}
}

// readRemotely returns the error for the client.
func (t *Transaction) readRemotely(ctx context.Context, request RemoteRead) (response RemoteRows, err error) {
	request.LockWaitTimeout, request.MetadataLockTimeout = t.options.LockWaitTimeout, t.options.MetadataLockTimeout
	if t.remoteLocks != nil {
		response, err = t.remoteLocks.Read(ctx, request)
	} else if response, err = t.readWithNewDelegate(ctx, request); t.remoteLocks == nil {
		return response, ConvertError(err)
	}
	switch {
	case err != nil:
		return response, t.loseRemoteLocks()
	case response.Failure == nil:
		return response, nil
	}
	err = response.Failure
	for _, known := range []*sqlerror.Error{ErrDeadlock, ErrLockWaitTimeout, ErrLockNotAvailable, ErrSchemaChanged} {
		if known.Message == response.Failure.Message {
			err = known
		}
	}
	if response.IsRolledBack {
		t.finish(err)
	} else if errors.Is(err, ErrSchemaChanged) { // The next plan needs the leader's catalog.
		view, err := t.manager.pipeline.ReadView(ctx)
		if err != nil {
			return response, ConvertError(err)
		}
		view.Close()
	}
	return response, err
}

// readWithNewDelegate repeats request after a leader change, because the transaction has had no row lock to lose.
func (t *Transaction) readWithNewDelegate(ctx context.Context, request RemoteRead) (response RemoteRows, err error) {
	const retryTimeout, retryDelay = 5 * time.Second, 10 * time.Millisecond
	for deadline := time.Now().Add(retryTimeout); ; t.remoteLocks.Close() {
		if t.remoteLocks, err = (*t.manager.peers.Load()).OpenRemoteLocks(ctx, DelegateOptions{t.options.Session.id, t.options.Isolation}); err != nil {
			return response, err
		}
		response, err = t.remoteLocks.Read(ctx, request)
		hasLeaderChanged := err != nil || response.Failure != nil && response.Failure.Message == ErrLeaderChanged.Message
		if !hasLeaderChanged || time.Now().After(deadline) || poll.Sleep(ctx, retryDelay) != nil {
			return response, err
		}
	}
}

// loseRemoteLocks rolls the transaction back, and returns the error for the client.
func (t *Transaction) loseRemoteLocks() error {
	t.finish(sqlerror.New(sqlerror.Deadlock, "The session on the leader that held the transaction's locks was lost, and the transaction was rolled back; try restarting transaction"))
	return t.err
}

func (t *Transaction) newRemoteCursor(table *catalog.Table, index *catalog.Index, options ScanOptions) *Cursor {
	t.hasUsedTable = true
	t.DiscardUnreadSnapshot()
	c := t.newCursor(table, index, options)
	c.remote = &remoteScan{RemoteRows: RemoteRows{Next: newRemoteRead(table, index, c.options)}}
	return c
}

func (t *Transaction) getRemoteRow(ctx context.Context, table *catalog.Table, primaryKey []byte, options ReadOptions) ([]byte, error) {
	c := t.newRemoteCursor(table, table.Primary, ScanOptions{ReadOptions: options})
	c.remote.Next.Key = primaryKey
	c.Next(ctx)
	return c.row, c.Close()
}

// remoteScan is the state of a Cursor whose rows come from a LockDelegate. Rows are those that it has not returned yet.
type remoteScan struct {
	RemoteRows
	returnedCount int
}

// fetchRemoteRow sets the cursor's primaryKey and row.
func (c *Cursor) fetchRemoteRow(ctx context.Context) (found bool, err error) {
	s := c.remote
	if len(s.Rows) == 0 && s.Next != nil {
		s.Next.MaxRowCount = min(1+s.returnedCount/readAheadDivisor, maxRemoteRowCount)
		s.RemoteRows, err = c.transaction.readRemotely(ctx, *s.Next)
	}
	if err != nil || len(s.Rows) == 0 {
		return false, err
	}
	c.primaryKey, c.row, s.Rows = s.Rows[0].PrimaryKey, s.Rows[0].Row, s.Rows[1:]
	s.returnedCount++
	return true, nil
}
