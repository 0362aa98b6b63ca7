package proxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
)

const (
	// idleExportDelay leaves a client the time to ask for the diagnostics of its last statement, which an export replaces.
	idleExportDelay = time.Second
	// moveTimeout allows for thousands of sessions that move at once.
	moveTimeout = 30 * time.Second
	// rollbackStatement does not depend on completion_type.
	rollbackStatement = "ROLLBACK AND NO CHAIN NO RELEASE"
)

// ErrSessionEnded accompanies an error packet after which the connection closes.
var ErrSessionEnded = errors.New("the session has ended")

func newSessionEndedError(cause string) error {
	return errors.Join(sqlerror.New(sqlerror.AbortedConnection, "%s. The statement was not executed, an open transaction is rolled back, and the connection is closed", cause), ErrSessionEnded)
}

// endSession releases the session's locks on both sides.
func (s *Session) endSession(cause string) error {
	s.failure = newSessionEndedError(cause)
	s.detach()
	s.connection.ReleaseLocks()
	return s.failure
}

func (s *Session) failMove(destination Side, cause error) error {
	return s.endSession(fmt.Sprintf("The migration has moved to the %s, and this session cannot follow: %v", destination, cause))
}

func newPinReasonError(pinReason string) error { return errors.New("it has " + pinReason) }

// checkSourceRoute ends a session on a source that the proxy no longer serves.
func (s *Session) checkSourceRoute(route *Route) error {
	if route.IsEnabled {
		s.inspector = route.Inspector
	}
	switch {
	case route.Side != Source:
	case !route.IsEnabled:
		return s.endSession("The proxy to the source of the migration has been disabled")
	case s.side == Source && !s.proxy.isOnCurrentSource(s.source):
		return s.endSession("The migration has a new source")
	}
	return nil
}

// followRoute waits for the end of an attempt and moves the session, unless it is in a transaction that may still commit.
func (s *Session) followRoute(ctx context.Context, found *analyzedCommand) error {
	for isConfirmed := false; !s.isDetached; {
		inTransaction := s.inTransaction()
		if !inTransaction {
			s.activityStart.Store(new(time.Now()))
		}
		route := s.proxy.getRoute()
		if err := s.checkSourceRoute(route); err != nil {
			return err
		}
		mayContinue := inTransaction || route.Side == s.side && s.tracked.hasRecentAcquisition(route.DrainTimeout)
		switch {
		case !mayContinue && s.proxy.isHeld(route):
			s.activityStart.Store(nil)
			_ = s.exportState() // This only shortens the move, which reports a failure.
			if err := s.proxy.waitWhileHeld(ctx); err != nil {
				return err
			}
		case route.Side != s.side:
			if err := s.moveTo(route.Side); route.Side == Cluster && s.exported != nil && sqlerror.HasNumber(err, sqlerror.OptionPrevents) {
				return err // The node has no quorum. The next command repeats the move.
			} else if err != nil {
				return s.failMove(route.Side, err)
			}
		case !route.IsEnabled:
			s.detach()
		case !isConfirmed && s.requiresConfirmedRoute(route, found):
			if err := s.proxy.confirmRoute(ctx); err != nil {
				return s.failConfirmation(err)
			}
			isConfirmed = true
		default:
			return nil
		}
	}
	return nil
}

// failConfirmation ends a transaction on the source, which must not stay open after a refused COMMIT or ROLLBACK.
func (s *Session) failConfirmation(cause error) error {
	if s.side == Source && s.inTransaction() {
		return s.endSession("This node lost its quorum during a cutover, so it cannot tell whether the source is current")
	}
	return cause
}

// leaveFormerSide keeps an idle session from holding locks on the side that is no longer authoritative, and from
// depending on a source that may be shut down.
func (s *Session) leaveFormerSide() {
	runStep := func(step func() error) (isPending bool) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		route := s.proxy.getRoute()
		switch {
		case s.isDetached || route.IsHeld || s.checkSourceRoute(route) != nil:
			return false
		case route.Side == s.side:
			if !route.IsEnabled {
				s.detach()
			}
			return false
		}
		if err := step(); err != nil {
			_ = s.failMove(route.Side, err) // The next command gets the error.
			return false
		}
		if !route.IsEnabled && s.exported != nil {
			s.closeSource()
		}
		s.publishSummary()
		return s.side == Source
	}
	checkPinReasons := func() (err error) {
		if s.exported == nil {
			_, err = s.readInventory()
		}
		return err
	}
	if runStep(checkPinReasons) && (!s.proxy.getRoute().IsEnabled || poll.Sleep(s.ctx, idleExportDelay) == nil) {
		runStep(func() error {
			if s.side == Cluster { // Only the connection's own goroutine runs commands there.
				return nil
			}
			return s.exportState()
		})
	}
}

// readInventory fails if the session cannot move.
func (s *Session) readInventory() (inventory Inventory, err error) {
	if s.side == Cluster {
		inventory = s.connection.GetInventory()
	} else if inventory.PinReason = s.tracked.findPinReason(!s.source.isTransload); inventory.PinReason == "" {
		inventory, err = s.inspectSource()
	}
	if s.inTransaction() {
		inventory.PinReason = cmp.Or(inventory.PinReason, pinReasonTransaction)
	}
	if len(inventory.NamedStatements) > len(inventory.NamedSettings) && s.tracked.hasStaleNamedStatements {
		inventory.PinReason = cmp.Or(inventory.PinReason, PinReasonNamedStatement)
	}
	if inventory.PinReason != "" {
		err = newPinReasonError(inventory.PinReason)
	}
	return inventory, err
}

func (s *Session) inspectSource() (Inventory, error) {
	if !s.source.isTransload {
		return s.proxy.getInventory(s.inspector, s.source.serverUUID, s.source.id, s.source.lastCommandTime)
	}
	state, err := s.source.readSessionState(s.ctx)
	return state.BuildInventory(s.source.initialVariables), err
}

func (s *Session) exportState() error {
	if s.exported != nil {
		return nil
	}
	inventory, err := s.readInventory()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, moveTimeout)
	defer cancel()
	if s.side == Source {
		s.tracked.hasLostWarnings = s.tracked.hasLostWarnings || s.source.hasWarnings
		if s.exportedCounts, err = readRowCounts(ctx, s.source); err != nil {
			return err
		}
		s.tracked.hasLostRowCount, s.tracked.hasLostFoundRows = true, true
		// Without autocommit, MySQL can hold metadata locks in a transaction that it does not report. They would block the reverse stream.
		if s.source.status&(mysql.SERVER_STATUS_AUTOCOMMIT|mysql.SERVER_STATUS_IN_TRANS) == 0 {
			if err := executeStatements(ctx, s.source, rollbackStatement); err != nil {
				return err
			}
		}
		// An EOF packet has no room for state changes, so the source reports them in its next OK packet.
		if !s.source.capabilities.Has(mysql.CLIENT_DEPRECATE_EOF) {
			if err := executeStatements(ctx, s.source, "DO 0"); err != nil {
				return err
			}
		}
		s.tracked.systemVariables.add(slices.Collect(maps.Keys(s.source.changedVariables))...)
	}
	s.tracked.systemVariables.add(slices.Concat(inventory.SystemVariables, implicitVariables)...)
	s.tracked.userVariables.add(inventory.UserVariables...)
	maps.DeleteFunc(s.tracked.systemVariables, func(name string, _ struct{}) bool {
		return !isTransferableVariable(name) || slices.Contains(parsingVariables, name)
	})
	if s.tracked.hasDatabaseCollation {
		s.tracked.systemVariables.add("collation_database")
	}
	s.namedStatements[s.side] = slices.Collect(maps.Keys(inventory.NamedStatements))
	s.exported, err = readSnapshot(ctx, s.getBackend(s.side), snapshotRequest{
		systemVariables: slices.Sorted(maps.Keys(s.tracked.systemVariables)), userVariables: slices.Sorted(maps.Keys(s.tracked.userVariables)),
		namedStatements: inventory.NamedStatements, namedSettings: inventory.NamedSettings, includesRole: s.tracked.mayHaveRole, classifiesZone: s.side == Source && !s.source.isTransload,
		requiresDatabase: s.database != "", requiresTracking: s.side == Source && s.source.capabilities.Has(mysql.CLIENT_SESSION_TRACK),
	})
	if err == nil {
		err = s.exportTracking(ctx)
	}
	return err
}

// exportTracking completes s.exported with the client's values of the variables that enableTracking replaces.
func (s *Session) exportTracking(ctx context.Context) error {
	if s.tracked.hasTrackingList {
		s.exported = append(s.exported, "SET SESSION session_track_system_variables = '*'")
	}
	if s.side == Source {
		s.exported = append(s.exported, fmt.Sprintf("SET SESSION %s = '%s'", wire.TransactionTrackingVariable, cmp.Or(s.tracked.transactionTracking, wire.TrackNoTransactions)))
		return nil
	}
	row, _, err := queryRow(ctx, s.getBackend(Cluster), "CAST(@@session."+wire.TransactionTrackingVariable+" AS BINARY)")
	if err != nil {
		s.exported = nil
		return err
	}
	s.tracked.transactionTracking = wire.TransactionTracking(row[0])
	return nil
}

// moveTo overwrites the state that the session has left on destination earlier: the tracked names only accumulate.
func (s *Session) moveTo(destination Side) error {
	if err := s.exportState(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, moveTimeout)
	defer cancel()
	if destination == Source {
		if err := s.ensureSource(ctx); err != nil {
			return err
		}
		s.closeOutdatedSourceHandles()
	} else if !s.hasUsedCluster {
		// A new session has the global settings that the cutover has copied.
		s.connection.ResetSession()
	}
	s.hasUsedCluster = true
	target := s.getBackend(destination)
	for _, name := range s.namedStatements[destination] {
		if err := executeStatements(ctx, target, "DEALLOCATE PREPARE "+catalog.QuoteIdentifier(name)); err != nil {
			return err
		}
		s.namedStatements[destination] = s.namedStatements[destination][1:]
	}
	if err := s.importState(ctx, target); err != nil {
		return err
	}
	if s.side, s.exported = destination, nil; destination == Source {
		s.source.lastCommandTime = time.Now()
	} else {
		s.connection.ResetDiagnostics(s.exportedCounts)
		s.source.disableIdleTimeout()
	}
	s.tracked.hasLostRowCount, s.tracked.hasLostFoundRows = destination == Source, destination == Source
	s.tracked.hasLostWarnings = s.tracked.hasLostWarnings || destination == Source
	s.tracked.mayHaveLostSavepoint = s.tracked.mayHaveEarlySavepoint
	if s.prepareDiagnosticsQueries(ctx); s.failure != nil {
		return s.failure
	}
	if s.option == nil {
		return nil
	}
	return target.exchange(ctx, s.option, discardPacket)
}

func (s *Session) importState(ctx context.Context, target backend) error {
	for _, statement := range s.exported {
		// Procedures leave statements on tables that they have dropped, which neither side can execute.
		if err := executeStatements(ctx, target, statement); err != nil && !sqlerror.HasNumber(err, sqlerror.NoSuchTable) {
			return err
		}
	}
	if !s.chain.isAtBoundary {
		return nil
	}
	if s.side == Cluster || s.source != nil {
		_ = executeStatements(ctx, s.getBackend(s.side), rollbackStatement) // A failure also ends the empty transaction.
	}
	return executeStatements(ctx, target, s.chain.listOpeningStatements()...)
}

// ensureSource replaces a connection that the source has closed while the session was on the cluster.
func (s *Session) ensureSource(ctx context.Context) (err error) {
	probe, needsReset := mysql.COM_PING, s.sourceNeedsReset
	if s.sourceNeedsReset = false; needsReset {
		probe = mysql.COM_RESET_CONNECTION
	}
	if !s.proxy.isOnCurrentSource(s.source) || s.source.exchange(ctx, []byte{probe}, discardPacket) != nil {
		s.closeSource()
		s.statements.forgetSourceHandles()
		s.source, err = s.proxy.connectToSource(ctx, &s.login)
	} else if needsReset {
		clear(s.source.changedVariables)
		err = s.source.enableTracking(ctx)
	}
	return err
}
