// Package proxy runs client sessions on the source of a migration, and moves them between the source and the cluster
// at transaction boundaries. A command is sent to one side, once. The fences alone decide which side accepts writes.
package proxy

import (
	"context"
	"crypto/tls"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

const (
	drainPollInterval = 500 * time.Microsecond
	// holdMargin is the time, after a drain, in which the leader must commit its attempt.
	holdMargin = 2 * time.Second
	// UnblockTimeout bounds the requests with UnblocksWrites, within holdMargin.
	UnblockTimeout = 500 * time.Millisecond
	// holdTimeout bounds the wait of one command. It exceeds the default timeout of an attempt.
	holdTimeout = 35 * time.Second
	// quorumTimeout bounds the confirmation of a route, which a waiting command repeats at quorumCheckInterval.
	quorumTimeout       = 5 * time.Second
	quorumCheckInterval = time.Second
)

// Side is a server that executes statements.
type Side uint8

// The sides.
const (
	Cluster Side = iota
	Source
)

func (s Side) String() string { return [...]string{"cluster", "source"}[s] }

// Route is what the applied state of the migration tells the proxy. It is immutable.
type Route struct {
	IsEnabled bool
	// IsSuspended refuses the accounts that were proxied before a restore or recovery, since they would read an outdated copy.
	IsSuspended bool
	// Side has the authoritative data.
	Side Side
	// IsHeld makes new transactions wait.
	IsHeld bool
	// AttemptNumber is that of the last cutover or rollback attempt.
	AttemptNumber uint64
	// DrainTimeout is the age up to which an attempt waits for a transaction.
	DrainTimeout  time.Duration
	SourceAddress string
	// SourceUUID is the server_uuid that the leader has last found at SourceAddress, or empty.
	SourceUUID string
	// SelectSourceTLS takes the payload of the source's greeting. It is nil, or returns nil, for an unencrypted connection.
	SelectSourceTLS func(greeting []byte) (*tls.Config, error)
	// ExemptUsers are those as which the source connects to the cluster.
	ExemptUsers []string
	// Inspector is nil unless IsEnabled.
	Inspector SessionInspector
}

// Migration is the proxy's view of the migration on its node.
type Migration interface {
	// GetProxyRoute returns the same pointer until the route changes.
	GetProxyRoute() *Route
	WaitForProxyRouteChange(ctx context.Context, previous *Route) error
}

// SessionInspector reads the state of the sessions on the source.
type SessionInspector interface {
	// InspectSourceSessions returns the inventories by connection ID, and the server_uuid of the server that it has reached.
	InspectSourceSessions(ctx context.Context) (inventories map[uint32]Inventory, serverUUID string, err error)
}

// Config holds the dependencies of a Proxy.
type Config struct {
	Migration Migration
	// ReadIndex returns once this node has applied all that was committed before the call.
	ReadIndex func(context.Context) error
	// NodeAddress is the value of NodeAttribute.
	NodeAddress string
}

// Proxy holds the proxied sessions of one node. Without sessions it runs nothing.
type Proxy struct {
	config    Config
	inspector inspector
	identity  sourceIdentity
	// sampler is nil until the leader asks for samples.
	sampler atomic.Pointer[sampler]
	// hold is the last DrainRequest that preceded its attempt, or nil.
	hold atomic.Pointer[DrainRequest]
	// standbyFailureTime is when a login last failed to reach the source while the cluster was authoritative, or nil.
	standbyFailureTime atomic.Pointer[time.Time]

	mutex    sync.Mutex
	sessions map[*Session]struct{}
	// changed is closed and replaced when the route or the hold changes.
	changed      chan struct{}
	stopWatching context.CancelFunc
}

// New returns a Proxy without sessions.
func New(config Config) *Proxy {
	return &Proxy{config: config, sessions: map[*Session]struct{}{}, changed: make(chan struct{})}
}

// CheckSuspension refuses a login of one of the source's accounts while Route.IsSuspended. p may be nil.
func (p *Proxy) CheckSuspension(user string) error {
	if p == nil || !p.getRoute().IsSuspended || slices.Contains(p.getRoute().ExemptUsers, user) {
		return nil
	}
	return sqlerror.New(sqlerror.OptionPrevents, "A restore or recovery has suspended the proxy, and this cluster may lack the source's writes; "+
		"as root, run `transload migrate proxy` with --enable, or with --disable to read this copy")
}

// AcceptsUser reports whether a new session of user is proxied. p may be nil.
func (p *Proxy) AcceptsUser(user string) bool {
	if p == nil {
		return false
	}
	route := p.getRoute()
	return route.IsEnabled && !slices.Contains(route.ExemptUsers, user)
}

func (p *Proxy) getRoute() *Route { return p.config.Migration.GetProxyRoute() }

func (p *Proxy) addSession(session *Session) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sessions[session] = struct{}{}; len(p.sessions) == 1 {
		var ctx context.Context
		ctx, p.stopWatching = context.WithCancel(context.Background())
		go p.watchRoute(ctx, p.getRoute())
	}
}

func (p *Proxy) removeSession(session *Session) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if delete(p.sessions, session); len(p.sessions) == 0 && p.stopWatching != nil {
		p.stopWatching()
	}
}

func (p *Proxy) listSessions() []*Session {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Keys(p.sessions))
}

func (p *Proxy) watchRoute(ctx context.Context, previous *Route) {
	for p.config.Migration.WaitForProxyRouteChange(ctx, previous) == nil {
		route := p.getRoute()
		p.notifyWaiters()
		hasNewSource := route.SourceAddress != previous.SourceAddress || route.SourceUUID != previous.SourceUUID
		if !route.IsHeld && (previous.IsHeld || route.Side != previous.Side || !route.IsEnabled || hasNewSource) {
			p.updateIdleSessions()
		}
		previous = route
	}
}

func (p *Proxy) updateIdleSessions() {
	for _, session := range p.listSessions() {
		go session.leaveFormerSide()
	}
}

func (p *Proxy) notifyWaiters() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	close(p.changed)
	p.changed = make(chan struct{})
}

func (p *Proxy) isHeld(route *Route) bool {
	hold := p.hold.Load()
	return route.IsHeld || hold != nil && hold.AttemptNumber > route.AttemptNumber
}

// waitWhileHeld fails with error 1290 if this node cannot learn the outcome of the attempt in time.
func (p *Proxy) waitWhileHeld(ctx context.Context) error {
	for deadline := time.Now().Add(holdTimeout); time.Now().Before(deadline); {
		p.mutex.Lock()
		changed := p.changed
		p.mutex.Unlock()
		if !p.isHeld(p.getRoute()) {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(quorumCheckInterval):
			if err := p.confirmRoute(ctx); err != nil {
				return err
			}
		}
	}
	return sqlerror.New(sqlerror.OptionPrevents, "A cutover or rollback has not ended within %s; the statement was not executed", holdTimeout)
}

func (p *Proxy) confirmRoute(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	if poll.WaitUntil(ctx, func() error { return p.config.ReadIndex(ctx) }) != nil {
		return sqlerror.New(sqlerror.OptionPrevents, "This node has no quorum, so it cannot tell whether the source or the cluster is current; the statement was not executed")
	}
	return nil
}

// DrainRequest precedes the fence of a cutover or rollback attempt.
type DrainRequest struct {
	AttemptNumber uint64 `json:"attempt_number"`
	// IsCommitted says that the attempt is in the log. A success then also means that the node has applied it.
	IsCommitted bool `json:"is_committed"`
}

// drain makes new transactions wait for the end of the attempt, and returns once each open one has ended or is older than
// Route.DrainTimeout, and after that time at the latest. A session records its activity before it reads the hold, and drain
// sets the hold before it reads the activities, so one of them sees the other.
func (p *Proxy) drain(ctx context.Context, request DrainRequest) error {
	route := p.getRoute()
	for ; request.IsCommitted && route.AttemptNumber < request.AttemptNumber; route = p.getRoute() {
		if err := p.config.Migration.WaitForProxyRouteChange(ctx, route); err != nil {
			return err
		}
	}
	if !request.IsCommitted {
		p.hold.Store(&request)
		time.AfterFunc(route.DrainTimeout+holdMargin, func() {
			p.hold.CompareAndSwap(&request, nil)
			p.notifyWaiters()
		})
	}
	deadline := time.Now().Add(route.DrainTimeout)
	for _, session := range p.listSessions() {
		for age := session.getActivityAge(); age > 0 && age < route.DrainTimeout && time.Now().Before(deadline); age = session.getActivityAge() {
			if err := poll.Sleep(ctx, drainPollInterval); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *Proxy) hasRunningWrite() bool {
	return slices.ContainsFunc(p.listSessions(), func(session *Session) bool { return session.isWriting.Load() })
}

// endBlockers ends the idle transactions of blockers that have outlasted a drain.
// The switch would end those transactions too, but the fence would first fail the waiting writes, which cannot be repeated safely.
func (p *Proxy) endBlockers(blockers *Blockers) {
	for _, session := range p.listSessions() {
		if !session.mutex.TryLock() {
			continue
		}
		if route := p.getRoute(); p.isHeld(route) && session.inTransaction() && session.getActivityAge() >= route.DrainTimeout && blockers.includes(session) {
			_ = session.endSession("A cutover or rollback has begun, and this session has " + pinReasonTransaction) // The next command gets the error.
		}
		session.mutex.Unlock()
	}
}
