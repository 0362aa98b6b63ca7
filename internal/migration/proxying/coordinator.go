// Package proxying directs the nodes' proxies: it derives their route from the record, drains them before a fence, and collects their samples.
package proxying

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/rehearsal"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/server/proxy"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/txn"
)

// CallMargin is the time that a node gets to answer, beyond the drain timeout.
const CallMargin = 250 * time.Millisecond

// Config holds the dependencies of a Coordinator. migration.Config describes them.
type Config struct {
	Engine               *engine.Engine
	Transactions         *txn.Manager
	ListPeerSQLAddresses func() []string
	CallProxies          func(context.Context, proxy.Request) (responses map[string]proxy.Response, isComplete bool)
	// OpenViews is that of rehearsal.Options.
	OpenViews func(ctx context.Context, openSnapshot func(context.Context) (first, last gtid.Set, err error)) (stream.Views, error)
}

// Coordinator is what a leader knows of the proxies.
type Coordinator struct {
	store  *recordstore.Store
	config Config
	status atomic.Pointer[proxy.Status]
	// shadowValidation is replaced whenever an operator enables the proxy.
	shadowValidation atomic.Pointer[rehearsal.Validator]
}

// New returns the Coordinator of the term of store.
func New(store *recordstore.Store, config Config) *Coordinator {
	c := &Coordinator{store: store, config: config}
	c.RestartShadowValidation()
	return c
}

// CheckEnabling returns an error unless the proxy can be enabled.
func (c *Coordinator) CheckEnabling(ctx context.Context, current state.Record) (warnings []string, err error) {
	switch {
	case current.Phase == state.PhaseLoading:
		return nil, errors.New("cannot enable the proxy: the load has not copied the accounts yet; run `transload migrate wait` first")
	case !current.IsFollowing() && current.Reverse == nil:
		return nil, state.NewPhaseError("enable the proxy", current.Phase)
	}
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	if !conn.Profile().SupportsProxy {
		return nil, fmt.Errorf("cannot enable the proxy: it does not support %s; give the application the addresses of both sides", conn.Profile().Name)
	}
	if err := cmp.Or(checkSessionInspection(ctx, conn), CheckSessionRecognition(ctx, conn)); err != nil {
		return nil, fmt.Errorf("cannot enable the proxy: %w", err)
	}
	if current.IsFollowing() {
		if err := fence.RejectReplica(ctx, conn); err != nil {
			return nil, fmt.Errorf("cannot enable the proxy: %w", err)
		}
	}
	return c.listUnproxiedAccounts(ctx, conn)
}

// CheckTarget returns an error if a change of the source to config would make the proxy execute writes on a replica.
func CheckTarget(ctx context.Context, current state.Record, config source.Config) error {
	if current.Proxy == nil || config.Address == current.Source.Address {
		return nil
	}
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := fence.RejectReplica(ctx, conn); err != nil {
		return fmt.Errorf("cannot switch to %s while the proxy is enabled: %w. To only read its binlog, first connect the applications to the primary, "+
			"and run `transload migrate proxy --disable`", config, err)
	}
	return nil
}

// Drain precedes a fence, so that proxied clients do not meet it. The attempt continues without the nodes that do not answer.
// endDirectBlockers is called while a proxied write outlasts the drain.
func (c *Coordinator) Drain(ctx context.Context, current state.Record, request proxy.DrainRequest, endDirectBlockers func()) (drainedNodes map[string]proxy.Response, isComplete bool) {
	timeout := CallMargin
	if current.Proxy != nil {
		timeout += current.Proxy.DrainTimeout
	} else if !current.HasUsedProxy {
		return nil, true
	}
	drainContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	drainedNodes, isComplete = c.config.CallProxies(drainContext, proxy.Request{Drain: &request})
	c.unblockProxiedWrites(ctx, current, drainedNodes, endDirectBlockers)
	return drainedNodes, isComplete
}

// MayHaveProxiedSessions is false only if every node knows that the proxy is disabled.
func (c *Coordinator) MayHaveProxiedSessions(ctx context.Context, current state.Record) bool {
	const timeout = 2 * time.Second
	if current.Proxy != nil || !current.HasUsedProxy {
		return current.Proxy != nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, isComplete := c.config.CallProxies(ctx, proxy.Request{ConfirmsRoute: true})
	return !isComplete
}
