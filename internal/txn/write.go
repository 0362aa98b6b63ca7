package txn

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

// changeOverhead is charged to each row change and index entry, on top of its bytes.
const changeOverhead = 16

// typicalKeyPartSize is the size of a BIGINT in a key.
const typicalKeyPartSize = 9

// Insert adds row, or returns a *DuplicateKeyError. duplicateLock is the lock that it then keeps on
// the existing row: LockExclusive for REPLACE and ON DUPLICATE KEY UPDATE, else LockShared.
func (t *Transaction) Insert(ctx context.Context, table *catalog.Table, row rowcodec.Row, duplicateLock LockMode) (primaryKey []byte, err error) {
	return t.InsertAndCheck(ctx, table, row, duplicateLock, ForeignKeyChecks{})
}

// ForeignKeyChecks are the caller's parts of a write to a table that is not temporary. Each may be nil. As in InnoDB, a row that fails
// one does not advance the AUTO_INCREMENT counter.
type ForeignKeyChecks struct {
	// BeforeEntries precedes the row's new index entries, so that its wait for a parent does not block that parent's holder. It may run
	// more than once, and only in a table with foreign keys.
	BeforeEntries func() error
	// BeforeUniqueCheck precedes the lock of the row's value in a unique index, so that a wait for a parent holds no duplicate.
	// It is only for inserts.
	BeforeUniqueCheck func(*catalog.Index) error
	// AfterWrite sees the row. If it fails, the caller undoes that row.
	AfterWrite func() error
}

// InsertAndCheck is Insert with checks.
func (t *Transaction) InsertAndCheck(ctx context.Context, table *catalog.Table, row rowcodec.Row, duplicateLock LockMode,
	checks ForeignKeyChecks) (primaryKey []byte, err error) {
	if table.IsTemporary() {
		return t.writeTemporaryRow(table, nil, row)
	}
	state, err := t.openTable(ctx, table, LockExclusive)
	if err != nil {
		return nil, t.handleError(err)
	}
	write := rowWrite{transaction: t, state: state, after: row, duplicateLock: max(duplicateLock, LockShared)}
	if table.HasRowID() {
		rowID, err := t.scope.table.epoch.AllocateCounter(table.Primary.ID, 1)
		if err != nil {
			return nil, err
		}
		write.newKey = rowcodec.AppendRowIDKey(nil, table, rowID)
	} else {
		write.newKey = rowcodec.AppendPrimaryKey(make([]byte, 0, rowcodec.IndexPrefixSize+typicalKeyPartSize*len(table.Primary.Parts)), table, row)
	}
	return write.newKey, write.executeAndCheck(ctx, checks)
}

// executeAndCheck returns the error for the client.
func (w *rowWrite) executeAndCheck(ctx context.Context, checks ForeignKeyChecks) error {
	if err := w.execute(ctx, checks); err != nil {
		return w.transaction.handleError(err)
	}
	if checks.AfterWrite != nil {
		if err := checks.AfterWrite(); err != nil {
			return err
		}
	}
	return w.transaction.handleError(w.advanceAutoIncrement())
}

// RestoreLastRead spares the next Update or Delete of primaryKey its lock request and read. encoded is what a read of the running
// statement with LockExclusive has returned for that key. The transaction retains it.
func (t *Transaction) RestoreLastRead(table *catalog.Table, primaryKey, encoded []byte) {
	if t.dryRun == nil && !table.IsTemporary() && !bytes.Equal(primaryKey, t.lastRead.key) {
		t.lastRead.key, t.lastRead.row = bytes.Clone(primaryKey), encoded
	}
}

// Update replaces the row at primaryKey with after, whose key may differ, or returns a
// *DuplicateKeyError. The caller has read the row with LockExclusive. If no byte differs, it
// changes nothing.
func (t *Transaction) Update(ctx context.Context, table *catalog.Table, primaryKey []byte, after rowcodec.Row) error {
	return t.UpdateAndCheck(ctx, table, primaryKey, after, ForeignKeyChecks{})
}

// UpdateAndCheck is Update with checks. A dry run calls only checks.AfterWrite.
func (t *Transaction) UpdateAndCheck(ctx context.Context, table *catalog.Table, primaryKey []byte, after rowcodec.Row, checks ForeignKeyChecks) error {
	if table.IsTemporary() {
		_, err := t.writeTemporaryRow(table, primaryKey, after)
		return err
	}
	if t.dryRun != nil {
		if err := t.checkDryRunUpdate(table, primaryKey, after); err != nil || checks.AfterWrite == nil {
			return err
		}
		return checks.AfterWrite()
	}
	write, err := t.lockExistingRow(ctx, table, primaryKey)
	if err != nil {
		return t.handleError(err)
	}
	isEqual := true
	for i := 0; i < len(after) && isEqual; i++ {
		isEqual = (after[i] == nil) == (write.before[i] == nil) && bytes.Equal(after[i], write.before[i])
	}
	if isEqual {
		return nil
	}
	write.after, write.newKey, write.duplicateLock = after, write.oldKey, LockShared
	if !table.HasRowID() && !rowcodec.EqualParts(table.Primary, write.before, after) {
		write.newKey = rowcodec.AppendPrimaryKey(nil, table, after)
	}
	return write.executeAndCheck(ctx, checks)
}

// Delete removes the row at primaryKey. The caller has read the row with LockExclusive.
func (t *Transaction) Delete(ctx context.Context, table *catalog.Table, primaryKey []byte) error {
	if table.IsTemporary() {
		_, err := t.writeTemporaryRow(table, primaryKey, nil)
		return err
	}
	if t.dryRun != nil {
		_, err := t.dryRun.getRow(primaryKey)
		return err
	}
	write, err := t.lockExistingRow(ctx, table, primaryKey)
	if err == nil {
		err = write.execute(ctx, ForeignKeyChecks{})
	}
	return t.handleError(err)
}

// rowWrite is one insert, update or delete. Fields of an absent image are nil.
type rowWrite struct {
	transaction    *Transaction
	state          *tableState
	oldKey, newKey []byte
	encodedBefore  []byte
	before, after  rowcodec.Row
	duplicateLock  LockMode
	// provisional holds the locks to release if the write has to wait for a gap, or fails.
	provisional []grant
	// parentGrants are released only for a wait: for a gap, or for the row of a duplicate.
	parentGrants []grant
}

func (t *Transaction) lockExistingRow(ctx context.Context, table *catalog.Table, key []byte) (write rowWrite, err error) {
	write.transaction = t
	if write.state, err = t.openTable(ctx, table, LockExclusive); err != nil {
		return write, err
	}
	if write.oldKey = t.lastRead.key; !bytes.Equal(key, write.oldKey) {
		write.oldKey = bytes.Clone(key)
		t.recordRead(write.oldKey)
		if _, err := t.lockRow(ctx, key, modeExclusive, t.options.LockWaitTimeout); err != nil {
			return write, err
		}
	}
	if write.encodedBefore, err = t.readCurrentRow(ctx, table, key); err != nil {
		return write, err
	}
	if write.encodedBefore == nil {
		return write, ErrRowNotFound
	}
	write.before, err = rowcodec.DecodeRow(nil, table, write.encodedBefore)
	// A stored row lacks the columns that were added later, but its image in the binlog has them. Every limit on memory
	// and disk space counts encoded bytes.
	if err == nil && estimateRowSize(write.before) > len(write.encodedBefore)+maxUncountedCellSize*len(write.before) {
		write.encodedBefore, t.changes.hasReencodedRow = rowcodec.AppendRow(nil, table, write.before), true
	}
	return write, err
}

// CheckCreatedTable rejects a write to table after AddCreatedTable of another one.
func (t *Transaction) CheckCreatedTable(table *catalog.Table) error {
	if t.createdTable != nil && table != t.createdTable {
		return sqlerror.New(sqlerror.CannotUpdateTableInCreateTableSelect, "Can't update table '%s' while '%s' is being created.", table.Name, t.createdTable.Name)
	}
	return nil
}

// execute does not call checks.AfterWrite.
func (w *rowWrite) execute(ctx context.Context, checks ForeignKeyChecks) error {
	t, table := w.transaction, w.state.table
	if err := t.CheckCreatedTable(table); err != nil {
		return err
	}
	var encodedAfter []byte
	if w.after != nil {
		encodedAfter = rowcodec.AppendRow(make([]byte, 0, estimateRowSize(w.after)), table, w.after)
	}
	newEntries, entrySize := w.listNewEntries()
	size := len(w.oldKey) + len(w.newKey) + len(w.encodedBefore) + len(encodedAfter) + entrySize + changeOverhead
	if int64(t.changes.size+size) > MaxSize {
		return ErrTooLarge
	}
	if err := w.lockReferencedKeys(ctx); err != nil {
		return err
	}
	for gapTimeout := t.options.LockWaitTimeout; len(newEntries) > 0; {
		completion, err := w.checkUniqueness(ctx, newEntries, checks.BeforeUniqueCheck)
		if err == nil && completion == nil {
			completion, err = w.findAdjacentGap(ctx, newEntries)
		}
		if err == nil && completion == nil {
			if completion, err = w.publishEntries(newEntries, checks.BeforeEntries); completion == nil && err == nil {
				break
			}
		}
		if err == nil {
			w.unlockParents()
		}
		// The owner of the gap may insert the same key, so its lock is not held during the wait.
		for _, granted := range w.provisional {
			t.unlockRow(granted)
		}
		w.provisional = w.provisional[:0]
		if err == nil {
			start := time.Now()
			err = t.scope.waitForScope(ctx, completion, max(gapTimeout, time.Nanosecond))
			gapTimeout -= time.Since(start)
		}
		if err != nil {
			return err
		}
	}
	logging, err := w.applyReplicaRules()
	if err != nil {
		return err
	}
	change := logentry.RowChange{TableID: table.ID, SettingsNumber: logentry.AddRowSettings(&t.rowSettings, logging.After), Key: w.oldKey, Before: w.encodedBefore, After: encodedAfter}
	if w.after != nil && (!bytes.Equal(w.oldKey, w.newKey) || logging.SplitsUpdate) {
		if w.before != nil {
			w.state.hasMovedRow = true
			t.changes.add(logentry.RowChange{TableID: table.ID, SettingsNumber: logentry.AddRowSettings(&t.rowSettings, logging.Before), Key: w.oldKey, Before: w.encodedBefore, KeyChanged: !logging.SplitsUpdate}, 0)
		}
		change.Key, change.Before = w.newKey, nil
	}
	t.changes.add(change, size)
	t.lockedRows.withdrawRow(w.oldKey)
	t.scope.changeCount.Store(int64(t.changes.count))
	w.state.hasChanges, w.state.hasNewEntries, t.lastRead.key = true, w.state.hasNewEntries || len(newEntries) > 0, nil
	return t.spillIfLarge()
}

// publishEntries is addIntents after beforeEntries. The holder of a gap may go on to change a parent, so a write that must wait for
// that gap neither requests nor keeps the locks of its parents.
func (w *rowWrite) publishEntries(entries []string, beforeEntries func() error) (completion *lock, err error) {
	t := w.transaction
	if w.state.table == t.createdTable && len(w.state.table.ForeignKeys) == 0 { // No other transaction can open the table.
		return nil, nil
	}
	if beforeEntries == nil || len(w.state.table.ForeignKeys) == 0 {
		return t.scope.addIntents(w.state, entries, w.newKey)
	}
	if completion, err = t.scope.addIntents(w.state, entries, nil); completion != nil || err != nil {
		return completion, err
	}
	if err := w.recordParentGrants(beforeEntries); err != nil {
		return nil, err
	}
	return t.scope.addIntents(w.state, entries, w.newKey)
}

func (w *rowWrite) recordParentGrants(lockParents func() error) error {
	grants := w.parentGrants
	w.transaction.recordedGrants = &grants
	err := lockParents()
	w.parentGrants, w.transaction.recordedGrants = grants, nil
	return err
}

func (w *rowWrite) unlockParents() {
	for _, granted := range w.parentGrants {
		w.transaction.unlockRow(granted)
	}
	w.parentGrants = nil
}

func estimateRowSize(row rowcodec.Row) int {
	size := 8
	for _, value := range row {
		size += len(value) + 2
	}
	return size
}

func (w *rowWrite) advanceAutoIncrement() error {
	table := w.state.table
	column := table.FindAutoIncrementColumn()
	if column < 0 || w.after == nil || w.before != nil && bytes.Equal(w.before[column], w.after[column]) {
		return nil
	}
	value := commit.GetAutoIncrementValue(&table.Columns[column].Type, w.after[column])
	return w.transaction.scope.table.epoch.AdvanceCounter(table.AutoIncrementCounterID, value)
}

// listNewEntries returns the keys that the write adds to the table's indexes, the primary too, and
// the approximate size of its changes of secondary indexes.
func (w *rowWrite) listNewEntries() (keys []string, size int) {
	table := w.state.table
	hasNewKey := !bytes.Equal(w.oldKey, w.newKey)
	if hasNewKey && w.after != nil {
		keys = append(make([]string, 0, 1+len(table.Indexes)), string(w.newKey))
	}
	var buffer []byte
	for _, index := range table.Indexes {
		if !hasNewKey && rowcodec.EqualParts(index, w.before, w.after) {
			continue
		}
		if index.Kind == catalog.IndexFullText { // Its entries are never locked.
			size += w.measureEntries(index)
			continue
		}
		if buffer = slices.Grow(buffer[:0], 128); w.before != nil {
			buffer, _ = rowcodec.AppendIndexEntry(buffer[:0], table, index, w.before, w.oldKey)
			size += len(buffer) + changeOverhead
		}
		if w.after != nil {
			buffer, _ = rowcodec.AppendIndexEntry(buffer[:0], table, index, w.after, w.newKey)
			size += len(buffer) + changeOverhead
			keys = append(keys, string(buffer))
		}
	}
	return keys, size
}

// measureEntries returns the size of the entries of both versions of the row in index.
func (w *rowWrite) measureEntries(index *catalog.Index) (size int) {
	var encoder rowcodec.EntryEncoder
	for _, entry := range encoder.Encode(w.state.table, index, w.before, w.oldKey) {
		size += len(entry.Key) + changeOverhead
	}
	for _, entry := range encoder.Encode(w.state.table, index, w.after, w.newKey) {
		size += len(entry.Key) + changeOverhead
	}
	return size
}

// checkUniqueness locks the new primary key and the new values of unique indexes, and checks that no
// other row has them. InnoDB inserts into the earlier indexes before it locks a parent, so a locked gap of one of
// those ends the check before beforeCheck. completion is then the lock to pass to waitForScope.
func (w *rowWrite) checkUniqueness(ctx context.Context, entries []string, beforeCheck func(*catalog.Index) error) (completion *lock, err error) {
	table := w.state.table
	lockParents := func(index *catalog.Index, earlierEntryCount int) (completion *lock, err error) {
		if beforeCheck == nil {
			return nil, nil
		}
		if completion, err = w.findLockedGap(ctx, entries[:earlierEntryCount]); completion != nil || err != nil {
			return completion, err
		}
		return nil, w.recordParentGrants(func() error { return beforeCheck(index) })
	}
	if !bytes.Equal(w.oldKey, w.newKey) {
		if completion, err = lockParents(table.Primary, 0); completion != nil || err != nil {
			return completion, err
		}
		if err := w.lockNewKey(ctx); err != nil {
			return nil, err
		}
	}
	for position, index := range table.Indexes {
		if !index.Unique || rowcodec.HasNullPart(table, index, w.after) {
			continue
		}
		if w.before == nil || !rowcodec.EqualParts(index, w.before, w.after) {
			if completion, err = lockParents(index, 1+position); completion != nil || err != nil {
				return completion, err
			}
			if err := w.lockUniqueValue(ctx, index); err != nil {
				return nil, err
			}
		} else if !bytes.Equal(w.oldKey, w.newKey) {
			w.lockGapsAroundValue(rowcodec.AppendRowPrefix(nil, table, index, w.after))
		}
	}
	return nil, nil
}

// findLockedGap returns the lock to pass to waitForScope if one of entries falls into a gap of another scope, or else nil.
func (w *rowWrite) findLockedGap(ctx context.Context, entries []string) (*lock, error) {
	if completion, err := w.findAdjacentGap(ctx, entries); completion != nil || err != nil {
		return completion, err
	}
	return w.transaction.scope.addIntents(w.state, entries, nil)
}

// lockNewKey locks w.newKey exclusively if it has no row. It waits in the mode of duplicateLock, so
// that a shared lock on an existing row does not delay the error.
func (w *rowWrite) lockNewKey(ctx context.Context) error {
	t, table, duplicateMode := w.transaction, w.state.table, w.duplicateLock.toModeSet()
	var granted grant
	var err error
	if table != t.createdTable {
		granted, err = t.lockRow(ctx, w.newKey, modeExclusive, 0)
	}
	isContended := errors.Is(err, ErrLockNotAvailable)
	if isContended {
		granted, err = t.lockRow(ctx, w.newKey, duplicateMode, t.options.LockWaitTimeout)
	}
	var existing []byte
	if err == nil && !table.HasRowID() {
		t.recordRead(w.newKey)
		t.statement.hasOtherRead = true
		existing, err = t.readCurrentRow(ctx, table, w.newKey)
	}
	if existing != nil {
		t.scope.revert(granted, duplicateMode)
		return &DuplicateKeyError{Table: table, Index: table.Primary, Row: w.after, PrimaryKey: w.newKey, ExistingRow: existing}
	}
	if err == nil && isContended {
		var upgraded grant
		if upgraded, err = t.lockRow(ctx, w.newKey, modeExclusive, t.options.LockWaitTimeout); granted.lock == nil {
			granted = upgraded
		}
	}
	w.provisional = append(w.provisional, granted)
	return err
}

// lockUniqueValue excludes other writers of the row's value in index, and then looks for a row that
// has it. The scan waits for a transaction that is removing such a row.
func (w *rowWrite) lockUniqueValue(ctx context.Context, index *catalog.Index) error {
	t, table := w.transaction, w.state.table
	lockKey := rowcodec.AppendRowPrefix([]byte(uniqueLockPrefix), table, index, w.after)
	granted, err := t.lockRow(ctx, lockKey, modeExclusive, t.options.LockWaitTimeout)
	if err != nil {
		return err
	}
	w.provisional = append(w.provisional, granted)
	// A row that moves to another primary key gets a new entry without a lock of its value.
	prefix, isNewValue := lockKey[len(uniqueLockPrefix):], !w.state.hasMovedRow && t.scope.isFirstLockOfValue(lockKey, granted)
	// InnoDB's shared check does not wait for a writer of other columns, who may go on to change a parent.
	if w.duplicateLock == LockShared && len(w.parentGrants) > 0 {
		if err := w.findDuplicate(ctx, index, prefix, NoWait, isNewValue); !errors.Is(err, ErrLockNotAvailable) {
			return err
		}
		w.unlockParents()
	}
	return w.findDuplicate(ctx, index, prefix, WaitForLock, isNewValue)
}

// findDuplicate returns a DuplicateKeyError if another row has an entry with prefix in index. isNewValue is true if the transaction
// has added no such entry.
func (w *rowWrite) findDuplicate(ctx context.Context, index *catalog.Index, prefix []byte, wait WaitPolicy, isNewValue bool) error {
	t, table := w.transaction, w.state.table
	cursor := t.newLockingCursor(w.state, index, ScanOptions{
		ReadOptions: ReadOptions{Lock: w.duplicateLock, Wait: wait, ForWrite: true}, Lower: prefix, Upper: rowcodec.AppendPrefixEnd(nil, prefix),
		hasNoOwnEntries: isNewValue,
	}, false)
	defer cursor.Close()
	for {
		if found, err := cursor.locking.lockNextRow(ctx); !found {
			if err == nil && cursor.hasSkippedOwnDeletion {
				w.lockGapsAroundValue(prefix)
			}
			return err
		}
		if !bytes.Equal(cursor.primaryKey, w.oldKey) {
			if err := cursor.locking.keepOnlyKeyLock(ctx); err != nil {
				return err
			}
			t.scope.addGapPoint(w.state, cursor.locking.lastKey) // As in InnoDB, at every isolation level.
			return &DuplicateKeyError{Table: table, Index: index, Row: w.after, PrimaryKey: cursor.primaryKey, ExistingRow: cursor.row}
		}
	}
}
