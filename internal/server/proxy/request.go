package proxy

import (
	"context"
	"slices"
)

// Request is a call from the leader.
type Request struct {
	// ShadowValidationID, unless it is zero, asks for the status and for the samples of that rehearsal.
	ShadowValidationID uint64        `json:"rehearsal_id,omitempty"`
	Drain              *DrainRequest `json:"drain,omitempty"`
	// ConfirmsRoute makes a success mean that the node has applied all that was committed before the call.
	ConfirmsRoute bool `json:"confirms_route,omitempty"`
	// UnblocksWrites follows a drain after which a node has reported Response.HasRunningWrite.
	UnblocksWrites bool `json:"unblocks_writes,omitempty"`
	// Blockers accompanies UnblocksWrites. If it is nil, they are unknown, and every session counts as one.
	Blockers *Blockers `json:"blockers,omitempty"`
}

// Blockers are the sessions that hold a lock for which another waits, by their connection IDs on each side.
type Blockers struct {
	SourceIDs  []uint32 `json:"source_ids"`
	ClusterIDs []uint32 `json:"cluster_ids"`
}

// includes accepts a nil b.
func (b *Blockers) includes(session *Session) bool {
	return b == nil || slices.Contains(b.ClusterIDs, session.login.ConnectionID) || slices.Contains(b.SourceIDs, session.summary.Load().sourceID)
}

// Response is the answer to a Request.
type Response struct {
	Status          Status            `json:"status,omitzero"`
	Samples         []Sample          `json:"samples,omitempty"`
	ExecutionCounts map[Digest]uint64 `json:"execution_counts,omitempty"`
	// SourceIDs are the connection IDs of the node's sessions on the source.
	SourceIDs []uint32 `json:"source_ids,omitempty"`
	// HasRunningWrite says that a write with autocommit has outlasted the drain.
	HasRunningWrite bool `json:"has_running_write,omitempty"`
}

// HandleRequest answers the leader.
func (p *Proxy) HandleRequest(ctx context.Context, request Request) (response Response, err error) {
	if request.ShadowValidationID != 0 {
		response.Status = p.getStatus()
		response.Samples, response.ExecutionCounts = p.takeSamples(request.ShadowValidationID)
		return response, nil
	}
	if request.ConfirmsRoute {
		return response, p.confirmRoute(ctx)
	}
	if request.UnblocksWrites {
		p.endBlockers(request.Blockers)
		return Response{HasRunningWrite: p.hasRunningWrite()}, nil
	}
	if request.Drain != nil {
		err = p.drain(ctx, *request.Drain)
		response.HasRunningWrite = p.hasRunningWrite()
	}
	for _, session := range p.listSessions() {
		response.SourceIDs = append(response.SourceIDs, session.summary.Load().sourceID)
	}
	return response, err
}
