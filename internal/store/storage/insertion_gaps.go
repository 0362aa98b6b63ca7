package storage

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	// gapSampleInterval is the number of lookups of absent keys for each search for a gap.
	gapSampleInterval = 64
	maxGapCount       = 1024
	// maxKeysBeforeGap allows for concurrent inserts that commit out of key order.
	maxKeysBeforeGap = 8
	// minGapSuffixSize is the least number of trailing key bytes that a gap spans.
	minGapSuffixSize = 2
)

// insertionGap is a range [start, end) that had no key at version.
type insertionGap struct {
	start, end []byte
	version    uint64
}

// insertionGaps finds the empty ranges ahead of ascending inserts. Each insert first looks its key up, and for an absent key that
// searches every sorted run.
type insertionGaps struct {
	absentCount atomic.Uint64
	// gaps are sorted and disjoint. They are replaced under mutex.
	gaps atomic.Pointer[[]insertionGap]

	mutex       sync.Mutex
	sampledKeys [maxGapCount][]byte
}

// searchGaps returns the index of the first gap that ends after key.
func searchGaps(gaps []insertionGap, key []byte) int {
	index, _ := slices.BinarySearchFunc(gaps, key, func(gap insertionGap, key []byte) int { return cmp.Or(bytes.Compare(gap.end, key), -1) })
	return index
}

func (g *insertionGaps) listGaps() []insertionGap {
	if gaps := g.gaps.Load(); gaps != nil {
		return *gaps
	}
	return nil
}

// findGap returns the gap that contains key, or nil.
func (g *insertionGaps) findGap(key []byte) *insertionGap {
	gaps := g.listGaps()
	if index := searchGaps(gaps, key); index < len(gaps) && bytes.Compare(gaps[index].start, key) <= 0 {
		return &gaps[index]
	}
	return nil
}

// recordAbsentKey is called for each key that a search did not find in snapshot.
func (g *insertionGaps) recordAbsentKey(snapshot pebbleReader, key []byte) error {
	count := g.absentCount.Add(1)
	if count%gapSampleInterval != 0 || !g.mutex.TryLock() {
		return nil
	}
	defer g.mutex.Unlock()
	// The prefix shared with an earlier key estimates how far the inserts will advance. It also bounds the tombstones to pass.
	prefixSize := 0
	for _, sampled := range g.sampledKeys {
		for prefixSize < len(key)-minGapSuffixSize && bytes.HasPrefix(sampled, key[:prefixSize+1]) {
			prefixSize++
		}
	}
	gap := insertionGap{start: bytes.Clone(key), version: snapshot.version}
	if g.sampledKeys[count/gapSampleInterval%maxGapCount] = gap.start; prefixSize <= indexPrefixLength {
		return nil
	}
	gap.end = rowcodec.AppendPrefixEnd(nil, key[:prefixSize])
	iterator, err := snapshot.NewIterator(key, gap.end)
	if err != nil {
		return err
	}
	keyCount := 0
	for ; keyCount <= maxKeysBeforeGap && iterator.Next(); keyCount++ {
		gap.start = slices.Concat(iterator.Key(), []byte{0})
	}
	if err = iterator.Close(); err == nil && keyCount <= maxKeysBeforeGap {
		g.gaps.Store(new(addGap(g.listGaps(), gap)))
	}
	return err
}

// addGap returns a copy of gaps in which added replaces those that it overlaps, and the oldest if there are too many.
func addGap(gaps []insertionGap, added insertionGap) []insertionGap {
	gaps = slices.DeleteFunc(slices.Clone(gaps), func(gap insertionGap) bool {
		return bytes.Compare(gap.start, added.end) < 0 && bytes.Compare(added.start, gap.end) < 0
	})
	if len(gaps) == maxGapCount {
		oldest := slices.MinFunc(gaps, func(a, b insertionGap) int { return cmp.Compare(a.version, b.version) })
		gaps = slices.DeleteFunc(gaps, func(gap insertionGap) bool { return gap.version == oldest.version })
	}
	return slices.Insert(gaps, searchGaps(gaps, added.start), added)
}
