// Package cutover checks, begins and executes a cutover or a rollback, and watches the old source until the migration is finished.
// Package switchover has the order of the steps.
package cutover

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/migration/comparison"
	"github.com/transload/transload/internal/migration/copier"
	"github.com/transload/transload/internal/migration/identity"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/proxying"
	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/reverse"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/migration/switchover"
	"github.com/transload/transload/internal/migration/unlogged"
	"github.com/transload/transload/internal/migration/unstreamed"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/store/statemachine"
)

// Config holds the dependencies of a Coordinator.
type Config struct {
	Progress   *stream.Progress
	Copier     *copier.Copier
	Comparer   *comparison.Comparer
	Unstreamed *unstreamed.Detector
	Reverse    *reverse.Stream
	Proxies    *proxying.Coordinator
	Identity   *identity.Tracker
	// These are as in migration.Config.
	Engine         *engine.Engine
	Definitions    preflight.DefinitionChecker
	SQLAddress     string
	WaitForArchive func(context.Context) error
	PauseEvents    func(context.Context) error
	// HasAccount is that of preflight.Options.
	HasAccount    func(accounts.Name) bool
	WaitForLowLag func(context.Context) error
	// ReconcileTasks returns when exactly the tasks that the applied record calls for are running.
	ReconcileTasks func()
	// ReportRetry and GetRetryError access the last error of the task that calls RunPhase.
	ReportRetry   func(error)
	GetRetryError func() string
}

// Coordinator runs the attempts of one term of leadership.
type Coordinator struct {
	// ctx ends with the term.
	ctx    context.Context
	store  *recordstore.Store
	config Config
	// releasedLockNames are the named locks whose holders the last cutover has ended. Only RunPhase uses them.
	releasedLockNames []string
	// preparedSnapshot is the result of prepareFreeze, or nil.
	preparedSnapshot atomic.Pointer[unlogged.Snapshot]
	spareConnections spareConnections
	// connectedAttemptNumber is the last attempt in which this term has reached the source.
	connectedAttemptNumber atomic.Uint64
	// connectionLimitAttemptNumber is the last attempt whose unfencing has met a connection limit of the source.
	connectionLimitAttemptNumber atomic.Uint64
	// freezeDuration is that of the cutover that this term completed.
	freezeDuration atomic.Int64
}

// New returns the Coordinator of the term of store. ctx must end with that term.
func New(ctx context.Context, store *recordstore.Store, config Config) *Coordinator {
	return &Coordinator{ctx: ctx, store: store, config: config}
}

// RunPhase is switchover.RunPhase on the source of current.
func (c *Coordinator) RunPhase(ctx context.Context, current state.Record) error {
	return switchover.RunPhase(ctx, &switchLeader{Store: c.store, coordinator: c}, current)
}

// HasConnected reports whether this term has reached the source in the attempt attemptNumber.
func (c *Coordinator) HasConnected(attemptNumber uint64) bool {
	return c.connectedAttemptNumber.Load() == attemptNumber
}

// HasMetConnectionLimit reports whether the source has refused a connection for the unfencing of the attempt attemptNumber.
func (c *Coordinator) HasMetConnectionLimit(attemptNumber uint64) bool {
	return c.connectionLimitAttemptNumber.Load() == attemptNumber
}

// WaitForAttemptEnd returns the record once no cutover or rollback attempt is running. The leader retries the
// unfencing of the source without limit, so the wait for it fails after another timeout of the attempt.
func (c *Coordinator) WaitForAttemptEnd(ctx context.Context) (current state.Record, err error) {
	const minimumUnfenceTimeout = 5 * time.Second
	waitForRecord := func(ctx context.Context, isExpected func() bool) error {
		return c.store.WaitForState(ctx, func(applied *statemachine.State) (bool, error) {
			current, err = state.Read(applied)
			return isExpected(), err
		})
	}
	err = waitForRecord(ctx, func() bool { return current.Attempt == nil || current.IsUnfencingSource() })
	if err == nil && current.Attempt != nil {
		timeout := max(current.Attempt.Timeout, minimumUnfenceTimeout)
		unfenceContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if err = waitForRecord(unfenceContext, func() bool { return current.Attempt == nil }); err != nil && unfenceContext.Err() != nil && ctx.Err() == nil {
			err = fmt.Errorf("the source was not unfenced within %s, and the migration stays in phase %s; %s",
				timeout, current.Phase, state.DescribeLostSourceHint(current.Phase))
		}
	}
	if retryError := c.config.GetRetryError(); err != nil && retryError != "" {
		err = errors.Join(err, errors.New("the leader keeps retrying: "+retryError))
	}
	return current, err
}
