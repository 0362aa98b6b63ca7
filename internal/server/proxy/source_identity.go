package proxy

import (
	"context"
	"sync"
	"time"
)

// A failover behind the source's address leaves established connections on the former primary, which the migration no longer
// reads. A connection therefore counts only while its server_uuid is the one that the address has led to most recently.
// The route alone cannot tell that, because a paused or aborted migration does not connect to the source.

const serverUUIDExpression = "CAST(@@global.server_uuid AS BINARY)"

// sourceIdentity is the latest observation of the server at the source's address.
type sourceIdentity struct {
	mutex           sync.Mutex
	serverUUID      string
	observationTime time.Time
	// routeUUID is the last Route.SourceUUID, whose change is an observation too.
	routeUUID string
}

// observeRoute needs the mutex of p.identity, so that an outdated route cannot follow a newer one.
func (p *Proxy) observeRoute() *Route {
	route, identity := p.getRoute(), &p.identity
	if route.SourceUUID != identity.routeUUID {
		if identity.routeUUID != "" { // The first route may be older than any connection.
			identity.observationTime = time.Now()
		}
		identity.serverUUID, identity.routeUUID = route.SourceUUID, route.SourceUUID
	}
	return route
}

// observeSource records that a connection that began at startTime has reached serverUUID. It ends the idle sessions on another
// server, which would otherwise keep their locks there.
func (p *Proxy) observeSource(serverUUID string, startTime time.Time) {
	p.identity.mutex.Lock()
	defer p.identity.mutex.Unlock()
	if p.observeRoute(); !startTime.After(p.identity.observationTime) {
		return
	}
	if serverUUID != p.identity.serverUUID {
		p.updateIdleSessions()
	}
	p.identity.serverUUID, p.identity.observationTime = serverUUID, startTime
}

// isOnCurrentSource is false for a nil conn.
func (p *Proxy) isOnCurrentSource(conn *sourceConn) bool {
	p.identity.mutex.Lock()
	defer p.identity.mutex.Unlock()
	route := p.observeRoute()
	return conn != nil && conn.address == route.SourceAddress && conn.serverUUID == p.identity.serverUUID
}

// isOnServerOf reports whether the connection IDs of c and other have the same meaning.
func (c *sourceConn) isOnServerOf(ctx context.Context, other *sourceConn) bool {
	row, _, err := queryRow(ctx, c, serverUUIDExpression)
	return err == nil && c.address == other.address && string(row[0]) == other.serverUUID
}
