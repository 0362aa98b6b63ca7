package consensus

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/transload/transload/internal/base/diskspace"
	"github.com/transload/transload/internal/base/poll"
)

// The sender of a delta reads all its data on up to four cores, which a leader needs for its clients and the stream.
// It campaigns after the other voters, and hands over if it leads nevertheless.

const (
	// deltaCampaignTickCount ends the range in which the other voters campaign after a leader's silence.
	deltaCampaignTickCount = electionTickCount + electionTickCount/fastTickFactor
	// A leader hands over once it has served a delta for deltaHandoverDelay. A shorter delta costs less than the handover.
	deltaHandoverDelay relativeDuration = 10
)

// yieldsCampaign reports whether this node serves a delta, and the other voters' first campaigns after a silence may still come.
func (r *replica) yieldsCampaign() bool {
	return r.silentTickCount >= electionTickCount && r.silentTickCount <= deltaCampaignTickCount && r.node.snapshotSender.IsServingDelta()
}

func (r *replica) handOverWhileServingDelta() error {
	node := r.node
	for startTime := time.Now(); poll.Sleep(r.ctx, node.config.ElectionTimeout) == nil; {
		current := node.views.load()
		if !current.isEstablishedLeader() || !node.snapshotSender.IsServingDelta() {
			startTime = time.Now()
		} else if time.Since(startTime) >= deltaHandoverDelay.scale(node.config.ElectionTimeout) {
			if err := r.handOverFromDeltaSender(current); err != nil && current.leadership.Err() == nil {
				node.logger.Info("postponing the handover to a member that serves no delta", "cause", err)
			}
			startTime = time.Now()
		}
	}
	return nil
}

func (r *replica) handOverFromDeltaSender(current *view) error {
	node := r.node
	var successorID uint64
	err := r.runInLoop(current.leadership, func() {
		successorID = r.selectSuccessor(func(voter Member) bool {
			last, _ := node.loadReport(voter.ID)
			return !last.isServingDelta && last.health.level == healthNormal && last.diskLevel < diskspace.LevelLow &&
				r.configuration.GetZoneRank(voter.Zone) <= r.configuration.GetZoneRank(node.config.Zone)
		})
	})
	if err != nil || successorID == raft.None {
		return err
	}
	ctx, endAttempt := context.WithCancel(r.ctx)
	defer endAttempt()
	successor, _ := current.configuration.FindByID(successorID)
	if err := node.prepareOptionalTransfer(ctx, current, successor); err != nil {
		return err
	}
	node.logger.Info("handing leadership over, because this node serves a delta", "successor", successor.PeerAddress)
	return node.transferLeadership(ctx, successorID)
}
