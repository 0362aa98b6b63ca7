package proxying

import (
	"bytes"
	"context"
	"sync/atomic"

	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/server/proxy"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/statemachine"
)

// Router derives a node's route from the record. It implements proxy.Migration.
type Router struct {
	pipeline *commit.Pipeline
	machine  *statemachine.Machine
	route    atomic.Pointer[cachedRoute]
}

// NewRouter returns the Router of the node that has pipeline and machine.
func NewRouter(pipeline *commit.Pipeline, machine *statemachine.Machine) *Router {
	return &Router{pipeline: pipeline, machine: machine}
}

// cachedRoute keeps the route's pointer until the record changes.
type cachedRoute struct {
	recordsIndex      uint64
	record            []byte
	hasFormerIdentity bool
	route             *proxy.Route
}

func newProxyRoute(r *state.Record) *proxy.Route {
	route := &proxy.Route{Side: proxy.Source, AttemptNumber: r.AttemptNumber, SourceAddress: r.Source.Address, SourceUUID: r.GetServerUUID(),
		ExemptUsers: []string{binlogserver.ReverseUser, fence.ProbeUser}}
	if r.Phase == state.PhaseCompleted || r.Phase == state.PhaseRollingBack {
		route.Side = proxy.Cluster
	}
	route.IsSuspended = r.IsProxySuspended && route.Side == proxy.Source
	route.SelectSourceTLS = r.Source.SelectTLSConfig
	if r.Proxy != nil {
		route.IsEnabled, route.DrainTimeout, route.Inspector = true, r.Proxy.DrainTimeout, sessionInspector{r.Source}
		route.IsHeld = r.IsCuttingOver() || r.Phase == state.PhaseRollingBack || r.Phase == state.PhaseRestoringSource
	}
	return route
}

// GetProxyRoute implements proxy.Migration.
func (r *Router) GetProxyRoute() *proxy.Route {
	for {
		cached, applied := r.route.Load(), r.machine.State()
		hasFormerIdentity := r.pipeline.HasFormerIdentity(applied)
		isReusable := cached != nil && cached.hasFormerIdentity == hasFormerIdentity
		if isReusable && cached.recordsIndex == applied.RecordsIndex {
			return cached.route
		}
		updated := &cachedRoute{recordsIndex: applied.RecordsIndex, record: applied.Record(state.RecordName), hasFormerIdentity: hasFormerIdentity}
		if isReusable && bytes.Equal(cached.record, updated.record) {
			updated.route = cached.route
		} else {
			current, _ := state.Read(applied) // The status reports a record that cannot be decoded.
			// Clients can log in before state.LeaderElected is committed.
			if hasFormerIdentity || current.IsFromBackup(applied.ServerUUID) {
				current.SuspendProxy()
			}
			updated.route = newProxyRoute(&current)
		}
		if r.route.CompareAndSwap(cached, updated) {
			return updated.route
		}
	}
}

// WaitForProxyRouteChange implements proxy.Migration.
func (r *Router) WaitForProxyRouteChange(ctx context.Context, previous *proxy.Route) (err error) {
	for applied := r.machine.State(); err == nil && r.GetProxyRoute() == previous; {
		applied, err = r.machine.WaitForChange(ctx, applied.AppliedIndex)
	}
	return err
}
