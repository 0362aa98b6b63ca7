package proxy

import (
	"context"
	"errors"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

// The fences refuse writes on the side that has lost authority, but not reads, and a node may have missed a switch. An answer
// therefore reaches the client only if the node has confirmed its route with a quorum since the command arrived, or if the
// leader ends the session's connection to the source before it enables writes.

// requiresConfirmedRoute reports whether a command may start only after confirmRoute. The leader spares the source sessions of
// a node that has answered its drain, and that node's route is held.
func (s *Session) requiresConfirmedRoute(route *Route, found *analyzedCommand) bool {
	if s.side == Source {
		return route.IsHeld
	}
	return found.needsConfirmedRoute()
}

// CheckClusterRead follows each statement on the cluster, also a failed one. A node that has missed the start of a rollback learns of
// it during a read, whose result may then lack writes that the source has acknowledged. isForwarded says that the leader
// has executed the statement, so that this node has learned nothing. It runs within RunCommand.
func (s *Session) CheckClusterRead(ctx context.Context, isForwarded bool) error {
	if s.relayed == nil || !s.relayed.mayReadUngated() || s.relayed.ReadsOnlyDiagnostics || s.isDetached {
		return nil
	}
	cause := "The migration has moved to the source during this read"
	if isForwarded && s.proxy.confirmRoute(context.WithoutCancel(ctx)) != nil {
		cause = "This node lost its quorum during this read, so it cannot tell whether the source or the cluster is current"
	} else if s.proxy.getRoute().Side != Source {
		return nil
	}
	return errors.Join(sqlerror.New(sqlerror.AbortedConnection, "%s; the connection is closed", cause), ErrSessionEnded)
}

// convertFenceError replaces the source's error 1290, which asks for a retry, if the statement may have committed before the fence.
// wasOpen and isOpen tell whether a transaction was open before and after the command.
func convertFenceError(err error, found *analyzedCommand, wasOpen, isOpen bool) error {
	// The statements that continue after an implicit commit are among those with needsConfirmedRoute.
	mayHaveCommitted := found.hasHiddenStatements() || found.needsConfirmedRoute() && (wasOpen || found.HasSeveralStatements) && !isOpen
	rejection, hasNumber := sqlerror.As(err)
	if !hasNumber || rejection.Number != sqlerror.OptionPrevents || !strings.Contains(rejection.Message, "read-only") || !mayHaveCommitted {
		return err
	}
	return sqlerror.New(sqlerror.ErrorDuringCommit, "The source became read-only during the statement, which may have committed changes before; check before retrying")
}
