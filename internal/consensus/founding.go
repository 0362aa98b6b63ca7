package consensus

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/transport"
)

// An empty node that is cut off cannot tell its first start from the loss of its disk, so a node with a peer address founds
// a cluster only on request. The founder, which is the first of the sorted initial peers, decides every request, one at a time
// and after a new query of its peers. The write of its identity file is the commit point, and the other initial peers adopt the
// configuration from there. A request that cannot be carried out at once is not retained.

const foundingService = "found"

// errFoundingNotRequested is worded for Status.WaitingFor.
var errFoundingNotRequested = errors.New("a member of its cluster to connect; if this is a new cluster, run `transload init` once to found it")

// FoundingResult is the outcome of FoundCluster. Exactly one field is set.
type FoundingResult struct {
	// FoundedClusterID is the cluster that this request has founded.
	FoundedClusterID string `json:"founded_cluster_id,omitempty"`
	// ExistingClusterID is a cluster that the node or one of its peers already had.
	ExistingClusterID string `json:"existing_cluster_id,omitempty"`
	// WaitingFor is the condition under which a later request may succeed.
	WaitingFor string `json:"waiting_for,omitempty"`
}

// GetFounderAddress returns the peer address of the node that decides this node's FoundCluster calls.
func (n *Node) GetFounderAddress() string {
	if len(n.config.InitialPeers) == 0 {
		return n.config.PeerAddress
	}
	return n.config.InitialPeers[0]
}

// FoundCluster makes one attempt to found a cluster of the initial peers. It works on any of them.
func (n *Node) FoundCluster(ctx context.Context) (FoundingResult, error) {
	attemptContext, cancel := context.WithTimeout(ctx, changeTimeout.scale(n.config.ElectionTimeout))
	defer cancel()
	result, err := n.serveFoundingRequest(attemptContext, struct{}{})
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return FoundingResult{WaitingFor: "this node to finish its queries of the initial peers"}, nil
	}
	founderAddress := n.GetFounderAddress()
	if err != nil || result.WaitingFor == "" || founderAddress == n.config.PeerAddress {
		return result, err
	}
	if result, err = transport.Call[FoundingResult](attemptContext, n.dialService, founderAddress, foundingService, struct{}{}); err != nil {
		result = FoundingResult{WaitingFor: "a response from the first initial peer, " + describeFailure(founderAddress, err)}
	}
	return result, nil
}

// serveFoundingRequest passes a request to joinCluster, unless the node has a cluster.
func (n *Node) serveFoundingRequest(ctx context.Context, _ struct{}) (FoundingResult, error) {
	for requests, response := n.foundingRequests, make(chan FoundingResult, 1); ; {
		current := n.views.load()
		if current.configuration != nil && requests != nil {
			return FoundingResult{ExistingClusterID: current.clusterID()}, nil
		}
		select {
		case requests <- response:
			requests = nil
		case result := <-response:
			return result, nil
		case <-current.replaced:
		case <-ctx.Done():
			return FoundingResult{}, ctx.Err()
		case <-n.ctx.Done():
			return FoundingResult{}, ErrClosed
		}
	}
}

// takeFoundingRequest returns the channel for the result of a waiting request, or nil.
func (n *Node) takeFoundingRequest() chan<- FoundingResult {
	select {
	case response := <-n.foundingRequests:
		return response
	default:
		return nil
	}
}

// findOrFoundCluster queries the peers, and returns the newest configuration of the cluster that self belongs in, or nil.
// previous is the result of the last call.
func (n *Node) findOrFoundCluster(self Member, previous *membership.Configuration) (*membership.Configuration, peerStatusSet, error) {
	response := n.takeFoundingRequest()
	peers := n.queryPeers(n.ctx, self.ID, previous)
	known := peers.findNewestConfiguration(n.selectOwnCluster(peers))
	planned, waitCause := n.planFirstConfiguration(self, peers)
	if known == nil && waitCause == nil {
		// A node that could found a cluster is free to join one that has added its address.
		known = peers.findNewestConfiguration(peers.selectCluster(n.isAddedTo))
	}
	if isRequested := response != nil && self.PeerAddress == n.GetFounderAddress(); waitCause == nil && !isRequested && self.PeerAddress != "" {
		waitCause = errFoundingNotRequested
	}
	var result FoundingResult
	switch {
	case known != nil:
		result.ExistingClusterID = known.ClusterID
	case waitCause != nil:
		result.WaitingFor = waitCause.Error()
		n.setWaitingFor("%v", waitCause)
	default:
		n.isCurrent = true // No copy of the directory has the new cluster id.
		if err := n.adoptIdentity(self.ID, planned); err != nil {
			return nil, peers, err
		}
		n.logger.Info("founded a cluster", "cluster_id", planned.ClusterID, "id", self.ID)
		known, result.FoundedClusterID = planned, planned.ClusterID
	}
	if response != nil {
		response <- result
	}
	return known, peers, nil
}

// planFirstConfiguration returns the configuration of a new cluster of the initial peers. Its error is worded for Status.WaitingFor.
func (n *Node) planFirstConfiguration(self Member, peers peerStatusSet) (*membership.Configuration, error) {
	if !peers.isDiscoveryComplete {
		return nil, errDiscoveryIncomplete
	}
	for _, address := range n.listPreviousVoters() {
		if _, hasResponded := peers.descriptions[address]; !hasResponded && !n.config.TrustDisk {
			return nil, fmt.Errorf("the voters that this node knew before its data directory was emptied%s; "+
				"to found a new cluster instead, start it once with --trust-disk and run `transload init`", peers.formatFailures())
		}
	}
	initialPeers := n.config.InitialPeers
	if len(initialPeers) == 0 {
		initialPeers = []string{self.PeerAddress}
	}
	if !slices.Contains(initialPeers, self.PeerAddress) {
		return nil, fmt.Errorf("a member of the cluster to answer%s", peers.formatFailures())
	}
	planned := &membership.Configuration{ClusterID: rand.Text(), Version: 1}
	for _, address := range initialPeers {
		described, hasResponded := peers.descriptions[address]
		switch {
		case address == self.PeerAddress:
			described.Member = self
		case !hasResponded:
			return nil, fmt.Errorf("an initial peer to report a cluster, or all of them to run so that `transload init` can found one%s", peers.formatFailures())
		case !slices.Equal(described.InitialPeers, initialPeers):
			return nil, fmt.Errorf("the initial peers to agree: %s has %v, and this node has %v", address, described.InitialPeers, initialPeers)
		}
		described.Member.Learner = false
		planned.Members = append(planned.Members, described.Member)
	}
	return planned, nil
}

// HasCluster reports whether the identity in config.Directory names a cluster. config.FS must be set.
func HasCluster(config Config) bool {
	stored, err := readIdentity(config)
	return err == nil && stored.Configuration != nil
}
