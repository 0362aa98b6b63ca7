package commit

import "time"

// freezeStallTimeout is how long clients wait for a freeze whose source is unreachable. Such a freeze lasts until the source
// returns or the attempt expires, which is longer than the usual client timeout. See journal/stalled-freeze.md.
const freezeStallTimeout = 2 * time.Second

// BeginFreezeStall records that the freeze cannot end before the source responds. A repeated call keeps the first time.
func (e *Epoch) BeginFreezeStall() { e.freezeStallStart.CompareAndSwap(nil, new(time.Now())) }

// EndFreezeStall undoes BeginFreezeStall.
func (e *Epoch) EndFreezeStall() { e.freezeStallStart.Store(nil) }

// IsFreezeStalled reports whether the source has been unreachable for freezeStallTimeout.
func (e *Epoch) IsFreezeStalled() bool {
	start := e.freezeStallStart.Load()
	return start != nil && time.Since(*start) > freezeStallTimeout
}
