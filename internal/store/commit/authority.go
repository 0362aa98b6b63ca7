package commit

import (
	"context"
	"errors"

	"github.com/transload/transload/internal/store/logentry"
)

// ErrAuthorityChanged means that writes of a database have moved to or from a migration's source. The stream of that source
// takes no locks, so locks from before the change protect nothing.
var ErrAuthorityChanged = errors.New("a cutover or rollback has moved the writes of the database")

// AccessPeriod is the part of an epoch between two submitted changes of the AccessPolicy. It is safe for concurrent use.
type AccessPeriod struct {
	accessPolicy logentry.AccessPolicy
	// next is set before ended is closed.
	next  *AccessPeriod
	ended chan struct{}
}

// AccessPeriod returns the current period. It is never older than the AccessPolicy of an earlier result of State.
func (e *Epoch) AccessPeriod() *AccessPeriod { return e.accessPeriod.Load() }

// startAccessPeriod requires e.mutex once the epoch is in use.
func (e *Epoch) startAccessPeriod(accessPolicy logentry.AccessPolicy) {
	next := &AccessPeriod{accessPolicy: accessPolicy, ended: make(chan struct{})}
	if previous := e.accessPeriod.Swap(next); previous != nil {
		previous.next = next
		close(previous.ended)
	}
}

// AcceptsSource reports whether the stream may write to database during p.
func (p *AccessPeriod) AcceptsSource(database string) bool {
	return p.accessPolicy.GetMode(database).AcceptsSource()
}

// CheckAuthority returns ErrAuthorityChanged if AcceptsSource of any later period differs for database.
func (p *AccessPeriod) CheckAuthority(database string) error {
	for ; p.hasEnded(); p = p.next {
		if p.AcceptsSource(database) != p.next.AcceptsSource(database) {
			return ErrAuthorityChanged
		}
	}
	return nil
}

// HasAuthorityReturned reports whether, since p, a rollback has moved writes to the source, and they have moved back.
func (p *AccessPeriod) HasAuthorityReturned() bool {
	for hasRolledBack := false; p.hasEnded(); p = p.next {
		if hasRolledBack && p.next.accessPolicy.Mode == logentry.AccessOpen {
			return true
		}
		hasRolledBack = hasRolledBack || !p.accessPolicy.Mode.AcceptsSource() && p.next.accessPolicy.Mode == logentry.AccessFollowing
	}
	return false
}

func (p *AccessPeriod) hasEnded() bool {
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
	first := e.AccessPeriod()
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
