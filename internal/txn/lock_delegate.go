package txn

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// maxRemoteRowsSize ends a response early, in bytes.
const maxRemoteRowsSize = 1 << 20

// DelegateOptions describe the transaction of a LockDelegate.
type DelegateOptions struct {
	SessionID uint64
	Isolation Isolation
}

// LockDelegate executes, on the leader, the shared locking reads of a follower's READ ONLY transaction; see remote_read.go.
type LockDelegate struct{ transaction *Transaction }

// NewLockDelegate returns a delegate that must be closed.
func (m *Manager) NewLockDelegate(options DelegateOptions) LockDelegate {
	return LockDelegate{m.Begin(Options{Session: m.NewSession(options.SessionID), Isolation: options.Isolation, ReadOnly: true, RejectsSnapshotReads: true})}
}

// Close releases the locks.
func (d LockDelegate) Close() { d.transaction.Rollback() }

// Read executes request as one statement.
func (d LockDelegate) Read(ctx context.Context, request RemoteRead) (response RemoteRows) {
	t := d.transaction
	t.SetLockWaitTimeout(request.LockWaitTimeout)
	t.SetMetadataLockTimeout(request.MetadataLockTimeout)
	err := t.BeginStatement()
	if err == nil {
		response, err = d.readRows(ctx, request)
		err = t.EndStatement(ctx, t.handleError(err))
	}
	if err == nil {
		return response
	}
	failure, hasNumber := sqlerror.As(err)
	if !hasNumber {
		failure = sqlerror.New(sqlerror.UnknownError, "%v", err)
	}
	return RemoteRows{Failure: failure, IsRolledBack: !t.IsActive()}
}

func (d LockDelegate) readRows(ctx context.Context, request RemoteRead) (response RemoteRows, err error) {
	t := d.transaction
	if t.openScope() != nil {
		return response, ErrLeaderChanged
	}
	defer t.scope.table.registerRemoteReader(t.options.Session)()
	if request.TableID == 0 {
		return response, t.checkAuthority()
	}
	table := t.scope.table.epoch.State().Catalog.TableByID(request.TableID)
	var indexes []*catalog.Index
	if table != nil && table.Version == request.TableVersion {
		indexes = table.ListStoredIndexes()
	}
	i := slices.IndexFunc(indexes, func(index *catalog.Index) bool { return index.ID == request.IndexID })
	options := ReadOptions{Lock: LockShared, Wait: request.Wait, ForWrite: true}
	switch {
	case i < 0:
		return response, cmp.Or[error](t.scope.table.epoch.Barrier(ctx), ErrSchemaChanged)
	case request.Key != nil:
		row, err := t.Get(ctx, table, request.Key, options)
		if row != nil {
			response.Rows = []RemoteRow{{request.Key, row}}
		}
		return response, err
	}
	cursor, err := t.Scan(ctx, table, indexes[i], ScanOptions{ReadOptions: options, Lower: request.Lower, Upper: request.Upper, Reverse: request.Reverse})
	if err != nil {
		return response, err
	}
	defer cursor.Close()
	for size := 0; response.Next == nil && cursor.Next(ctx); {
		row, err := cursor.Row()
		if err != nil {
			return response, err
		}
		response.Rows = append(response.Rows, RemoteRow{bytes.Clone(cursor.PrimaryKey()), bytes.Clone(row)})
		if size += len(row); size >= maxRemoteRowsSize || len(response.Rows) >= request.MaxRowCount {
			request.Lower, request.Upper = cursor.getRemainingRange()
			response.Next = &request
		}
	}
	return response, cursor.Close()
}

// getRemainingRange returns the bounds of the entries after the current one.
func (c *Cursor) getRemainingRange() (lower, upper []byte) {
	switch {
	case c.locking != nil:
		return []byte(c.locking.start), []byte(c.locking.end)
	case c.options.Reverse:
		return c.options.Lower, bytes.Clone(c.iterator.Key())
	}
	return getSuccessorKey(c.iterator.Key()), c.options.Upper
}
