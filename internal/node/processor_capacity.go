package node

import (
	"context"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/migration/offload"
	"github.com/transload/transload/internal/transport"
)

// The estimate of capacity in consensus misses other processes and pauses, and moves no leadership during a load. A leader whose
// load or comparison waits for processors therefore measures the capacities. See journal/every-node-works.md.
const (
	capacityProbeService = "processor-capacity"
	// A successor has minimumCapacityRatio times the leader's capacity in each of capacityProbeCount probes.
	minimumCapacityRatio = 2
	capacityProbeCount   = 3
	capacityProbeTimeout = 5 * offload.CapacityProbeDuration
	// capacityComparisonDelay keeps the probes below 1% of the time.
	capacityComparisonDelay = time.Minute
)

// RequestFasterLeader implements offload.Members.
func (n *node) RequestFasterLeader() {
	select {
	case n.fasterLeaderRequests <- struct{}{}:
	default: // A comparison is running, or was recent.
	}
}

func (n *node) monitorProcessorCapacity(ctx context.Context) {
	serveProbe := transport.NewCallHandler(func(context.Context, struct{}) (float64, error) { return offload.MeasureCapacity(), nil })
	go n.servePeers(ctx, capacityProbeService, func(connection net.Conn) { serveProbe(ctx, transport.Hello{}, connection) })
	for delay := time.Duration(0); poll.Sleep(ctx, delay) == nil; delay = capacityComparisonDelay {
		select {
		case <-n.fasterLeaderRequests:
		case <-ctx.Done():
			return
		}
		if err := n.handOverToFasterMember(ctx); err != nil {
			n.Logger.Info("postponing the handover to a member with more processor capacity", "cause", err)
		}
	}
}

func (n *node) handOverToFasterMember(ctx context.Context) error {
	// After a cutover, the probes would delay the application.
	if phase := n.migration.Status().Phase; phase != migration.PhaseLoading && phase != migration.PhaseFollowing {
		return nil
	}
	term, self := n.consensus.Term(), n.consensus.Self()
	// A member of another zone may be distant, or may return the leadership to a preferred zone.
	candidates := slices.DeleteFunc(slices.Clone(n.consensus.Members()), func(member consensus.Member) bool {
		return member.Learner || member.ID == self.ID || member.Zone != self.Zone
	})
	if successorIDs := listFasterMemberIDs(ctx, self, candidates, n.probeCapacity); len(successorIDs) > 0 {
		return n.consensus.HandOverToFasterVoter(term, successorIDs)
	}
	return nil
}

// listFasterMemberIDs returns those of candidates whose lowest capacity is far above the highest of self. probe returns zero after a failure.
func listFasterMemberIDs(ctx context.Context, self consensus.Member, candidates []consensus.Member, probe func(context.Context, consensus.Member) float64) (ids []uint64) {
	var ownCapacity float64
	capacities := map[uint64]float64{}
	for _, candidate := range candidates {
		capacities[candidate.ID] = math.Inf(1)
	}
	for i := 0; i < capacityProbeCount && len(candidates) > 0; i++ {
		var probes sync.WaitGroup
		measured := make([]float64, len(candidates))
		for index, candidate := range candidates {
			probes.Go(func() { measured[index] = probe(ctx, candidate) })
		}
		ownCapacity = max(ownCapacity, probe(ctx, self))
		probes.Wait()
		for index, candidate := range candidates {
			capacities[candidate.ID] = min(capacities[candidate.ID], measured[index])
		}
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(candidate consensus.Member) bool {
			return capacities[candidate.ID] < minimumCapacityRatio*ownCapacity
		})
	}
	for _, candidate := range candidates {
		ids = append(ids, candidate.ID)
	}
	return ids
}

func (n *node) probeCapacity(ctx context.Context, member consensus.Member) float64 {
	if member.ID == n.consensus.Self().ID {
		return offload.MeasureCapacity()
	}
	ctx, cancel := context.WithTimeout(ctx, capacityProbeTimeout)
	defer cancel()
	capacity, _ := callMember[float64](ctx, n, member, capacityProbeService, struct{}{}) // A member that fails is no successor.
	return capacity
}
