package txn

import (
	"cmp"
	"context"
	"fmt"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// ScanOptions configure a scan. The zero value reads the whole index in the snapshot.
type ScanOptions struct {
	ReadOptions
	// Lower and Upper are storage keys of the index, and bound the range [Lower, Upper). nil is the
	// index's own bound. The cursor retains both.
	Lower, Upper []byte
	Reverse      bool
	// ChecksExistence promises that the caller of a shared scan relies only on the indexed columns.
	ChecksExistence bool
	// ChecksForeignKey leaves the gap before the first row unlocked, as InnoDB does. The transaction must not write until Close.
	ChecksForeignKey bool
	// hasNoOwnEntries promises a locking scan that the transaction has added no entry to the range, and does not write until Close.
	hasNoOwnEntries bool
	// IsOnlyRange is true if the statement's search has no other range of the index.
	IsOnlyRange bool
	// MayAscendInMySQL is true if MySQL may read the range of a Reverse scan in the other direction, and so lock no row below it.
	MayAscendInMySQL bool
	// IsCandidate, if set, gives InnoDB's semi-consistent read to an UPDATE in ReadCommitted: the
	// scan waits for a locked row only if IsCandidate accepts its last committed version.
	IsCandidate func(row []byte) (bool, error)
}

// Cursor yields rows in index order. The transaction may write while it is open: the cursor follows
// the index as it was at Scan, so it meets no row twice and no row inserted since. A locking cursor
// returns the last version of each row, and skips rows deleted since.
type Cursor struct {
	transaction *Transaction
	table       *catalog.Table
	index       *catalog.Index
	options     ScanOptions
	isPrimary   bool
	// isStreamed is true for an optimistic locking read; see streamedReads.
	isStreamed bool
	// changes holds the transaction's changes at Scan. It is nil if there are none in the table, or with checksEachEntry.
	changes frozenChanges
	// ownEntries is the iterator's cursor on changes, and changeVersion their changeSet.version.
	ownEntries    trackedChanges
	changeVersion uint64
	// checksEachEntry is true if the cursor looks each entry's row up in the transaction's current changes instead.
	checksEachEntry bool
	reader          storage.Reader
	iterator        storage.Iterator
	// locking is nil for a snapshot read.
	locking *lockingScan
	// remote replaces locking on a follower.
	remote *remoteScan

	// row is nil until it is read.
	primaryKey, row []byte
	// separatedRow is nil unless GetStoredRow has looked up such a row for the current entry.
	separatedRow                    []byte
	keyBuffer, rowBuffer, joinedRow []byte
	stepCount                       int
	lookupCount                     int
	isDone                          bool
	// hasSkippedOwnDeletion is true once the cursor has passed a secondary entry that the transaction has removed.
	hasSkippedOwnDeletion bool
	err                   error
}

// Scan opens a cursor on index, which is table.Primary or one of table.Indexes. The caller must
// Close it before EndStatement.
func (t *Transaction) Scan(ctx context.Context, table *catalog.Table, index *catalog.Index, options ScanOptions) (*Cursor, error) {
	if table.IsTemporary() {
		t.noteTemporaryRead(table, options.ReadOptions)
		return t.scanTemporaryTable(table, index, options)
	}
	if t.isRemoteRead(options.ReadOptions) {
		return t.newRemoteCursor(table, index, options), nil
	}
	state, snapshot, err := t.openForRead(ctx, table, index, &options.ReadOptions)
	if err != nil {
		return nil, err
	}
	if state != nil {
		if err := t.spillLocksIfLarge(); err != nil {
			return nil, t.handleError(err)
		}
		options.hasNoOwnEntries = options.ChecksForeignKey && !state.hasNewEntries
		return t.newLockingCursor(state, index, options, t.options.Isolation != ReadCommitted), nil
	}
	c := t.newCursor(table, index, options)
	c.isStreamed = options.Lock != LockNone
	if err := c.openIterator(snapshot); err != nil {
		return nil, cmp.Or(err, c.Close())
	}
	return c, nil
}

func (t *Transaction) newCursor(table *catalog.Table, index *catalog.Index, options ScanOptions) *Cursor {
	if options.Lower == nil || options.Upper == nil {
		lower, upper := rowcodec.IndexBounds(index.ID)
		if options.Lower == nil {
			options.Lower = lower
		}
		if options.Upper == nil {
			options.Upper = upper
		}
	}
	c := &Cursor{transaction: t, table: table, index: index, options: options, isPrimary: index.ID == table.Primary.ID}
	if state := t.findTable(table.ID); state != nil && state.hasChanges {
		if c.checksEachEntry = options.hasNoOwnEntries; !c.checksEachEntry {
			c.changes, c.changeVersion = t.changes.freeze(state.table, index), t.changes.version
		}
	}
	return c
}

func (c *Cursor) openIterator(reader storage.Reader) error {
	iterator, err := storage.OpenIterator(reader, c.options.Lower, c.options.Upper, c.options.Reverse)
	if err != nil {
		return err
	}
	if c.changes != nil {
		c.ownEntries = trackedChanges{Changes: c.changes.openCursor(c.options.Lower, c.options.Upper, c.options.Reverse)}
		iterator = storage.MergeChanges(iterator, &c.ownEntries, c.options.Reverse)
	}
	c.reader, c.iterator = reader, iterator
	return nil
}

// Next moves to the next row. After false, the caller must check Err.
func (c *Cursor) Next(ctx context.Context) bool {
	if c.isDone {
		return false
	}
	c.separatedRow = nil
	found, err := false, c.transaction.err
	switch {
	case err != nil:
	case c.remote != nil:
		found, err = c.fetchRemoteRow(ctx)
	case c.locking != nil:
		found, err = c.locking.lockNextRow(ctx)
		if err == nil && !c.options.ForWrite {
			err = c.transaction.confirmReads(ctx)
		}
		if found && err == nil {
			c.transaction.shareLockedRow(c.primaryKey, c.row, c.options.ReadOptions)
		}
	default:
		if c.row = nil; c.options.Lock != LockNone {
			// A locking read of a temporary table promises keys that stay valid.
			c.keyBuffer = nil
		}
		found, err = c.skipHiddenEntries(ctx, c.iterator.Next())
	}
	err = c.transaction.handleError(cmp.Or(c.getChangesError(), err))
	c.err, c.isDone = err, !found || err != nil
	return !c.isDone
}

// skipHiddenEntries moves the iterator, if it is valid, to the first entry that is not a stored
// entry of a row that the transaction has changed, and sets c.primaryKey.
func (c *Cursor) skipHiddenEntries(ctx context.Context, isValid bool) (found bool, err error) {
	for ; isValid; isValid = c.iterator.Next() {
		if c.stepCount++; c.stepCount%64 == 0 && admission.Yield(ctx) != nil {
			return false, context.Cause(ctx)
		}
		if c.isPrimary {
			c.primaryKey = c.iterator.Key()
		} else {
			c.keyBuffer, err = rowcodec.PrimaryKeyFromIndexEntry(c.keyBuffer[:0], c.table, c.iterator.Key(), c.iterator.Value())
			if err != nil {
				return false, cmp.Or(c.iterator.Err(), err)
			}
			c.primaryKey = c.keyBuffer
		}
		if !c.isEntryHidden() {
			return true, nil
		}
		c.hasSkippedOwnDeletion = true
	}
	return false, c.iterator.Err()
}

// PrimaryKey returns the storage key of the row. It is valid until the next call of Next or Close,
// and for a locking cursor also afterward.
func (c *Cursor) PrimaryKey() []byte { return c.primaryKey }

// IndexKey returns the key of the index entry of a snapshot read, which is valid as long as PrimaryKey.
// It returns nil for a locking cursor, whose row may be newer than the entry.
func (c *Cursor) IndexKey() []byte {
	if c.locking != nil || c.remote != nil {
		return nil
	}
	return c.iterator.Key()
}

// Row returns the encoded row, which is valid as long as PrimaryKey. A snapshot cursor on a
// secondary index reads the row only if Row is called.
func (c *Cursor) Row() (row []byte, err error) {
	if c.row == nil {
		c.row, err = c.readRow()
	}
	return c.row, err
}

// GetStoredRow is Row, except that the result may be compressed or separated; see rowcodec.HasOutline.
func (c *Cursor) GetStoredRow() (stored []byte, err error) {
	switch {
	case c.row != nil:
		return c.row, nil
	case c.isPrimary:
		return c.iterator.StoredValue(), c.iterator.Err()
	case c.separatedRow != nil:
		return c.separatedRow, nil
	}
	if stored, err = c.lookUpRow(); rowcodec.IsSeparatedRow(stored) {
		c.separatedRow = stored
	} else {
		c.row = stored
	}
	return stored, err
}

// readRow returns the row of the entry at which the iterator is.
func (c *Cursor) readRow() (row []byte, err error) {
	if c.isPrimary {
		row = c.iterator.Value()
		return row, c.iterator.Err()
	}
	if row, c.separatedRow = c.separatedRow, nil; row == nil {
		row, err = c.lookUpRow()
	}
	if !rowcodec.IsSeparatedRow(row) {
		return row, err
	}
	c.joinedRow, err = storage.AppendRow(c.joinedRow[:0], c.reader, c.primaryKey, row)
	return c.joinedRow, err
}

// lookUpRow returns the unjoined row of a secondary entry.
func (c *Cursor) lookUpRow() (row []byte, err error) {
	if row, isChanged := findChange(c.changes, c.primaryKey); isChanged || c.getChangesError() != nil {
		return row, c.getChangesError()
	}
	c.prefetchRows()
	var found bool
	if c.rowBuffer, found, err = storage.GetUnjoined(c.reader, c.rowBuffer[:0], c.primaryKey); err != nil {
		return nil, err
	}
	if !found {
		return nil, fmt.Errorf("index %s of table %s has an entry for the missing row %x", c.index.Name, c.table.QualifiedName(), c.primaryKey)
	}
	return c.rowBuffer, nil
}

// Share lets other goroutines read the remaining entries of a snapshot read. It returns nil if the cursor locks rows, or merges
// changes of the transaction. The caller closes view, and stops using iterator before it closes the cursor.
func (c *Cursor) Share() (iterator storage.Iterator, view *statemachine.View) {
	if c.locking != nil || c.remote != nil || c.changes != nil || c.isDone || c.table.IsTemporary() || c.transaction.snapshot == nil || c.isStreamed {
		return nil, nil
	}
	return c.iterator, c.transaction.snapshot.Clone()
}

// UnlockRow releases the lock that the cursor took on its current row, which the statement's
// condition has rejected. It does so only in ReadCommitted, and only if the row is unchanged.
func (c *Cursor) UnlockRow() {
	if c.locking != nil {
		c.transaction.unlockRejectedRow(c.primaryKey, c.locking.returned)
		c.locking.returned = grant{}
	}
}

// Err returns the error that ended Next, if any.
func (c *Cursor) Err() error { return c.err }

// Close releases the cursor, but not its locks, and returns Err. Further calls do nothing more.
func (c *Cursor) Close() error {
	if c.isStreamed && c.iterator != nil && c.transaction.err == nil {
		c.recordStreamedSpan()
	}
	if c.locking != nil {
		c.locking.lockGapBelowLastRow()
	}
	c.isDone = true
	c.err = cmp.Or(c.err, c.closeIterator())
	if c.changes != nil {
		c.changes.close()
		c.changes = nil
	}
	return c.err
}

func (c *Cursor) closeIterator() (err error) {
	if c.iterator != nil {
		err = c.iterator.Close()
		c.iterator = nil
	}
	if c.locking != nil {
		c.locking.closeReader()
	}
	return err
}

// getChangesError returns the failure of the transaction's changes, or of the temporary table that the cursor reads.
func (c *Cursor) getChangesError() error {
	if err := c.transaction.changes.getError(); err != nil || c.changes == nil {
		return err
	}
	return c.changes.getError()
}
