package server

import (
	"context"
	"errors"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/server/routing"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/store/logentry"
)

// This file executes the decisions of package routing. DDL with a checkpoint also continues on the next leader, as schema_change.go describes.

const (
	// leaderTimeout bounds the time in which a statement looks for a leader that accepts it.
	leaderTimeout    = 5 * time.Second
	leaderRetryDelay = 10 * time.Millisecond
)

func getLeaderDeadline() time.Time { return time.Now().Add(leaderTimeout) }

func (s *Server) waitForLeader(ctx context.Context, deadline time.Time) (consensus.Member, context.Context, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return s.config.Cluster.WaitForLeader(ctx)
}

// route executes a statement on the right node and writes its result set, if any, to the client.
func (c *connection) route(ctx context.Context, parsed *statement) (result engine.Result, forwarded bool, err error) {
	if c.session.hasLostRemoteLocks {
		return result, false, newLocksLostError()
	}
	if parsed.engine != nil {
		if isDone, forwarded, err := c.routeChain(ctx, parsed); isDone {
			return result, forwarded, err
		}
		c.session.engine.RecordCharacteristics(parsed.engine, c.inTransaction())
	}
	if err := c.waitForRemoval(ctx, parsed); err != nil {
		return result, false, err
	}
	if err := c.catchUpWithSession(ctx, parsed); err != nil {
		return result, false, err
	}
	if err := c.catchUpWithAccounts(ctx, parsed); err != nil {
		return result, false, err
	}
	switch routing.SelectRoute(c.getPlacement(), parsed.getEffects(), c.session.needsLeader(parsed)) {
	case routing.Local:
		// A commit ID binds the transaction to a term, so a planned leader change must know of that transaction.
		if c.isBeginDeferred && parsed.isCommitIDRequest() {
			return c.routeAfterSeparateBegin(ctx, parsed)
		}
		if parsed.local != nil && parsed.isCommitIDRequest() {
			if err := c.announceCommitID(ctx); err != nil {
				return result, false, err
			}
		}
		result, err = c.executeLocally(ctx, parsed)
		return result, false, err
	case routing.LeaderAfterBegin:
		c.isAtChainBoundary = false
		return c.routeAfterDeferredBegin(ctx, parsed)
	case routing.ReadOnlyTransaction:
		return c.routeInReadOnlyTransaction(ctx, parsed)
	case routing.SharedSnapshot:
		if result, isDone, err := c.readSharedSnapshot(ctx, parsed); isDone {
			return result, false, err
		}
		fallthrough
	case routing.RemoteSession:
		if result, isPredicted := c.predictStatement(ctx, parsed); isPredicted {
			c.server.predictions.count.Add(1)
			return result, true, nil
		}
		result, err = c.forward(ctx, parsed)
		return result, true, err
	case routing.LocalThenLeader:
		if result, err = c.executeLocally(ctx, parsed); !c.canRepeat(err) {
			return result, false, err
		}
	case routing.DeferBegin:
		if c.deferBegin() {
			return result, false, nil
		}
	case routing.Leader:
	}
	return c.routeToLeader(ctx, parsed)
}

func (c *connection) getPlacement() routing.Placement {
	switch session := c.session.engine; {
	case c.isBeginDeferred:
		return routing.BeginDeferred
	case session.GetReadOnlyTransaction() != nil && !session.HoldsLocks():
		return routing.ReadOnlyHere
	case c.isPinnedToLeader():
		return routing.PinnedOnLeader
	case session.IsPinned():
		return routing.PinnedHere
	}
	return routing.Unpinned
}

// routeToLeader is route for a statement that needs the leader, in a session that is not pinned.
func (c *connection) routeToLeader(ctx context.Context, parsed *statement) (result engine.Result, forwarded bool, err error) {
	firstTerm, resumedTerm := c.server.config.Cluster.Term(), uint64(0)
	for deadline := getLeaderDeadline(); ; {
		result, forwarded, err = c.executeOnLeader(ctx, parsed, deadline)
		if c.canRepeat(err) && time.Now().Before(deadline) {
			if err := poll.Sleep(ctx, leaderRetryDelay); err != nil {
				return result, forwarded, err
			}
		} else if term, canResume := c.waitForResumption(ctx, parsed, err, firstTerm, resumedTerm); canResume {
			resumedTerm, deadline = term, getLeaderDeadline()
		} else {
			return result, forwarded, err
		}
	}
}

func (c *connection) isPinnedToLeader() bool {
	return c.isBeginDeferred || c.remote != nil && c.remote.isPinned
}

func (c *connection) canRepeat(err error) bool {
	return err != nil && isNotExecuted(err) && !c.encoder.Started && c.localFile == nil && !c.session.engine.IsPinned()
}

func (s *Server) isLeader() bool {
	leader, isKnown := s.config.Cluster.Leader()
	return isKnown && leader.ID == s.config.Cluster.Self().ID
}

// executeOnLeader makes one attempt. consensus.ErrNotLeader means that it had no effect.
func (c *connection) executeOnLeader(ctx context.Context, parsed *statement, deadline time.Time) (result engine.Result, forwarded bool, err error) {
	if c.server.isLeader() {
		result, err = c.executeLocally(ctx, parsed)
		return result, false, err
	}
	if err := c.connectToLeader(ctx, deadline); err != nil {
		return result, false, err
	}
	result, err = c.forward(ctx, parsed)
	return result, true, err
}

// executeLocally runs a statement in this node's session.
func (c *connection) executeLocally(ctx context.Context, parsed *statement) (engine.Result, error) {
	// An ID that nobody will resolve could only cause error 1213: a query that writes through a stored function may start on a
	// follower and commit after that node has become the leader, in a term that rejects the ID.
	if c.session.reservedID.IsZero() && !c.canResolveReportedError(parsed) {
		parsed.commitID = logentry.CommitID{}
	} else {
		c.assignCommitID(parsed)
	}
	result, err := c.session.execute(ctx, parsed, &c.encoder)
	if err != nil {
		return c.resolveReportedError(ctx, parsed, err)
	}
	return result, nil
}

func (c *connection) isLinkedTo(member consensus.Member) bool {
	return c.remote != nil && c.remote.leaderID == member.ID && c.remote.link.ctx.Err() == nil
}

// connectToLeader ensures that the remote session is on the leader, which must be another node.
func (c *connection) connectToLeader(ctx context.Context, deadline time.Time) error {
	if err := c.session.requireConfirmedLogin(ctx); err != nil {
		return err
	}
	if leader, isKnown := c.server.config.Cluster.Leader(); isKnown && c.isLinkedTo(leader) {
		return nil
	}
	if c.remote != nil && c.remote.holdsLocks {
		return newLocksLostError()
	}
	leader, leadership, err := c.server.waitForLeader(ctx, deadline)
	if err != nil || leader.ID == c.server.config.Cluster.Self().ID || c.openRemoteSession(ctx, leader, leadership, deadline) != nil {
		return errNoLeader
	}
	return nil
}

// forward runs a statement in the remote session.
func (c *connection) forward(ctx context.Context, parsed *statement) (engine.Result, error) {
	// A procedure may commit, so this node releases its metadata locks before the CALL. The leader must have them by then.
	if c.remote.readLocks != nil && c.session.resolveEffects(parsed).Kind == effects.KindCall {
		if err := c.forwardText(context.WithoutCancel(ctx), "DO 0"); err != nil {
			return engine.Result{}, err
		}
	}
	before := c.remote.remoteState
	// This node learns of a commit on the leader only from the response.
	if c.mayCommit(parsed, c.inTransaction()) {
		if err := c.progress.beginCommit(); err != nil {
			return engine.Result{}, err
		}
	}
	c.assignCommitID(parsed)
	reply, err := c.exchangeRequest(ctx, parsed)
	switch {
	case errors.Is(err, errNotSent), errors.Is(err, errLinkClosed):
		return c.recoverFromClosedLink(ctx, parsed, before, errors.Is(err, errLinkClosed))
	case err != nil:
		return reply.result, err
	case reply.isNotLeader && !before.isPinned && !reply.isPinned:
		return reply.result, errNoLeader
	case reply.isFatal:
		return c.resolveReportedError(ctx, parsed, fatalError{new(reply.failure)})
	case reply.failure.Number == sqlerror.Deadlock && reply.inTransaction: // The leader would have rolled back for any other cause.
		return reply.result, program.NewSignalError(new(reply.failure))
	case reply.failure.Number != 0:
		return c.resolveReportedError(ctx, parsed, new(reply.failure))
	}
	return reply.result, nil
}

// recoverFromClosedLink returns the outcome of a statement that got no response.
func (c *connection) recoverFromClosedLink(ctx context.Context, parsed *statement, lost remoteState, wasSent bool) (result engine.Result, err error) {
	c.closeRemoteSession()
	switch routing.SelectRecovery(routing.LostRequest{
		MayHaveCommitted: wasSent && c.mayCommit(parsed, lost.inTransaction || c.isBeginDeferred), IsPlainRollback: parsed.getEffects().IsPlainRollback(),
		WasPinned: lost.isPinned, HeldLocks: lost.holdsLocks, HasReachedClient: c.encoder.Started || c.localFile != nil,
	}) {
	case routing.ResolveCommit:
		if err = newOutcomeUnknownError(); lost.holdsLocks {
			err = fatalError{err}
		}
		return c.resolveOutcome(ctx, parsed, err)
	case routing.CloseConnection:
		return result, newLocksLostError()
	case routing.ReportSuccess:
		return result, nil
	case routing.ReportRollback:
		return result, newRolledBackError()
	default:
		return result, errNoLeader
	}
}

func (c *connection) mayCommit(parsed *statement, inTransaction bool) bool {
	return parsed.describedFields == nil && parsed.getEffects().MayCommit(inTransaction, c.session.engine.Autocommit())
}

// checkLocks fails if the session's named or table locks were lost, so that a ping tells their holder.
func (c *connection) checkLocks(ctx context.Context) error {
	if c.remote != nil && c.remote.holdsLocks {
		c.encoder = wire.ResultEncoder{}
		return c.forwardText(ctx, "DO 0")
	}
	if err := c.session.engine.ConfirmLocks(ctx); !c.session.hasLostLocks() {
		return err
	}
	return newLocksLostError()
}
