package storage

import (
	"bytes"

	"github.com/transload/transload/internal/types/rowcodec"
)

// After a restart or a leader change, a search that misses the row cache costs as much as copying some dozens of rows. So until the cache
// is first full, a miss also loads the adjacent keys. See journal/row-path.md.

const (
	// adjacentKeyMask covers the bits of the last byte in which adjacent keys differ.
	adjacentKeyMask = 31
	// maxAdjacentRowSize excludes the rows of which a block has only few.
	maxAdjacentRowSize = 1 << 10
	// Loading fewer than minAdjacentRowCount rows lowers the score of an index, and more raise it. It stops at minReadAroundScore.
	minAdjacentRowCount, minReadAroundScore = 4, -16
)

// loadAdjacentRows follows a search that has found key in snapshot.
func (c *rowCache) loadAdjacentRows(snapshot pebbleReader, key []byte) error {
	if len(key) <= poolPrefixSize || key[0] != FirstDataByte {
		return nil
	}
	score := &c.readAroundScores[getIndexSlot(key)]
	if score.Load() <= minReadAroundScore || isDiskActive() {
		return nil
	}
	lower, last := bytes.Clone(key), len(key)-1
	lower[last] |= adjacentKeyMask
	upper := rowcodec.AppendPrefixEnd(nil, lower)
	lower[last] &^= adjacentKeyMask
	iterator, err := snapshot.NewIterator(lower, upper)
	if err != nil {
		return err
	}
	loadedCount := 0
	for i := 0; i <= adjacentKeyMask && iterator.Next(); i++ {
		if value := iterator.StoredValue(); iterator.Err() == nil && len(value) <= maxAdjacentRowSize && !c.containsKey(iterator.Key()) {
			c.addRow(snapshot.version, newCacheKey(recordOfRow, iterator.Key()), value)
			loadedCount++
		}
	}
	if loadedCount < minAdjacentRowCount {
		score.Add(-1)
	} else {
		score.Add(1)
	}
	return iterator.Close()
}
