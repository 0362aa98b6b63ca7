package commit

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/transload/transload/internal/store/logentry"
)

// sortWrites returns the last change of each key, in key order. It may reorder writes.
func sortWrites(writes []logentry.Write) []logentry.Write {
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
	sorted := make([]logentry.Write, 0, len(writes))
	for i, item := range items {
		write := writes[item.index]
		if i > 0 && item.low == items[i-1].low && bytes.Equal(write.Key, sorted[len(sorted)-1].Key) {
			sorted = sorted[:len(sorted)-1]
		}
		sorted = append(sorted, write)
	}
	return sorted
}

func mergeWrites(older, newer []logentry.Write) []logentry.Write {
	return mergeSorted(older, newer, func(write *logentry.Write) []byte { return write.Key })
}

// mergeSorted merges two slices with ascending, distinct keys. Of two equal keys it keeps the newer.
func mergeSorted[T any](older, newer []T, getKey func(*T) []byte) []T {
	merged := make([]T, 0, len(older)+len(newer))
	for len(older) > 0 && len(newer) > 0 {
		order := bytes.Compare(getKey(&older[0]), getKey(&newer[0]))
		if order < 0 {
			merged = append(merged, older[0])
		} else {
			merged, newer = append(merged, newer[0]), newer[1:]
		}
		if order <= 0 {
			older = older[1:]
		}
	}
	return append(append(merged, older...), newer...)
}
