package consensus

import (
	"context"
	"slices"
	"time"

	"github.com/transload/transload/internal/consensus/bulk"
	"github.com/transload/transload/internal/store/logentry"
)

// DeriveFiles has the other members pass parameters and the replicated files inputs to Config.DeriveBulkFiles. ReplicateFile
// then sends no file to a member that has derived the same bytes. DeriveFiles returns once all have answered, or once half as
// much time again has passed as a quorum needed.
func (n *Node) DeriveFiles(ctx context.Context, inputs []logentry.FileReference, parameters []byte) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime, peers, quorum := time.Now(), n.listReachablePeers(), n.views.load().configuration.Quorum()
	responders := make(chan Member)
	for i, peer := range peers {
		sources := append(orderSources(slices.Delete(slices.Clone(peers), i, i+1), peer.Zone, 0), bulk.Source{Address: n.config.PeerAddress})
		go func() {
			if err := n.files.RequestDerivation(ctx, peer.PeerAddress, bulk.Derivation{Inputs: inputs, Parameters: parameters}, sources); err != nil {
				n.logger.Debug("file derivation failed", "error", err)
			}
			responders <- peer.Member
		}()
	}
	voterCount := 1 // This node counts toward the quorum.
	var timer *time.Timer
	for range peers {
		if voterCount == quorum && timer == nil {
			timer = time.AfterFunc(time.Since(startTime)/2, cancel)
			defer timer.Stop()
		}
		if responder := <-responders; !responder.Learner {
			voterCount++
		}
	}
}
