package migration

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/rehearsal"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/server/proxy"
)

const proxyStatusInterval = 2 * time.Second

// proxyState is what a leader knows of the proxies.
type proxyState struct {
	proxyTask, shadowValidationTask task
	proxyStatus                     atomic.Pointer[proxy.Status]
	// shadowValidation is replaced whenever an operator enables the proxy.
	shadowValidation atomic.Pointer[rehearsal.Validator]
}

func (c *leaderController) monitorProxies(ctx context.Context) (err error) {
	for ; err == nil; err = poll.Sleep(ctx, proxyStatusInterval) {
		c.pollProxies(ctx, proxyStatusInterval)
	}
	c.proxyStatus.Store(nil)
	return err
}

func (c *leaderController) runShadowValidation(ctx context.Context, current state.Record) error {
	return c.shadowValidation.Load().Run(ctx, rehearsal.Options{
		Source: current.Source, Engine: c.manager.config.Engine, Machine: c.machine, OpenViews: c.openViewsBetween,
	})
}

// openViewsBetween implements rehearsal.Options.OpenViews.
func (c *leaderController) openViewsBetween(ctx context.Context, openSnapshot func(context.Context) (first, last gtid.Set, err error)) (stream.Views, error) {
	follower := c.follower.Load()
	if follower == nil || c.machine.State().Record(statement.MissingProgramsRecordName) != nil {
		return nil, errStreamNotRunning
	}
	return follower.OpenViewsBetween(ctx, openSnapshot)
}

// pollProxies collects the status and the samples of the nodes that respond within timeout.
func (c *leaderController) pollProxies(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	current := c.shadowValidation.Load()
	responses, _ := c.manager.config.CallProxies(ctx, proxy.Request{ShadowValidationID: current.ID})
	var total proxy.Status
	for _, response := range responses {
		total.Add(response.Status)
		current.AddSamples(response)
	}
	c.proxyStatus.Store(&total)
}
