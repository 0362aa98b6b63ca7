package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

// The large cells of a wide row are stored under the row's key with LargeCellByte as its first byte. A scan or an update of small
// columns then does not touch them, and compactions of the rows do not rewrite them. Readers join the two values.
// See journal/large-cell-keys.md.
//
// Invariants:
//   - A separated row has its large cells. Any row may be stored inline instead.
//   - An index whose ID is at least the inline limit has no separable row that is stored inline. Only there may an update omit
//     unchanged large cells. The limit is raised before such a row is ingested.

// LargeCellByte is the first byte of the keys of large cells, which follow all rows and index entries.
const LargeCellByte = FirstDataByte + 1

// inlineLimitKey has the inline limit as a big-endian u32. It is absent before EnableSeparation.
var inlineLimitKey = []byte{LargeCellByte}

func isIndexKey(key []byte) bool { return len(key) >= indexPrefixLength && key[0] == FirstDataByte }

func isLargeCellKey(key []byte) bool { return len(key) > 0 && key[0] == LargeCellByte }

func getIndexID(key []byte) uint32 { return binary.BigEndian.Uint32(key[1:]) }

func appendLargeCellKey(dst, key []byte) []byte {
	return append(append(dst, LargeCellByte), key[1:]...)
}

// GetLargeCellBound returns the key that divides the large cells as bound divides their rows.
func GetLargeCellBound(bound []byte) []byte {
	switch {
	case bytes.Compare(bound, []byte{FirstDataByte}) <= 0:
		return []byte{LargeCellByte, 0}
	case bound[0] > FirstDataByte:
		return []byte{LargeCellByte + 1}
	}
	return appendLargeCellKey(nil, bound)
}

// AppendLargeCellSpans appends to spans of rows those of their large cells. Sorted and disjoint spans stay so.
func AppendLargeCellSpans(spans []logentry.Span) []logentry.Span {
	for _, span := range spans {
		if start, end := GetLargeCellBound(span.Start), GetLargeCellBound(span.End); bytes.Compare(start, end) < 0 {
			spans = append(spans, logentry.Span{Start: start, End: end})
		}
	}
	return spans
}

// separationRegistry knows how the indexes of a database store their rows. It is safe for concurrent use.
type separationRegistry struct {
	db *pebble.DB
	// inlineLimit is 0 before EnableSeparation.
	inlineLimit atomic.Uint32
	// version is replaced after each change of an answer.
	version atomic.Uint64
	// indexes has an indexState for each ID that was examined.
	indexes sync.Map
}

// indexState says that an index may have large cells, or that it had none at version.
type indexState struct {
	mayHaveLargeCells bool
	version           uint64
}

// lastRegistryVersion makes the versions of all databases distinct.
var lastRegistryVersion atomic.Uint64

func (r *separationRegistry) replaceVersion() { r.version.Store(lastRegistryVersion.Add(1)) }

// reload follows each change of the database that bypasses a RowWriter.
func (r *separationRegistry) reload() error {
	defer r.replaceVersion()
	value, found, err := pebbleReader{reader: r.db}.GetUnjoined(nil, inlineLimitKey)
	switch {
	case found && len(value) != 4:
		return fmt.Errorf("the inline limit has %d bytes, expected 4", len(value))
	case found:
		r.inlineLimit.Store(binary.BigEndian.Uint32(value))
	case err == nil:
		r.inlineLimit.Store(0)
	}
	return err
}

func (r *separationRegistry) isFullySeparated(key []byte) bool {
	limit := r.inlineLimit.Load()
	return limit != 0 && getIndexID(key) >= limit
}

// recordLargeCells precedes the write of the large cells of key.
func (r *separationRegistry) recordLargeCells(key []byte) {
	if state, _ := r.indexes.Load(getIndexID(key)); state != (indexState{mayHaveLargeCells: true}) {
		if _, wasExamined := r.indexes.Swap(getIndexID(key), indexState{mayHaveLargeCells: true}); wasExamined {
			r.replaceVersion()
		}
	}
}

// mayHaveLargeCells reports false only if the index of key has none, so that its writes need no second tombstone.
func (r *separationRegistry) mayHaveLargeCells(key []byte) (bool, error) {
	for indexID := getIndexID(key); ; {
		version := r.version.Load()
		known, _ := r.indexes.LoadOrStore(indexID, indexState{})
		if state := known.(indexState); state.mayHaveLargeCells || state.version == version {
			return state.mayHaveLargeCells, nil
		}
		lower, upper := rowcodec.IndexBounds(indexID)
		iterator, err := r.db.NewIter(&pebble.IterOptions{LowerBound: GetLargeCellBound(lower), UpperBound: GetLargeCellBound(upper)})
		if err != nil {
			return false, err
		}
		state := indexState{version: version}
		if iterator.First() {
			state = indexState{mayHaveLargeCells: true}
		}
		if err := iterator.Close(); err != nil {
			return false, err
		}
		r.indexes.CompareAndSwap(indexID, known, state)
	}
}

// IsSeparating reports whether EnableSeparation was ever called for this database.
func (d *DB) IsSeparating() bool { return d.separation.inlineLimit.Load() != 0 }

// EnableSeparation lets new RowWriters separate rows. It is a write, in the sense of DB. Earlier releases cannot read the result.
// Indexes up to lastIndexID may still get inline rows, from files that are already written.
func (d *DB) EnableSeparation(lastIndexID uint32) error {
	if d.IsSeparating() {
		return nil
	}
	iterator, err := d.NewReverseIterator([]byte{FirstDataByte}, []byte{LargeCellByte})
	if err != nil {
		return err
	}
	if iterator.Next() {
		storedID, _ := rowcodec.DecodeIndexID(iterator.Key())
		lastIndexID = max(lastIndexID, storedID)
	}
	if err := iterator.Close(); err != nil {
		return err
	}
	return d.storeInlineLimit(getLimitAbove(lastIndexID))
}

func getLimitAbove(indexID uint32) uint32 { return min(indexID, math.MaxUint32-1) + 1 }

func (d *DB) storeInlineLimit(limit uint32) error {
	batch := d.NewBatch(0)
	return errors.Join(batch.Set(inlineLimitKey, binary.BigEndian.AppendUint32(nil, limit)), d.Commit(batch), d.separation.reload())
}

// raiseInlineLimit precedes the ingestion of the sstables at paths.
func (d *DB) raiseInlineLimit(paths []string) error {
	limit := d.separation.inlineLimit.Load()
	if limit == 0 {
		return nil
	}
	for _, path := range paths {
		tableLimit, err := readInlineLimit(d.filesystem, path)
		if err != nil {
			return err
		}
		limit = max(limit, tableLimit)
	}
	if limit == d.separation.inlineLimit.Load() {
		return nil
	}
	return d.storeInlineLimit(limit)
}
