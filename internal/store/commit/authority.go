package commit

import (
	"context"
	"errors"

	"github.com/transload/transload/internal/store/logentry"
)

// ErrAuthorityChanged means that writes of a database have moved to or from a migration's source. The stream of that source
// takes no locks, so locks from before the change protect nothing.
var ErrAuthorityChanged = errors.New("a cutover or rollback has moved the writes of the database")

// GatePeriod is the part of an epoch between two submitted changes of the Gate. It is safe for concurrent use.
type GatePeriod struct {
	gate logentry.Gate
	// next is set before ended is closed.
	next  *GatePeriod
	ended chan struct{}
}

// GatePeriod returns the current period. It is never older than the Gate of an earlier result of State.
func (e *Epoch) GatePeriod() *GatePeriod { return e.gatePeriod.Load() }

// startGatePeriod requires e.mutex once the epoch is in use.
func (e *Epoch) startGatePeriod(gate logentry.Gate) {
	next := &GatePeriod{gate: gate, ended: make(chan struct{})}
	if previous := e.gatePeriod.Swap(next); previous != nil {
		previous.next = next
		close(previous.ended)
	}
}

// AcceptsUpstream reports whether the stream may write to database during p.
func (p *GatePeriod) AcceptsUpstream(database string) bool {
	return p.gate.GetMode(database).AcceptsUpstream()
}

// CheckAuthority returns ErrAuthorityChanged if AcceptsUpstream of any later period differs for database.
func (p *GatePeriod) CheckAuthority(database string) error {
	for ; p.hasEnded(); p = p.next {
		if p.AcceptsUpstream(database) != p.next.AcceptsUpstream(database) {
			return ErrAuthorityChanged
		}
	}
	return nil
}

// HasAuthorityReturned reports whether, since p, a rollback has moved writes to the source, and they have moved back.
func (p *GatePeriod) HasAuthorityReturned() bool {
	for hasRolledBack := false; p.hasEnded(); p = p.next {
		if hasRolledBack && p.next.gate.Mode == logentry.GateOpen {
			return true
		}
		hasRolledBack = hasRolledBack || !p.gate.Mode.AcceptsUpstream() && p.next.gate.Mode == logentry.GateFollowing
	}
	return false
}

func (p *GatePeriod) hasEnded() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

type preconditionKey struct{}

// WithPrecondition returns a context under which a submission fails with the error of check, if any. No other transaction
// is ordered between check and the submission, so check must not block.
func WithPrecondition(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, preconditionKey{}, check)
}

func getPrecondition(ctx context.Context) func() error {
	if check, isSet := ctx.Value(preconditionKey{}).(func() error); isSet {
		return check
	}
	return func() error { return nil }
}

// RunWithAuthority calls work with a context that ends, and refuses submissions, once the writes of one of databases move.
func (e *Epoch) RunWithAuthority(ctx context.Context, databases []string, work func(context.Context) error) error {
	first := e.GatePeriod()
	check := func() (err error) {
		for i := 0; i < len(databases) && err == nil; i++ {
			err = first.CheckAuthority(databases[i])
		}
		return err
	}
	ctx, cancel := context.WithCancelCause(WithPrecondition(ctx, check))
	defer cancel(nil)
	go func() {
		for period := first; check() == nil; period = period.next {
			select {
			case <-period.ended:
			case <-ctx.Done():
				return
			}
		}
		cancel(ErrAuthorityChanged)
	}()
	err := work(ctx)
	if err != nil && !errors.Is(err, ErrOutcomeUnknown) && errors.Is(context.Cause(ctx), ErrAuthorityChanged) {
		return ErrAuthorityChanged
	}
	return err
}
