package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/transload/transload/internal/base/scale"
)

// A flushed file that spans several indexes joins their L0 compactions into one job on one core. Flushes and compactions therefore
// end their files at the boundaries of the indexes that have much to compact. See journal/sorted-run-stall.md.

const (
	// maximumSeparatedIndexCount keeps a flush of many tables from writing a tiny file for each index.
	maximumSeparatedIndexCount = 32
	// minimumSeparatedBytes is the size in L0 from which an index is separated outside a bulk load.
	minimumSeparatedBytes = 128 << 20
	// A listing of the files is reused for listingReuseFactor times as long as it took.
	listingReuseFactor = 100
)

// indexBoundaries selects the keys at which the output files of flushes and compactions end.
type indexBoundaries struct {
	// db is nil while Pebble opens.
	db            atomic.Pointer[pebble.DB]
	isBulkLoading func() bool

	mutex      sync.Mutex
	keys       [][]byte
	expiryTime time.Time
}

// findSpanPolicy is a pebble.SpanPolicyFunc.
func (b *indexBoundaries) findSpanPolicy(startKey []byte) (pebble.SpanPolicy, []byte, error) {
	// Every flush and ingestion rewrites metadata. Splitting files at its end keeps that from
	// overlapping, and so recompacting, the rows of the first table.
	if len(startKey) == 0 || startKey[0] < FirstDataByte {
		return pebble.SpanPolicy{PreferFastCompression: true, ValueStoragePolicy: pebble.ValueStorageLowReadLatency}, []byte{FirstDataByte}, nil
	}
	// Only large cells go to blob files.
	policy := pebble.SpanPolicy{ValueStoragePolicy: pebble.ValueStorageLowReadLatency}
	if startKey[0] > LargeCellByte {
		return policy, nil, nil
	} else if startKey[0] == LargeCellByte {
		policy = pebble.SpanPolicy{}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if db, startTime := b.db.Load(), time.Now(); db != nil && !startTime.Before(b.expiryTime) {
		levels, err := db.SSTables()
		if err != nil {
			return pebble.SpanPolicy{}, nil, err
		}
		// In a bulk load, a file from before an index has grown would still join it to its neighbors.
		tables, rowTables, minimumBytes := slices.Concat(levels...), levels[0], uint64(scale.Divide[int64](minimumSeparatedBytes))
		if b.isBulkLoading() {
			rowTables, minimumBytes = tables, 0
		}
		// Large cells are mostly appended. A file with the ends of two tables would overlap all of the second, and have that rewritten.
		b.keys = slices.Concat(selectBoundaryKeys(rowTables, FirstDataByte, minimumBytes), [][]byte{{LargeCellByte}},
			selectBoundaryKeys(tables, LargeCellByte, minimumBytes), [][]byte{{LargeCellByte + 1}})
		b.expiryTime = time.Now().Add(listingReuseFactor * time.Since(startTime))
	}
	if index := sort.Search(len(b.keys), func(i int) bool { return bytes.Compare(b.keys[i], startKey) > 0 }); index < len(b.keys) {
		return policy, b.keys[index], nil
	}
	return policy, []byte{startKey[0] + 1}, nil
}

// selectBoundaryKeys returns the ascending bounds of the largest indexes that have at least minimumBytes in files of their own whose keys start with firstByte.
func selectBoundaryKeys(tables []pebble.SSTableInfo, firstByte byte, minimumBytes uint64) (keys [][]byte) {
	sizeByIndexID := map[uint32]uint64{}
	for _, table := range tables {
		if first := table.Smallest.UserKey; len(first) >= indexPrefixLength && first[0] == firstByte && bytes.HasPrefix(table.Largest.UserKey, first[:indexPrefixLength]) {
			sizeByIndexID[binary.BigEndian.Uint32(first[1:])] += table.Size
		}
	}
	maps.DeleteFunc(sizeByIndexID, func(_ uint32, size uint64) bool { return size < minimumBytes })
	indexIDs := slices.SortedFunc(maps.Keys(sizeByIndexID), func(a, b uint32) int {
		return cmp.Or(cmp.Compare(sizeByIndexID[b], sizeByIndexID[a]), cmp.Compare(a, b))
	})
	for _, indexID := range indexIDs[:min(len(indexIDs), maximumSeparatedIndexCount)] {
		keys = append(keys, binary.BigEndian.AppendUint32([]byte{firstByte}, indexID), binary.BigEndian.AppendUint32([]byte{firstByte}, indexID+1))
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}
