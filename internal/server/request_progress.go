package server

import (
	"context"
	"sync/atomic"
)

// The states of requestProgress.
const (
	requestIsAtomic uint32 = iota
	requestHasNoCommit
	requestMayHaveCommitted
	requestIsAbandoned
)

// requestProgress decides whether a disconnect cancels the client's request. MySQL runs a CALL or a request of several statements to
// its end, so such a request is cancelled only before its first commit.
type requestProgress struct{ state atomic.Uint32 }

func (p *requestProgress) reset() { p.state.Store(requestIsAtomic) }

func (p *requestProgress) expectSeveralCommits() {
	p.state.CompareAndSwap(requestIsAtomic, requestHasNoCommit)
}

// beginCommit fails after tryAbandon has succeeded for a request with several commits.
func (p *requestProgress) beginCommit() error {
	if !p.state.CompareAndSwap(requestHasNoCommit, requestMayHaveCommitted) && p.state.Load() == requestIsAbandoned {
		return context.Canceled
	}
	return nil
}

// tryAbandon reports whether the request may be cancelled.
func (p *requestProgress) tryAbandon() bool {
	return p.state.CompareAndSwap(requestHasNoCommit, requestIsAbandoned) || p.state.Load() != requestMayHaveCommitted
}
