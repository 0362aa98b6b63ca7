package proxying

import (
	"context"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/rehearsal"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/server/proxy"
)

// StatusInterval separates the polls of the nodes.
const StatusInterval = 2 * time.Second

// Status returns the sum of the last poll, or nil unless Monitor runs.
func (c *Coordinator) Status() *proxy.Status { return c.status.Load() }

// ShadowValidation returns the validation that began when the proxy was last enabled.
func (c *Coordinator) ShadowValidation() *rehearsal.Validator { return c.shadowValidation.Load() }

// RestartShadowValidation discards the findings and the samples.
func (c *Coordinator) RestartShadowValidation() { c.shadowValidation.Store(rehearsal.New()) }

// Monitor polls the nodes until ctx ends.
func (c *Coordinator) Monitor(ctx context.Context) (err error) {
	for ; err == nil; err = poll.Sleep(ctx, StatusInterval) {
		c.Poll(ctx, StatusInterval)
	}
	c.status.Store(nil)
	return err
}

// RunShadowValidation repeats the sampled statements until ctx ends.
func (c *Coordinator) RunShadowValidation(ctx context.Context, current state.Record) error {
	return c.shadowValidation.Load().Run(ctx, rehearsal.Options{
		Source: current.Source, Engine: c.config.Engine, Machine: c.store.Machine, OpenViews: c.config.OpenViews,
	})
}

// Poll collects the status and the samples of the nodes that respond within timeout.
func (c *Coordinator) Poll(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	current := c.shadowValidation.Load()
	responses, _ := c.config.CallProxies(ctx, proxy.Request{ShadowValidationID: current.ID})
	var total proxy.Status
	for _, response := range responses {
		total.Add(response.Status)
		current.AddSamples(response)
	}
	c.status.Store(&total)
}
