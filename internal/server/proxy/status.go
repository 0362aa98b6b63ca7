package proxy

import (
	"cmp"
	"slices"
	"time"
)

const (
	maxListedConnections = 100
	// statusInspectionAge is the age up to which the status uses an earlier inspection of the source.
	statusInspectionAge = time.Second
)

// Status describes proxied connections.
type Status struct {
	SourceConnectionCount  int `json:"source_connections"`
	ClusterConnectionCount int `json:"cluster_connections"`
	// Unmovable has up to 100 of the connections that a cutover or rollback would end now.
	Unmovable []UnmovableConnection `json:"unmovable_connections,omitempty"`
}

// Client identifies a client's connection to a node.
type Client struct {
	ConnectionID uint32 `json:"connection_id"`
	User         string `json:"user"`
	Host         string `json:"host"`
}

// UnmovableConnection is a connection with state that cannot move.
type UnmovableConnection struct {
	Client
	Node  string `json:"node"`
	Cause string `json:"cause"`
}

// Add merges the status of another node into s.
func (s *Status) Add(other Status) {
	s.SourceConnectionCount += other.SourceConnectionCount
	s.ClusterConnectionCount += other.ClusterConnectionCount
	s.Unmovable = append(s.Unmovable, other.Unmovable...)
	slices.SortFunc(s.Unmovable, func(left, right UnmovableConnection) int { return cmp.Compare(left.ConnectionID, right.ConnectionID) })
	s.Unmovable = s.Unmovable[:min(len(s.Unmovable), maxListedConnections)]
}

// summary is what a session publishes for the status after each command.
type summary struct {
	side      Side
	pinReason string
	// sourceID is the connection ID on the source, or zero.
	sourceID        uint32
	serverUUID      string
	needsInspection bool
}

func (p *Proxy) getStatus() (status Status) {
	route, minimumTime := p.getRoute(), time.Now().Add(-statusInspectionAge)
	for _, session := range p.listSessions() {
		published := *session.summary.Load()
		if published.side == Source {
			status.SourceConnectionCount++
		} else {
			status.ClusterConnectionCount++
		}
		if published.pinReason == "" && published.needsInspection && route.IsEnabled {
			inventory, _ := p.getInventory(route.Inspector, published.serverUUID, published.sourceID, minimumTime) // The stream's status shows an unreachable source.
			published.pinReason = inventory.PinReason
		}
		if published.pinReason == "" && session.getActivityAge() > route.DrainTimeout {
			published.pinReason = pinReasonTransaction
		}
		if published.pinReason != "" && len(status.Unmovable) < maxListedConnections {
			status.Unmovable = append(status.Unmovable, UnmovableConnection{session.login.Client, p.config.NodeAddress, published.pinReason})
		}
	}
	return status
}
