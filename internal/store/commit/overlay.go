package commit

import (
	"bytes"
	"context"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
)

// maxMergedRunLength bounds the work of merging runs, which is done while submissions are serialized.
const maxMergedRunLength = 2048

type pendingWrite struct {
	*logentry.Write
	future *Future
}

// pendingRun is the writes of consecutive transactions, sorted by key.
type pendingRun []pendingWrite

func (r resolvedTransaction) buildRun(future *Future) pendingRun {
	run := make(pendingRun, len(r.writes))
	for i := range run {
		run[i] = pendingWrite{&r.writes[i], future}
	}
	return run
}

// findKey returns the position of the first key >= key, and whether it is key.
func (r pendingRun) findKey(key []byte) (int, bool) {
	return slices.BinarySearchFunc(r, key, func(write pendingWrite, key []byte) int { return bytes.Compare(write.Key, key) })
}

// overlay holds the writes that are submitted and may not be applied yet. It is immutable, so
// readers take no lock. It may also hold applied writes, which equal the applied state unless a
// newer write in the overlay shadows them.
type overlay struct {
	// layers are ordered from oldest to newest.
	layers []overlayLayer
	// appliedSequence is the last future known to be applied, and appliedIndex a log index that
	// includes it. The overlay complements only views at or after that index.
	appliedSequence, appliedIndex uint64
	// opaque is the last pending transaction with effects that layers do not describe.
	opaque *Future
	// opaqueCatalog is the catalog directly after opaque.
	opaqueCatalog *catalog.Catalog
	// opaqueForAnyTable is the last of those that is more than a change of the catalog.
	opaqueForAnyTable *Future
}

type overlayLayer struct {
	run          pendingRun
	lastSequence uint64
}

func (o *overlay) addTransaction(future *Future, run pendingRun, header *logentry.Transaction, after *catalog.Catalog) *overlay {
	affectsAnyTable := header.AccessPolicy != nil || len(header.DeleteSpans)+len(header.Files) > 0 || header.Catalog != nil && len(header.Rows)+len(header.Writes) > 0
	isOpaque := affectsAnyTable || header.Catalog != nil
	if !isOpaque && len(run) == 0 {
		return o
	}
	next := *o
	if isOpaque {
		if next.opaque, next.opaqueCatalog = future, after; affectsAnyTable {
			next.opaqueForAnyTable = future
		}
		return &next
	}
	// Merging runs of similar length keeps the number of layers logarithmic.
	layers := o.layers
	for ; len(layers) > 0; layers = layers[:len(layers)-1] {
		last := layers[len(layers)-1].run
		if len(last) > max(2*len(run), 16) || len(last)+len(run) > maxMergedRunLength {
			break
		}
		run = mergeSorted(last, run, func(write *pendingWrite) []byte { return write.Key })
		run = slices.DeleteFunc(run, func(write pendingWrite) bool { return write.future.sequence <= o.appliedSequence })
	}
	next.layers = append(slices.Clip(layers), overlayLayer{run: run, lastSequence: future.sequence})
	return &next
}

func (o *overlay) removeApplied(sequence, appliedIndex uint64) *overlay {
	next := *o
	next.appliedSequence, next.appliedIndex = sequence, appliedIndex
	for len(next.layers) > 0 && next.layers[0].lastSequence <= sequence {
		next.layers = next.layers[1:]
	}
	if len(next.layers) == 0 {
		next.layers = nil
	}
	if next.opaque != nil && next.opaque.sequence <= sequence {
		next.opaque, next.opaqueCatalog = nil, nil
	}
	if next.opaqueForAnyTable != nil && next.opaqueForAnyTable.sequence <= sequence {
		next.opaqueForAnyTable = nil
	}
	return &next
}

// Reader is a storage.Reader of the applied state together with the pending transactions, except
// that the rows of OriginSource appear only once they are applied. It is not safe for concurrent
// use.
type Reader struct {
	view       *statemachine.View
	overlay    *overlay
	dependency *Future
}

// Reader returns a Reader of everything submitted before the call. It first waits for pending
// changes of the catalog or the gate, deleted spans and files to be applied.
func (e *Epoch) Reader(ctx context.Context) (*Reader, error) {
	return e.openReader(ctx, e.overlay.Load().opaque)
}

// OpenTableReader is Reader for the keys of one table. It does not wait for pending definitions of other tables.
func (e *Epoch) OpenTableReader(ctx context.Context, tableID uint32) (*Reader, error) {
	pending := e.overlay.Load()
	if pending.opaque != pending.opaqueForAnyTable {
		applied, submitted := e.Machine().State().Catalog.TableByID(tableID), pending.opaqueCatalog.TableByID(tableID)
		if applied != nil && submitted != nil && applied.Version == submitted.Version && applied.Primary.ID == submitted.Primary.ID {
			return e.openReader(ctx, pending.opaqueForAnyTable)
		}
	}
	return e.openReader(ctx, pending.opaque)
}

func (e *Epoch) openReader(ctx context.Context, opaque *Future) (*Reader, error) {
	if err := opaque.WaitAsDependency(ctx); err != nil {
		return nil, err
	}
	for {
		// The view is opened first, so that the overlay has every transaction of this epoch that
		// is newer, and the check of e.ctx excludes a view with entries of a later epoch.
		view := e.pipeline.machine.View()
		pending := e.overlay.Load()
		if e.ctx.Err() != nil || view.AppliedTerm != e.term {
			view.Close()
			return nil, ErrNotLeader
		}
		if view.AppliedIndex >= pending.appliedIndex {
			return &Reader{view: view, overlay: pending}, nil
		}
		view.Close()
	}
}

// Close releases the reader. Its iterators must be closed first.
func (r *Reader) Close() { r.view.Close() }

// Dependency returns the last pending transaction whose writes were read, or nil. Nothing read may
// reach a client before that transaction has committed.
func (r *Reader) Dependency() *Future { return r.dependency }

// Get implements storage.Reader.
func (r *Reader) Get(dst, key []byte) ([]byte, bool, error) {
	for _, layer := range slices.Backward(r.overlay.layers) {
		if index, found := layer.run.findKey(key); found {
			write := layer.run[index]
			if write.future.sequence <= r.overlay.appliedSequence {
				break
			}
			r.dependency = SelectLater(r.dependency, write.future)
			if write.Delete {
				return dst, false, nil
			}
			return append(dst, write.Value...), true, nil
		}
	}
	return r.view.Get(dst, key)
}

// NewIterator implements storage.Reader.
func (r *Reader) NewIterator(lower, upper []byte) (storage.Iterator, error) {
	return r.openIterator(lower, upper, false)
}

// NewReverseIterator implements storage.Reader.
func (r *Reader) NewReverseIterator(lower, upper []byte) (storage.Iterator, error) {
	return r.openIterator(lower, upper, true)
}

func (r *Reader) openIterator(lower, upper []byte, reverse bool) (storage.Iterator, error) {
	iterator, err := storage.OpenIterator(r.view, lower, upper, reverse)
	if err != nil {
		return nil, err
	}
	for _, layer := range r.overlay.layers {
		run := layer.run
		if upper != nil {
			end, _ := run.findKey(upper)
			run = run[:end]
		}
		if start, _ := run.findKey(lower); start < len(run) {
			iterator = storage.MergeChanges(iterator, &runCursor{reader: r, run: run[start:], reverse: reverse}, reverse)
		}
	}
	return iterator, nil
}

// runCursor is the storage.Changes of a run. It skips applied writes, which the view has.
type runCursor struct {
	reader  *Reader
	run     pendingRun
	reverse bool
	index   int
}

func (c *runCursor) Seek(key []byte) ([]byte, bool) {
	if c.index, _ = c.run.findKey(key); c.reverse && key == nil {
		c.index = len(c.run)
	} else if !c.reverse {
		c.index--
	}
	return c.Next()
}

func (c *runCursor) Next() ([]byte, bool) {
	for {
		if c.reverse {
			c.index--
		} else {
			c.index++
		}
		if c.index < 0 || c.index >= len(c.run) {
			return nil, false
		}
		if write := c.run[c.index]; write.future.sequence > c.reader.overlay.appliedSequence {
			return write.Key, true
		}
	}
}

func (c *runCursor) Read() (value []byte, isDeleted bool) {
	write := c.run[c.index]
	c.reader.dependency = SelectLater(c.reader.dependency, write.future)
	return write.Value, write.Delete
}
