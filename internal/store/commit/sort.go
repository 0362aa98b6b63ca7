package commit

import (
	"bytes"

	"github.com/transload/transload/internal/store/logentry"
)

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
