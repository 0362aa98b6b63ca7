package server

import (
	"context"
	"errors"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/txn"
)

// A READ ONLY transaction is open on the client's node. It may still take named locks and shared row locks, which exist only on
// the leader. The first such statement starts a READ ONLY transaction in the remote session. That replaces the local one,
// unless the local one is bound to its node. Then both stay open, and each ends when the other does. A stored program that needs
// both the snapshot and row locks runs here, and takes the locks through remote_locks.go.

// routeInReadOnlyTransaction is route while a READ ONLY transaction is open on this node.
func (c *connection) routeInReadOnlyTransaction(ctx context.Context, parsed *statement) (result engine.Result, forwarded bool, err error) {
	transaction := c.session.engine.GetReadOnlyTransaction()
	for deadline := getLeaderDeadline(); ; {
		if !transaction.HasLocks() && !c.hasRemoteTransaction() {
			c.firstLockTerm = c.server.config.Pipeline.Machine().State().AppliedTerm
		}
		result, forwarded, err = c.executeInReadOnlyTransaction(ctx, parsed)
		if err == nil && transaction.HasLocks() && c.hasRemoteTransaction() {
			return result, forwarded, c.validateLockTerm(ctx)
		}
		if !errors.Is(err, errNoLeader) || c.encoder.Started || c.session.engine.GetReadOnlyTransaction() != transaction || time.Now().After(deadline) {
			return result, forwarded, err
		}
		if err := poll.Sleep(ctx, leaderRetryDelay); err != nil {
			return result, forwarded, err
		}
	}
}

// validateLockTerm ends a transaction whose local and remote parts may have got their locks in different terms.
// Each part notices a leader change only when it is used, and the other may meanwhile read newer rows.
func (c *connection) validateLockTerm(ctx context.Context) error {
	config := &c.server.config
	if config.Cluster.ReadIndex(context.WithoutCancel(ctx)) == nil && config.Pipeline.Machine().State().AppliedTerm == c.firstLockTerm {
		return nil
	}
	c.session.engine.Rollback()
	return c.endRemoteTransaction(ctx, newRolledBackError())
}

// admitReadOnlyLocks reports whether this node leads. If so, and if parsed may take a lock, a planned leader change then waits for the transaction.
func (s *session) admitReadOnlyLocks(ctx context.Context, parsed *statement) (isLeader bool, err error) {
	mayLock := parsed.engine != nil && !parsed.getEffects().IsPlainRead() && !parsed.getEffects().UsesOnlyVariables()
	if mayLock && !s.process.leaderActivity.isOpen() {
		err = s.waitUnlessBlocking(ctx)
	}
	if _, epochErr := s.server.config.Pipeline.Epoch(); epochErr != nil {
		s.process.leaderActivity.end()
		return false, err
	}
	return true, err
}

// executeInReadOnlyTransaction makes one attempt.
func (c *connection) executeInReadOnlyTransaction(ctx context.Context, parsed *statement) (result engine.Result, forwarded bool, err error) {
	session := c.session.engine
	isLeader, err := c.session.admitReadOnlyLocks(ctx, parsed)
	if err != nil {
		return result, false, err
	}
	if c.remote != nil && c.remote.isPinned && c.isRemoteSessionLost() {
		session.Rollback()
		c.session.process.leaderActivity.end()
		result, err = c.recoverFromClosedLink(ctx, parsed, c.remote.remoteState, false)
		return result, false, err
	}
	needsForwarding := c.session.needsLeader(parsed) && !isLeader
	commits, isProcedure := needsForwarding, false
	if needsForwarding && parsed.engine != nil {
		commits, isProcedure = session.StartsWithCommit(ctx, parsed.engine)
	}
	// A procedure may fail before its commit, so the transaction stays open until the leader has run it.
	if commits && !isProcedure {
		// The implicit commit frees the statement to go to the leader.
		session.Rollback()
		return c.route(ctx, parsed)
	}
	transaction := session.GetReadOnlyTransaction()
	if !needsForwarding || transaction.IsBoundToNode() && !commits {
		hadLocks := transaction.HasLocks()
		result, err = c.executeLocally(ctx, parsed)
		if needsForwarding && !hadLocks && errors.Is(err, txn.ErrLeaderChanged) { // A procedure has started a transaction here, and then needed the leader.
			err = engine.ErrProcedureNeedsLeader
		}
		if session.GetReadOnlyTransaction() != transaction {
			if err == nil && c.hasRemoteTransaction() && parsed.getEffects().Kind != effects.KindRollback {
				return result, false, c.forwardText(context.WithoutCancel(ctx), "COMMIT") // It fails if the locks were lost.
			}
			return result, false, c.endRemoteTransaction(ctx, err)
		}
		if !isNotExecuted(err) || c.encoder.Started || parsed.local != nil {
			return result, false, err
		}
	}
	if !c.hasRemoteTransaction() {
		if err := c.beginRemoteTransaction(ctx); err != nil {
			return result, false, err
		}
	}
	if result, err = c.forward(ctx, parsed); !c.hasRemoteTransaction() || commits && !c.remote.hasKeptReadOnlyTransaction {
		session.Rollback()
	}
	return result, true, err
}

// isRemoteSessionLost is true as soon as another leader is known, which is before the link closes.
func (c *connection) isRemoteSessionLost() bool {
	leader, isKnown := c.server.config.Cluster.Leader()
	return isKnown && leader.ID != c.remote.leaderID || c.remote.link.ctx.Err() != nil
}

func (c *connection) hasRemoteTransaction() bool { return c.remote != nil && c.remote.inTransaction }

func (c *connection) beginRemoteTransaction(ctx context.Context) error {
	transaction, locks := c.session.engine.GetReadOnlyTransaction(), c.process.locks.Load()
	savepoints, readLockCounts := transaction.ListSavepoints()
	return c.session.engine.BeginRemoteTransaction(func() error {
		if err := c.connectToLeader(ctx, getLeaderDeadline()); err != nil {
			return err
		}
		err := c.forwardText(ctx, "BEGIN")
		if err != nil {
			return err
		}
		// The local transaction may end next, so statements must first carry the locks of its reads to the leader, each after its savepoint.
		remote, movesLocks := c.remote, !transaction.IsBoundToNode() && len(locks.ListReadLocks()) > 0
		if movesLocks {
			remote.readLocks = locks
		}
		for index := 0; index < len(savepoints) && err == nil; index++ {
			remote.readLockLimit = &readLockCounts[index]
			err = c.forwardText(context.WithoutCancel(ctx), "SAVEPOINT "+catalog.QuoteIdentifier(savepoints[index]))
		}
		if remote.readLockLimit = nil; err == nil && movesLocks {
			err = c.forwardText(context.WithoutCancel(ctx), "DO 0")
		}
		return err
	})
}

// endRemoteTransaction follows the statement that ended the local transaction. It returns statementErr unless locks were lost.
func (c *connection) endRemoteTransaction(ctx context.Context, statementErr error) error {
	if !c.hasRemoteTransaction() {
		return statementErr
	}
	if err := c.forwardText(context.WithoutCancel(ctx), "ROLLBACK"); err != nil {
		return err
	}
	return statementErr
}

func (c *connection) forwardText(ctx context.Context, text string) error {
	return c.session.runInternalStatement(text, func(parsed *statement) error {
		_, err := c.forward(ctx, parsed)
		return err
	})
}
