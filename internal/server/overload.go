package server

import (
	"context"
	"errors"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// TransactionLimiter is the part of *admission.TransactionLimiter that the server uses.
type TransactionLimiter interface {
	Acquire(context.Context) (admission.Ticket, error)
	Release(admission.Ticket)
	GetWaiterCount() int
}

// QueueLengths counts the work that waits for admission.
type QueueLengths struct{ LoginCount, TransactionCount, StatementCount int }

// MeasureQueues returns the current QueueLengths.
func (s *Server) MeasureQueues() QueueLengths {
	return QueueLengths{s.config.LoginLimiter.GetWaiterCount(), s.config.TransactionLimiter.GetWaiterCount(), s.config.Scheduler.GetWaiterCount()}
}

// admitTransaction precedes a transaction, or a statement outside one, that needs the leader. A rejection has error 1213, because
// clients retry that one.
func (s *session) admitTransaction(ctx context.Context) (err error) {
	s.releaseTicket()
	if s.ticket, err = s.server.config.TransactionLimiter.Acquire(ctx); errors.Is(err, admission.ErrOverloaded) {
		return sqlerror.New(sqlerror.Deadlock, "The leader is overloaded, and the transaction was not started; try restarting transaction")
	} else if err != nil {
		return err
	}
	return s.waitWhilePaused(ctx)
}

func (s *session) releaseTicket() {
	if s.ticket != 0 {
		s.server.config.TransactionLimiter.Release(s.ticket)
		s.ticket = 0
	}
}
