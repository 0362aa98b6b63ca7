package storage

import (
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/transload/transload/internal/types/rowcodec"
)

// A stored run is a Run of one index as key-value pairs. A value is a block: the content from one restart to the next. Its key is
// that of its first entry, with the run's prefix in place of the index's. Stored runs do not overlap, so storage neither probes nor compacts them.

// RunBlockWriter is a Writer of ascending keys into a stored run.
type RunBlockWriter struct {
	Output Writer
	Prefix []byte

	blockKey, block, previousKey []byte
}

// Set implements Writer.
func (w *RunBlockWriter) Set(key, value []byte) error { return w.addChange(key, sortedSet, value) }

// Delete implements Writer.
func (w *RunBlockWriter) Delete(key []byte) error { return w.addChange(key, sortedDelete, nil) }

func (w *RunBlockWriter) addChange(key []byte, kind byte, value []byte) error {
	if len(w.block) == 0 {
		w.blockKey, w.previousKey = append(append(w.blockKey[:0], w.Prefix...), key[indexPrefixLength:]...), w.previousKey[:0]
	}
	w.block = append(append(appendRunKey(w.block, w.previousKey, key, 1+len(value)), kind), value...)
	if w.previousKey = append(w.previousKey[:0], key...); len(w.block) < getRestartInterval() {
		return nil
	}
	return w.Flush()
}

// Flush writes the last block.
func (w *RunBlockWriter) Flush() error {
	block := w.block
	if w.block = block[:0]; len(block) == 0 {
		return nil
	}
	return w.Output.Set(w.blockKey, block)
}

// appendRunKey appends a change of a Run up to its value.
func appendRunKey(dst, previousKey, key []byte, valueLength int) []byte {
	sharedLength := countSharedBytes(previousKey, key)
	dst = binary.AppendUvarint(dst, uint64(sharedLength))
	dst = binary.AppendUvarint(dst, uint64(len(key)-sharedLength))
	return append(binary.AppendUvarint(dst, uint64(valueLength)), key[sharedLength:]...)
}

func (r *Run) appendBlock(block []byte) {
	r.restarts, r.content = append(r.restarts, len(r.content)), append(r.content, block...)
}

// blockCursor is at the first block of a stored run that run lacks.
type blockCursor struct {
	blocks       Iterator
	prefixLength int
	run          *Run
}

func (c *blockCursor) getFirstParts() []byte { return c.blocks.Key()[c.prefixLength:] }

// blockHeap implements heap.Interface.
type blockHeap []*blockCursor

func (h blockHeap) Len() int { return len(h) }
func (h blockHeap) Less(i, j int) bool {
	return bytes.Compare(h[i].getFirstParts(), h[j].getFirstParts()) < 0
}
func (h blockHeap) Swap(i, j int)    { h[i], h[j] = h[j], h[i] }
func (h *blockHeap) Push(cursor any) { *h = append(*h, cursor.(*blockCursor)) }
func (h *blockHeap) Pop() (cursor any) {
	*h, cursor = (*h)[:len(*h)-1], (*h)[len(*h)-1]
	return cursor
}

// StoredRunReader reads the stored runs of one index together, in consecutive key ranges.
type StoredRunReader struct {
	indexPrefix []byte
	cursors     []*blockCursor
	unfinished  blockHeap
}

// OpenStoredRuns returns a reader of the runs with the given prefixes from the key lower on, which starts with the index's prefix. The caller must close it.
func OpenStoredRuns(reader Reader, prefixes [][]byte, lower []byte) (*StoredRunReader, error) {
	r := &StoredRunReader{indexPrefix: lower[:indexPrefixLength]}
	for _, prefix := range prefixes {
		start, err := FindRunBlock(reader, prefix, lower)
		var blocks Iterator
		if err == nil {
			blocks, err = reader.NewIterator(start, rowcodec.AppendPrefixEnd(nil, prefix))
		}
		if err != nil {
			return nil, errors.Join(err, r.Close())
		}
		cursor := &blockCursor{blocks, len(prefix), &Run{}}
		if r.cursors = append(r.cursors, cursor); blocks.Next() {
			heap.Push(&r.unfinished, cursor)
		}
	}
	return r, nil
}

// FindRunBlock returns the key of the last block of the run with prefix that starts at or before key, or else prefix.
func FindRunBlock(reader Reader, prefix, key []byte) ([]byte, error) {
	earlier, err := reader.NewReverseIterator(prefix, slices.Concat(prefix, key[indexPrefixLength:], []byte{0}))
	if err != nil {
		return nil, err
	}
	if earlier.Next() {
		prefix = bytes.Clone(earlier.Key())
	}
	return prefix, earlier.Close()
}

// ReadRange reads at least size more bytes and returns runs with all remaining keys below upper, and with some others. upper is nil at the end.
func (r *StoredRunReader) ReadRange(size int) (runs []*Run, upper []byte, err error) {
	for size > 0 && len(r.unfinished) > 0 {
		cursor := r.unfinished[0]
		block := cursor.blocks.Value()
		cursor.run.appendBlock(block)
		if size -= len(block); cursor.blocks.Next() {
			heap.Fix(&r.unfinished, 0)
		} else {
			heap.Pop(&r.unfinished)
		}
	}
	if len(r.unfinished) > 0 {
		upper = slices.Concat(r.indexPrefix, r.unfinished[0].getFirstParts())
	}
	for _, cursor := range r.cursors {
		if err = cmp.Or(err, cursor.blocks.Err()); err != nil || len(cursor.run.restarts) == 0 {
			continue
		}
		run, lastIndex := cursor.run, len(cursor.run.restarts)-1
		for last := run.openRestart(lastIndex); last.value != nil; last.advance() {
			run.lastKey = append(run.lastKey[:0], last.key...)
		}
		if runs, cursor.run = append(runs, run), (&Run{}); bytes.Compare(run.lastKey, upper) >= 0 {
			cursor.run.content = make([]byte, 0, len(run.content)+len(run.content)/4)
			cursor.run.appendBlock(run.content[run.restarts[lastIndex]:])
		}
	}
	return runs, upper, err
}

// Close releases the iterators.
func (r *StoredRunReader) Close() (err error) {
	for _, cursor := range r.cursors {
		err = errors.Join(err, cursor.blocks.Close())
	}
	return err
}
