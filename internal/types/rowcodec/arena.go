package rowcodec

import "slices"

// Arena cuts short keys and values from shared allocations. It never overwrites one that it has returned.
type Arena struct{ free []byte }

// GetFreeSpace returns an empty slice to append one key or value to. The caller passes the result to Retain, or discards it.
func (a *Arena) GetFreeSpace() []byte {
	const chunkSize, minFreeSize = 512, 32
	if cap(a.free) < minFreeSize {
		a.free = make([]byte, 0, chunkSize)
	}
	return a.free
}

// Retain returns value, and removes it from the free space if it is there.
func (a *Arena) Retain(value []byte) []byte {
	if len(value) > 0 && &value[0] == &a.free[:1][0] {
		a.free = a.free[len(value):len(value)]
	}
	return slices.Clip(value)
}
