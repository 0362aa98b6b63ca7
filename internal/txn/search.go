package txn

import (
	"cmp"
	"context"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
)

// SearchView is the state in which a full-text search reads one index and its rows, together with the transaction's changes. As in InnoDB, it
// locks nothing. A plain read gets its snapshot. A locking read gets the last committed state, and must lock and test the rows that it finds.
type SearchView struct {
	transaction *Transaction
	table       *catalog.Table
	reader      storage.Reader
	// latest is nil for a plain read.
	latest *statemachine.View
}

// OpenSearchView accepts table.Primary and each of table.Indexes. The caller must Close the result before EndStatement.
func (t *Transaction) OpenSearchView(ctx context.Context, table *catalog.Table, index *catalog.Index, options ReadOptions) (_ *SearchView, err error) {
	view := &SearchView{transaction: t, table: table}
	if t.getLockMode(options) == LockNone || t.dryRun != nil { // A dry run fails here.
		_, view.reader, err = t.openForRead(ctx, table, index, &options)
		return view, err
	}
	if view.latest, err = t.openView(ctx); err != nil {
		return nil, t.handleError(err)
	}
	if err := t.checkView(view.latest, true, table, index); err != nil {
		view.Close()
		return nil, err
	}
	view.reader = view.latest
	return view, nil
}

// Close releases the view.
func (v *SearchView) Close() {
	if v.latest != nil {
		v.latest.Close()
	}
}

// Scan opens a cursor on the keys in [lower, upper) of the index of the view, or of the primary one. nil is the index's own bound.
func (v *SearchView) Scan(index *catalog.Index, lower, upper []byte) (*Cursor, error) {
	c := v.transaction.newCursor(v.table, index, ScanOptions{Lower: lower, Upper: upper})
	if err := c.openIterator(v.reader); err != nil {
		return nil, cmp.Or(err, c.Close())
	}
	return c, nil
}

// IndexValue returns the value of the entry that has IndexKey.
func (c *Cursor) IndexValue() []byte { return c.iterator.Value() }
