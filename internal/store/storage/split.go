package storage

import (
	"bytes"
	"slices"
)

// ListSplitKeys returns ascending keys that cut the flushed data into ranges of about size bytes,
// or of one sstable if that is larger.
func (d *DB) ListSplitKeys(size uint64) ([][]byte, error) {
	tables, _, err := d.listLiveFiles()
	if err != nil {
		return nil, err
	}
	slices.SortFunc(tables, func(a, b liveTable) int { return bytes.Compare(a.smallest, b.smallest) })
	var keys [][]byte
	var rangeSize uint64
	var previous []byte
	for _, table := range tables {
		if key := table.smallest; rangeSize >= size && bytes.Compare(key, previous) > 0 {
			previous, rangeSize = bytes.Clone(key), 0
			keys = append(keys, previous)
		}
		rangeSize += table.size
	}
	return keys, nil
}
