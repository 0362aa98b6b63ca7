package commit

import (
	"context"
	"fmt"

	"github.com/transload/transload/internal/command"
	"github.com/transload/transload/internal/statemachine"
)

// Ticket is a submitted transaction. Tickets of one epoch are done in the order of submission, and
// if one is not committed, no later one is.
type Ticket struct {
	// sequence counts the submissions of the epoch, from 1.
	sequence uint64
	state    *statemachine.State
	weight   int64
	// header, body and files are released once they are proposed.
	header, body []byte
	files        []command.FileReference
	// formatVersion is that of the entry that carries the transaction.
	formatVersion byte
	// done is closed once err is set.
	done chan struct{}
	err  error
}

func (t *Ticket) size() int { return len(t.header) + len(t.body) }

// State returns the pending state directly after the transaction.
func (t *Ticket) State() *statemachine.State { return t.state }

// IsCommitted reports whether Wait would return nil at once. It is true for a nil Ticket.
func (t *Ticket) IsCommitted() bool {
	if t == nil {
		return true
	}
	select {
	case <-t.done:
		return t.err == nil
	default:
		return false
	}
}

// Wait returns nil once the transaction is committed and applied on this node. Otherwise its error
// wraps ErrNotCommitted or ErrOutcomeUnknown; the end of ctx gives the latter.
func (t *Ticket) Wait(ctx context.Context) error {
	if t.IsCommitted() {
		return nil
	}
	select {
	case <-t.done:
		return t.err
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, context.Cause(ctx))
	}
}

// WaitAsDependency is Wait for a caller that only read the transaction's effects. Its error is
// ErrNotLeader or the cause of ctx. A nil Ticket is already done.
func (t *Ticket) WaitAsDependency(ctx context.Context) error {
	if t.Wait(ctx) == nil {
		return nil
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return ErrNotLeader
}

// SelectLater returns the later of two tickets of one epoch. Either may be nil.
func SelectLater(a, b *Ticket) *Ticket {
	if a == nil || b != nil && b.sequence > a.sequence {
		return b
	}
	return a
}
