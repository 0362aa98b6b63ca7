package commit

import "sync"

// minimumSortMemory is granted beyond the limit, so that no schema change waits for another.
const minimumSortMemory = 4 << 20

// sortMemory is the memory that the sort buffers of concurrent schema changes share.
type sortMemory struct {
	mutex sync.Mutex
	// limit is zero if there is none.
	limit, used int
}

// SetSortMemory bounds the sum of the grants of ReserveSortMemory.
func (p *Pipeline) SetSortMemory(byteCount int) {
	p.sortMemory.mutex.Lock()
	defer p.sortMemory.mutex.Unlock()
	p.sortMemory.limit = byteCount
}

// ReserveSortMemory grants up to preferred bytes until release is called. It leaves half of the free memory to later callers.
func (e *Epoch) ReserveSortMemory(preferred int) (granted int, release func()) {
	memory := &e.pipeline.sortMemory
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	if granted = preferred; memory.limit > 0 {
		granted = min(preferred, max((memory.limit-memory.used)/2, minimumSortMemory))
	}
	memory.used += granted
	return granted, func() {
		memory.mutex.Lock()
		defer memory.mutex.Unlock()
		memory.used -= granted
	}
}
