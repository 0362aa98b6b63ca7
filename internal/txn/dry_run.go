package txn

import (
	"bytes"
	"context"
	"errors"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/types/rowcodec"
)

// A statement that changes a pending row normally waits for that row's commit while it holds the
// row's lock, which limits a hot row to one transaction for each round trip to a quorum. The wait
// protects only the statement's answer. If the same answer follows from the committed version of the
// row, the client learns nothing uncommitted, and the wait moves to Transaction.deferredDependency.

// ErrOutsideDryRun ends a dry run. No client sees it.
var ErrOutsideDryRun = errors.New("a dry run may only read and change its one row")

// dryRunRow is the row that a dry run runs on: its committed version, or the first row of prediction that the statement reads.
type dryRunRow struct {
	key, row   []byte
	prediction *Prediction
}

// TryCommittedVersion may spare EndStatement its wait for a pending row. Call it after a successful
// statement that has no effect other than on rows.
//
// If the statement has read one pending row by Get and changed it, and has read nothing else, then
// repeat is called. It executes the statement again, and reports whether the client's answer is the
// same. During the call Get returns the row's committed version, its Update or Delete changes
// nothing, and every other operation fails.
func (t *Transaction) TryCommittedVersion(ctx context.Context, repeat func() bool) {
	statement := &t.statement
	memory, isInMemory := t.changes.store.(*memoryChanges)
	if t.err != nil || t.options.Autocommit || t.dependency.IsCommitted() || statement.hasOtherRead || t.Mark() != (Mark{statement.start.count + 1, statement.start.temporaryCount}) ||
		!isInMemory || !bytes.Equal(statement.firstReadKey, memory.log[statement.start.count].Key) {
		return
	}
	if statement.lastCommitted.Wait(ctx) != nil {
		return
	}
	view := t.manager.pipeline.Machine().View()
	committed, found, err := view.Get(nil, statement.firstReadKey)
	view.Close()
	if err != nil || !found {
		return
	}
	t.dryRun = &dryRunRow{key: statement.firstReadKey, row: committed}
	defer func() { t.dryRun = nil }()
	if repeat() {
		t.deferredDependency, t.dependency = commit.SelectLater(t.deferredDependency, t.dependency), nil
	}
}

// recordRead notes a current read of key, or of a range if key is nil.
func (t *Transaction) recordRead(key []byte) {
	if t.deferredDependency != nil {
		// The transaction's own rows may derive from pending ones, unless it has deleted them.
		if row, _ := findChange(t.changes.store, key); key == nil || row != nil {
			t.restoreDependency()
		}
	}
	if t.statement.firstReadKey == nil && key != nil {
		t.statement.firstReadKey = key
	} else {
		t.statement.hasOtherRead = true
	}
}

// restoreDependency makes the statement wait for the deferred dependency.
func (t *Transaction) restoreDependency() {
	if t.deferredDependency != nil {
		t.dependency, t.deferredDependency = commit.SelectLater(t.dependency, t.deferredDependency), nil
		t.statement.hasOtherRead = true
	}
}

func (r *dryRunRow) getRow(key []byte) ([]byte, error) {
	if r.prediction != nil && r.key == nil {
		r.key, r.row = bytes.Clone(key), r.prediction.Rows[string(key)]
	}
	if !bytes.Equal(key, r.key) || r.row == nil {
		return nil, ErrOutsideDryRun
	}
	return r.row, nil
}

// checkDryRunUpdate refuses an update whose outcome would depend on other rows, and a predicted one that could wait for a gap.
func (t *Transaction) checkDryRunUpdate(table *catalog.Table, key []byte, after rowcodec.Row) error {
	encoded, err := t.dryRun.getRow(key)
	if err != nil {
		return err
	}
	before, err := rowcodec.DecodeRow(nil, table, encoded)
	if err != nil {
		return err
	}
	for _, index := range table.ListStoredIndexes() {
		if (index.Unique || t.IsPredicting()) && !rowcodec.EqualParts(index, before, after) {
			return ErrOutsideDryRun
		}
	}
	if t.IsPredicting() {
		return t.recordPredictedUpdate(table, before, after)
	}
	return nil
}
