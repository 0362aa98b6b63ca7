package txn

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// LockMode selects between a snapshot read and a current read under a row lock.
type LockMode uint8

const (
	// LockNone reads the snapshot, together with the transaction's own changes.
	LockNone LockMode = iota
	// LockShared is FOR SHARE, and the read of a foreign key check.
	LockShared
	// LockExclusive is FOR UPDATE, and the read that feeds an UPDATE or DELETE.
	LockExclusive
)

func (m LockMode) toModeSet() modeSet {
	if m == LockShared {
		return modeShared
	}
	return modeExclusive
}

// WaitPolicy says what a locking read does about a row that another transaction has locked.
type WaitPolicy uint8

const (
	// WaitForLock waits until Options.LockWaitTimeout.
	WaitForLock WaitPolicy = iota
	// NoWait fails with ErrLockNotAvailable.
	NoWait
	// SkipLocked omits the row.
	SkipLocked
)

// ReadOptions configure a read. The zero value is a snapshot read.
type ReadOptions struct {
	Lock LockMode
	Wait WaitPolicy
	// ForWrite promises that the row does not reach the client before EndStatement. Without it, a
	// locking read confirms leadership and waits for the commit of each row that it returns.
	ForWrite bool
}

// getLockMode returns the mode that a read really uses.
func (t *Transaction) getLockMode(options ReadOptions) LockMode {
	if options.Lock == LockNone && t.LocksPlainReads() {
		return LockShared
	}
	return options.Lock
}

func (t *Transaction) getTimeout(policy WaitPolicy) time.Duration {
	if policy == WaitForLock {
		return t.options.LockWaitTimeout
	}
	return 0
}

// Get returns the encoded row at primaryKey, or nil. The row stays valid and must not be modified.
func (t *Transaction) Get(ctx context.Context, table *catalog.Table, primaryKey []byte, options ReadOptions) ([]byte, error) {
	return t.GetRowOrOutline(ctx, table, primaryKey, options, nil)
}

// GetRowOrOutline is Get, except that it may return an outline that isSufficient accepts; see rowcodec.GetOutline. isSufficient may be nil.
func (t *Transaction) GetRowOrOutline(ctx context.Context, table *catalog.Table, primaryKey []byte, options ReadOptions, isSufficient func(outline []byte) bool) ([]byte, error) {
	if table.IsTemporary() {
		t.noteTemporaryRead(table, options)
		return t.getTemporaryRow(table, primaryKey)
	}
	if t.dryRun != nil {
		return t.dryRun.getRow(primaryKey)
	}
	if t.isRemoteRead(options) {
		return t.getRemoteRow(ctx, table, primaryKey, options)
	}
	state, snapshot, err := t.openForRead(ctx, table, table.Primary, &options)
	if err != nil {
		return nil, err
	}
	if state != nil {
		row, err := t.getLocked(ctx, state, primaryKey, options)
		if err == nil && !options.ForWrite {
			err = t.confirmReads(ctx)
		}
		if err != nil {
			return nil, t.handleError(err)
		}
		t.shareLockedRow(primaryKey, row, options)
		return row, nil
	}
	if row, isChanged := findChange(t.changes.store, primaryKey); isChanged || t.changes.getError() != nil {
		return row, t.handleError(t.changes.getError())
	}
	if options.Lock != LockNone {
		t.streamed.addSpan(table, table.Primary, primaryKey, getSuccessorKey(primaryKey))
	}
	stored, _, err := storage.GetUnjoined(snapshot, nil, primaryKey)
	if !rowcodec.IsSeparatedRow(stored) {
		return stored, err
	}
	if outline, err := rowcodec.GetOutline(stored); err != nil || isSufficient != nil && isSufficient(outline) {
		return outline, err
	}
	return storage.AppendRow(nil, snapshot, primaryKey, stored)
}

// openForRead returns either the table whose rows a read locks, or else the state that it reads. It sets options.Lock to the mode in use.
func (t *Transaction) openForRead(ctx context.Context, table *catalog.Table, index *catalog.Index, options *ReadOptions) (*tableState, storage.Reader, error) {
	if options.Lock = t.getLockMode(*options); options.Lock == LockNone {
		snapshot, err := t.openSnapshot(ctx, table, index)
		if err == nil && t.streamed.view != nil && t.streamed.checkedSnapshot != t.snapshot {
			return nil, snapshot, t.handleError(t.checkStreamedReadsInSnapshot(ctx))
		}
		return nil, snapshot, ConvertError(err)
	}
	state, err := t.openTable(ctx, table, options.Lock)
	if err != nil || options.Lock == LockExclusive || !state.period.AcceptsSource(table.Database) {
		return state, nil, t.handleError(err)
	}
	view, err := t.openStreamedView(ctx, table, index)
	return nil, view, t.handleError(err)
}

func (t *Transaction) getLocked(ctx context.Context, state *tableState, key []byte, options ReadOptions) ([]byte, error) {
	granted, err := t.lockRow(ctx, key, options.Lock.toModeSet(), t.getTimeout(options.Wait))
	if options.Wait == SkipLocked && errors.Is(err, ErrLockNotAvailable) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	key, t.statement.lastGrant = bytes.Clone(key), granted
	t.recordRead(key)
	row, err := t.readCurrentRow(ctx, state.table, key)
	switch {
	case err != nil:
		return nil, err
	case row == nil:
		// As in InnoDB, a missing row has a gap lock, which blocks inserts but no other reader.
		if t.options.Isolation != ReadCommitted && granted.lock != nil {
			t.scope.lockAbsentKey(state, key)
			t.scope.addGapPoint(state, string(key))
		}
		t.unlockRow(granted)
	case options.Lock == LockExclusive:
		t.lastRead.key, t.lastRead.row = key, row
	}
	return row, nil
}

// UnlockRow is Cursor.UnlockRow for the row that the last Get has returned.
func (t *Transaction) UnlockRow(primaryKey []byte) {
	if granted := t.statement.lastGrant; granted.lock != nil && granted.lock.key == string(primaryKey) {
		t.unlockRejectedRow(primaryKey, granted)
	}
	t.statement.lastGrant = grant{}
}

func (t *Transaction) unlockRejectedRow(primaryKey []byte, granted grant) {
	if t.options.Isolation != ReadCommitted {
		return
	}
	if _, isChanged := findChange(t.changes.store, primaryKey); !isChanged {
		t.unlockRow(granted)
	}
}

// readCurrentRow returns the last version of a row that the transaction has locked, or nil.
func (t *Transaction) readCurrentRow(ctx context.Context, table *catalog.Table, key []byte) ([]byte, error) {
	if row, isChanged := findChange(t.changes.store, key); isChanged || t.changes.getError() != nil {
		return row, t.changes.getError()
	}
	if bytes.Equal(key, t.lastRead.key) {
		return t.lastRead.row, nil
	}
	reader, err := t.openCurrentReader(ctx, table)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	row, _, err := reader.Get(nil, key)
	t.dependency = commit.SelectLater(t.dependency, reader.Dependency())
	return row, err
}

// openCurrentReader returns the pending state of table, in which every row that the transaction has locked is unchanged.
// A cutover or rollback is ordered before any write that ignores those locks, so the check must follow the opening.
func (t *Transaction) openCurrentReader(ctx context.Context, table *catalog.Table) (*commit.Reader, error) {
	reader, err := t.scope.table.epoch.OpenTableReader(ctx, table.ID)
	if err != nil {
		return nil, err
	}
	if err := t.checkAuthority(); err != nil {
		reader.Close()
		return nil, err
	}
	return reader, nil
}
