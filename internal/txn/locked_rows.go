package txn

import (
	"bytes"
	"slices"
)

// The leader sends the rows of SELECT ... FOR UPDATE to the client's node, which can then predict the outcome of their UPDATE.

// A transaction shares at most maxSharedRowCount rows at a time, and a statement at most maxSharedRowBytes.
const maxSharedRowCount, maxSharedRowBytes = 64, 32 << 10

// LockedRow is the current version of a row that a transaction has locked exclusively. A nil Row withdraws the earlier version.
type LockedRow struct{ Key, Row []byte }

// ForwardedStatement describes a statement that a follower has sent. The zero value is any other statement.
type ForwardedStatement struct {
	// SharesLockedRows adds the rows that the statement locks exclusively to TakeLockedRows.
	SharesLockedRows bool
	// IsPredicted means that the client already has the outcome. The statement then precedes a global read lock that it meets.
	IsPredicted bool
}

// SetForwardedStatement describes the statement that the session is about to run.
func (s *Session) SetForwardedStatement(statement ForwardedStatement) { s.forwarded = statement }

// lockedRowLog tracks the rows that the follower has, or is about to get.
type lockedRowLog struct {
	keys [][]byte
	// updates is the next result of TakeLockedRows, and size the bytes of its rows.
	updates []LockedRow
	size    int
}

// shareLockedRow follows a locking read that has returned row, which may be nil. It retains row.
func (t *Transaction) shareLockedRow(key, row []byte, options ReadOptions) {
	log := &t.lockedRows
	if row == nil || options.Lock != LockExclusive || options.ForWrite || !t.options.Session.forwarded.SharesLockedRows ||
		len(log.keys) == maxSharedRowCount || log.size+len(row) > maxSharedRowBytes || log.findKey(key) >= 0 {
		return
	}
	key = bytes.Clone(key)
	log.keys, log.updates, log.size = append(log.keys, key), append(log.updates, LockedRow{key, row}), log.size+len(row)
}

func (l *lockedRowLog) findKey(key []byte) int {
	return slices.IndexFunc(l.keys, func(shared []byte) bool { return bytes.Equal(shared, key) })
}

// withdrawRow follows a change of the row at key, or the release of its lock.
func (l *lockedRowLog) withdrawRow(key []byte) {
	if index := l.findKey(key); index >= 0 {
		l.updates = append(l.updates, LockedRow{Key: l.keys[index]})
		l.keys = slices.Delete(l.keys, index, index+1)
	}
}

// withdrawAllRows follows an undo of changes.
func (l *lockedRowLog) withdrawAllRows() {
	for len(l.keys) > 0 {
		l.withdrawRow(l.keys[0])
	}
}

// TakeLockedRows returns the changes of the shared rows since its last call, in order.
func (t *Transaction) TakeLockedRows() []LockedRow {
	updates := t.lockedRows.updates
	t.lockedRows.updates, t.lockedRows.size = nil, 0
	return updates
}

// HasOnlyRead reports whether the transaction has neither a lock on the leader nor a change, so that its commit cannot fail.
func (t *Transaction) HasOnlyRead() bool {
	return t.err == nil && t.scope == nil && t.remoteLocks == nil && !t.HasChanges()
}
