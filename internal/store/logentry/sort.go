package logentry

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

// SortWrites returns the last change of each key, in key order. It may reorder writes.
func SortWrites(writes []Write) []Write {
	if len(writes) < 2 {
		return writes
	}
	// Comparing the first 16 bytes as integers decides most pairs without following a pointer.
	type sortItem struct {
		high, low uint64
		index     int
	}
	items := make([]sortItem, len(writes))
	for i := range writes {
		var start [16]byte
		copy(start[:], writes[i].Key)
		items[i] = sortItem{binary.BigEndian.Uint64(start[:]), binary.BigEndian.Uint64(start[8:]), i}
	}
	slices.SortFunc(items, func(a, b sortItem) int {
		if a.high != b.high {
			return cmp.Compare(a.high, b.high)
		}
		if a.low != b.low {
			return cmp.Compare(a.low, b.low)
		}
		return cmp.Or(bytes.Compare(writes[a.index].Key, writes[b.index].Key), a.index-b.index)
	})
	sorted := make([]Write, 0, len(writes))
	for i, item := range items {
		write := writes[item.index]
		if i > 0 && item.low == items[i-1].low && bytes.Equal(write.Key, sorted[len(sorted)-1].Key) {
			sorted = sorted[:len(sorted)-1]
		}
		sorted = append(sorted, write)
	}
	return sorted
}
