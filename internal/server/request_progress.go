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

// clientLifetime ends when the client has disconnected during a request that runs on. That bounds the waits of SLEEP and GET_LOCK.
type clientLifetime struct {
	ctx context.Context
	end context.CancelFunc
}

func newClientLifetime() (lifetime clientLifetime) {
	lifetime.ctx, lifetime.end = context.WithCancel(context.Background())
	return lifetime
}

// getClientLifetime returns nil for a session without a client.
func (p *process) getClientLifetime() context.Context {
	switch {
	case p.client != nil:
		return p.client.lifetime.ctx
	case p.forwarded != nil:
		return p.forwarded.lifetime.ctx
	}
	return nil
}

// tryAbandon reports whether the request may be cancelled.
func (p *requestProgress) tryAbandon() bool {
	return p.state.CompareAndSwap(requestHasNoCommit, requestIsAbandoned) || p.state.Load() != requestMayHaveCommitted
}
