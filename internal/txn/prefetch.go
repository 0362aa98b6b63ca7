package txn

import (
	"bytes"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// PrefetchWindow is the number of keys that a statement prefetches at once.
const PrefetchWindow = 16

// Prefetch announces a read of table; see statemachine.Machine.Prefetch.
func (t *Transaction) Prefetch(table *catalog.Table, lower, upper []byte) {
	if !table.IsTemporary() {
		t.manager.pipeline.Machine().Prefetch(lower, upper)
	}
}

// prefetchRows precedes the lookup of the row of a secondary entry. Once the cursor has looked up PrefetchWindow rows, it prefetches
// as many, so a statement that stops early wastes at most half of its reads.
func (c *Cursor) prefetchRows() {
	if c.lookupCount++; c.lookupCount%PrefetchWindow != 0 || c.locking != nil || !storage.IsPrefetchUseful() {
		return
	}
	lower, upper := getSuccessorKey(c.iterator.Key()), c.options.Upper
	if c.options.Reverse {
		lower, upper = c.options.Lower, bytes.Clone(c.iterator.Key())
	}
	entries, err := storage.OpenIterator(c.reader, lower, upper, c.options.Reverse)
	if err != nil {
		return
	}
	defer entries.Close()
	var key []byte
	for count := 0; count < PrefetchWindow && entries.Next(); count++ {
		if key, err = rowcodec.PrimaryKeyFromIndexEntry(key[:0], c.table, entries.Key(), entries.Value()); err == nil {
			c.transaction.Prefetch(c.table, key, nil)
		}
	}
}
