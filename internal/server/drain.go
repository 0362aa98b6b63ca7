package server

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/store/commit"
)

// Before a planned leader change or shutdown, the server starts no more transactions and waits for the short ones.
// A session records its activity before it checks whether it may start, and the drain forbids starts before it reads the
// activities, so one of them sees the other.

const (
	drainPollInterval = time.Millisecond
	// A short pause lasts at most Config.DrainTimeout / shortPauseDivisor.
	shortPauseDivisor, maxShortPauseCount = 10, 4
)

// activity is the server's uptime at the start of a session's open transaction, statement or locks, or zero.
type activity struct{ startTime atomic.Int64 }

func (a *activity) begin(s *Server) {
	if a.startTime.Load() == 0 {
		a.startTime.Store(int64(time.Since(s.startTime)))
	}
}

func (a *activity) end() { a.startTime.Store(0) }

func (a *activity) isOpen() bool { return a.startTime.Load() != 0 }

func (a *activity) isShort(s *Server) bool {
	startTime := time.Duration(a.startTime.Load())
	return startTime != 0 && time.Since(s.startTime)-startTime < s.config.DrainTimeout
}

// waitForProcesses returns once isPending is false for each of processes, or ctx has ended. It returns those that are still pending.
func waitForProcesses(ctx context.Context, processes []*process, isPending func(*process) bool) []*process {
	for {
		if processes = slices.DeleteFunc(processes, func(p *process) bool { return !isPending(p) }); len(processes) == 0 || poll.Sleep(ctx, drainPollInterval) != nil {
			return processes
		}
	}
}

// PauseTransactions precedes a leadership transfer. It returns once each transaction on this leader has ended or is older
// than Config.DrainTimeout. New ones wait until ctx or the leadership ends; in the second case they move to the successor.
func (s *Server) PauseTransactions(ctx context.Context) {
	// A leader that was just elected may be about to start its epoch.
	wait, cancel := context.WithTimeout(ctx, s.config.DrainTimeout)
	defer cancel()
	epoch, err := s.config.Pipeline.WaitForEpoch(wait)
	if err != nil {
		return
	}
	// One slow transaction would delay all others for as long as it lasts. A pause that meets one is given up, and tried again later.
	shortDuration := s.config.DrainTimeout / shortPauseDivisor
	for range maxShortPauseCount {
		if s.tryPause(ctx, epoch, shortDuration) || poll.Sleep(ctx, shortDuration) != nil {
			return
		}
	}
	s.tryPause(ctx, epoch, math.MaxInt64)
}

// HasLongTransactions reports whether a session has a transaction or locks on this leader for which PauseTransactions would not wait.
func (s *Server) HasLongTransactions() bool {
	return slices.ContainsFunc(append(s.processes.list(), s.lockDelegates.list()...), func(p *process) bool {
		startTime := time.Duration(p.leaderActivity.startTime.Load())
		return startTime != 0 && time.Since(s.startTime)-startTime >= s.config.DrainTimeout
	})
}

// tryPause ends the pause and reports false if a short transaction is still open after timeout.
func (s *Server) tryPause(ctx context.Context, epoch *commit.Epoch, timeout time.Duration) bool {
	pause, resume := context.WithCancel(epoch.Context())
	context.AfterFunc(ctx, resume)
	s.pause.Store(&pause)
	wait, cancel := context.WithTimeout(pause, timeout)
	defer cancel()
	isPending := func(p *process) bool { return p.reservation.isShort(s) || p.leaderActivity.isShort(s) }
	if len(waitForProcesses(wait, append(s.processes.list(), s.lockDelegates.list()...), isPending)) == 0 || pause.Err() != nil {
		return true
	}
	resume()
	return false
}

// waitWhilePaused precedes a transaction, or a statement outside one, that needs the leader.
func (s *session) waitWhilePaused(ctx context.Context) error {
	if p := s.process; p.reservation.isShort(s.server) { // The pause waits for this transaction.
		p.leaderActivity.begin(s.server)
		p.reservation.end()
		return nil
	}
	return s.process.leaderActivity.beginAfterPause(ctx, s.server, &s.server.pause)
}

// waitUnlessBlocking is waitWhilePaused for an open READ ONLY transaction. That passes the pause while a statement waits for its
// metadata locks, because the pause waits for that statement.
func (s *session) waitUnlessBlocking(ctx context.Context) error {
	return s.process.beginUnlessBlocking(ctx, s.server, s.server.lockDelegates)
}

// beginUnlessBlocking also passes the pause if that waits for another part of the same transaction, which is in otherParts.
func (p *process) beginUnlessBlocking(ctx context.Context, s *Server, otherParts *processList) error {
	const checkInterval = 10 * time.Millisecond
	isOpenPart := func(other *process) bool {
		return other.ConnectionID == p.ConnectionID && other.leaderActivity.isOpen()
	}
	p.leaderActivity.begin(s)
	if pause := s.pause.Load(); pause == nil || (*pause).Err() != nil || slices.ContainsFunc(otherParts.list(), isOpenPart) {
		return nil
	}
	for {
		waitContext, cancel := context.WithTimeout(ctx, checkInterval)
		err := p.leaderActivity.beginAfterPause(waitContext, s, &s.pause)
		if cancel(); err == nil || ctx.Err() != nil {
			return err
		}
		if s.config.Transactions.IsBlockingReader(uint64(p.ConnectionID)) {
			p.leaderActivity.begin(s)
			return nil
		}
	}
}

// beginAfterPause begins the activity once current is nil or has ended.
func (a *activity) beginAfterPause(ctx context.Context, s *Server, current *atomic.Pointer[context.Context]) error {
	for {
		a.begin(s)
		pause := current.Load()
		if pause == nil || (*pause).Err() != nil {
			return nil
		}
		a.end()
		admission.ReleaseSlot(ctx)
		select {
		case <-(*pause).Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// admitLeaderWork is waitWhilePaused for a statement that turns out to need the leader. It never delays a session that may hold a lock.
func (s *session) admitLeaderWork(ctx context.Context) error {
	if err := s.requireConfirmedLogin(ctx); err != nil {
		return err
	}
	if s.process.leaderActivity.isOpen() || s.engine.IsPinned() {
		return nil
	}
	return s.waitWhilePaused(ctx)
}

// DrainClients precedes Close. It refuses new clients, closes each connection as soon as it is between transactions, and
// returns once the remaining transactions are older than Config.DrainTimeout.
func (s *Server) DrainClients() {
	s.isDraining.Store(true)
	s.config.Listener.Close()
	waitForProcesses(s.ctx, s.processes.list(), func(p *process) bool {
		if p.client != nil && p.client.activity.startTime.Load() == 0 {
			p.client.close()
		}
		return p.client != nil && p.client.ctx.Err() == nil && p.client.activity.isShort(s)
	})
	// Followers close their links once they know the successor. Until then a statement or a response can be in transit.
	ctx, cancel := context.WithTimeout(s.ctx, s.config.DrainTimeout)
	defer cancel()
	for s.forwardedSessionCount.Load() > 0 && poll.Sleep(ctx, drainPollInterval) == nil {
	}
}

// serveUnlessDraining is runCommand and reply. It reports whether the connection stays open.
func (c *connection) serveUnlessDraining(payload []byte) bool {
	wasIdle := !c.activity.isOpen()
	c.activity.begin(c.server)
	if c.server.isDraining.Load() && wasIdle || !c.reply(c.runCommand(c.beginCommand(), payload)) {
		return false
	}
	if !c.inTransaction() && c.session.getPinReason() == "" || c.isAtChainBoundary {
		c.activity.end()
	}
	return true
}
