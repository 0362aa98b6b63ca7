package txn

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/transload/transload/internal/base/memorybudget"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
)

const (
	// maxMemorySize bounds the changes of a transaction in memory.
	maxMemorySize = 63 << 20
	// maxEntrySize bounds a transaction that is committed as a log entry, since all later commits wait for the entry's transfer.
	maxEntrySize = 4 << 20
	// maxPrivateSize is the most that a transaction may hold without drawing from the shared budget, so that large
	// transactions cannot push small ones to disk.
	maxPrivateSize = 2 << 20
	// Beyond uncountedPrivateSize each, those parts together may take privateBudgetFactor times the shared budget.
	uncountedPrivateSize, privateBudgetFactor = 32 << 10, 8
	// A temporary database draws preferredSpillMemory from the shared budget if it can, and else has minimumSpillMemory.
	preferredSpillMemory = 16 << 20
	minimumSpillMemory   = maxPrivateSize
	// filterMemoryDivisor gives the part of that memory which a keyFilter takes.
	filterMemoryDivisor = 4
	// maxUncountedCellSize is the average number of bytes by which a decoded cell may exceed the encoded one in a change.
	maxUncountedCellSize = 8
	// changeMemoryOverhead approximates the log, map, lock and intent of one change.
	changeMemoryOverhead = 400
)

// changeMemory is the memory that the uncommitted changes of a node's transactions share.
type changeMemory struct {
	budget          int64
	shared, private memorybudget.Share
	// reloads is held while a transaction on disk is read back for a log entry.
	reloads *semaphore.Weighted
}

// SetClientMemory makes uncommitted changes count toward budget. It must precede the first transaction.
func (m *Manager) SetClientMemory(budget *memorybudget.Budget) {
	m.memory.shared.Budget, m.memory.private.Budget = budget, budget
}

// getSizeLimit bounds one transaction in memory or in a log entry.
func (m *changeMemory) getSizeLimit() int64 { return min(m.budget/4, maxMemorySize) }

func (c *changeSet) getMemorySize() int64 { return int64(c.size + c.count*changeMemoryOverhead) }

// reservePrivate counts the part of changes that no move to disk would free, until the transaction ends.
func (m *changeMemory) reservePrivate(changes *changeSet) error {
	missing := min(changes.getMemorySize(), maxPrivateSize) - uncountedPrivateSize - changes.privateMemory
	if missing <= 0 {
		return nil
	}
	if limit := privateBudgetFactor * max(m.budget, preferredSpillMemory); !m.private.TryAdd(missing, limit) {
		return sqlerror.New(sqlerror.CapacityExceeded, "Memory capacity of %d bytes for the open transactions of this node exceeded. Retry later, or raise the node's memory budget", limit)
	}
	changes.privateMemory += missing
	return nil
}

func (m *changeMemory) releasePrivate(changes *changeSet) {
	if changes.privateMemory != 0 {
		m.private.Add(-changes.privateMemory)
		changes.privateMemory = 0
	}
}

// reserve reports whether changes may stay in memory.
func (m *changeMemory) reserve(changes *changeSet) bool {
	size, sizeLimit := changes.getMemorySize(), m.getSizeLimit()
	missing := size - min(sizeLimit, maxPrivateSize) - changes.reservedMemory
	if missing <= 0 {
		return true
	}
	if size > sizeLimit || !m.shared.TryAdd(missing, m.budget) {
		return false
	}
	changes.reservedMemory += missing
	return true
}

// reserveForSpill replaces the reservation of changes with that of their temporary database, and returns its memory.
func (m *changeMemory) reserveForSpill(changes *changeSet) int64 {
	m.release(changes)
	if m.shared.TryAdd(preferredSpillMemory, m.budget) {
		changes.reservedMemory = preferredSpillMemory
		return preferredSpillMemory
	}
	return minimumSpillMemory
}

func (m *changeMemory) release(changes *changeSet) {
	if changes.reservedMemory != 0 {
		m.shared.Add(-changes.reservedMemory)
		changes.reservedMemory = 0
	}
}

// spillIfLarge moves the changes to disk once they may not stay in memory, and returns the error of their store.
func (t *Transaction) spillIfLarge() error {
	if err := t.manager.memory.reservePrivate(&t.changes); err != nil {
		return err
	}
	memory, isInMemory := t.changes.store.(*memoryChanges)
	if !isInMemory {
		// The commit checks for growth. This keeps the temporary storage from filling the disk.
		if err := t.scope.table.epoch.CheckSpace(false, int64(t.changes.size)); err != nil {
			return err
		}
	}
	if !isInMemory || t.manager.memory.reserve(&t.changes) {
		return t.changes.getError()
	}
	spilled, err := spillChanges(memory, t.scope.table.epoch.NewFilePath(), t.manager.memory.reserveForSpill(&t.changes))
	if err == nil {
		t.changes.store = spilled
	}
	return err
}

// submitChanges orders the changes: as a log entry if they fit in one, else as files.
func (t *Transaction) submitChanges(ctx context.Context) (*commit.Future, error) {
	epoch, memory := t.scope.table.epoch, &t.manager.memory
	records, err := t.options.Session.RunCommitHook(epoch)
	if err != nil {
		return nil, err
	}
	for _, record := range t.rowRecords {
		records = append(records, record)
	}
	transaction := logentry.Transaction{Origin: logentry.OriginClient, Records: records, HasExactBeforeImages: !t.changes.hasReencodedRow}
	if len(t.rowSettings) > 0 {
		transaction.Binlog = &logentry.BinlogDetails{Settings: t.rowSettings}
	}
	if int64(t.changes.size) > min(memory.getSizeLimit(), maxEntrySize) {
		return epoch.SubmitLarge(ctx, commit.LargeTransaction{
			VisitRows: t.changes.store.visitRows, Records: records, Binlog: transaction.Binlog, CreatedTable: t.createdTable, Submit: t.submitWithinRowLimits,
		})
	}
	switch store := t.changes.store.(type) {
	case *memoryChanges:
		transaction.Rows = store.log
	case *spilledChanges:
		if err := memory.reloads.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer memory.reloads.Release(1)
		err := store.visitRows(func(rows []logentry.RowChange) error {
			transaction.Rows = append(transaction.Rows, rows...)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return t.submitWithinRowLimits(ctx, &transaction)
}
