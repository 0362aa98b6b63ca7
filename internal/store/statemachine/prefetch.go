package statemachine

import "bytes"

// maxPrefetchCount bounds the prefetches in progress. Further ones are dropped.
const maxPrefetchCount = 64

// Prefetch starts to load into the caches the first key of [lower, upper), or the key lower if upper is nil. It reports no error,
// because the read that needs the key does.
func (m *Machine) Prefetch(lower, upper []byte) {
	if upper == nil && m.current.Load().snapshot.IsCached(lower) || !m.prefetches.TryAcquire(1) {
		return
	}
	lower, upper = bytes.Clone(lower), bytes.Clone(upper)
	go func() {
		defer m.prefetches.Release(1)
		view := m.View()
		defer view.Close()
		if upper == nil {
			_, _, _ = view.Get(nil, lower)
		} else if iterator, err := view.NewIterator(lower, upper); err == nil {
			iterator.Next()
			_ = iterator.Close()
		}
	}()
}
