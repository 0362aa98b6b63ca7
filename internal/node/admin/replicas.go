package admin

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/store/statemachine"
)

// ReplicaHash is one member's hash of its whole state.
type ReplicaHash struct {
	Address string            `json:"address"`
	Hash    statemachine.Hash `json:"hash"`
	Error   string            `json:"error,omitempty"`
}

// CheckReplicas has every member hash its state at one log index. It returns an error,
// together with the hashes, unless all members answer with the same one.
func (c *Client) CheckReplicas(ctx context.Context) ([]ReplicaHash, error) {
	requestNumber, err := RequestHash.Call(ctx, c, Empty{})
	if err != nil {
		return nil, err
	}
	status, err := c.WaitForLeader(ctx)
	if err != nil {
		return nil, err
	}
	hashes := collectHashes(status.Nodes, func(address string) (statemachine.Hash, error) {
		return WaitForHash.CallLiveNode(ctx, c.getEndpoint(address), requestNumber)
	})
	return hashes, compareHashes(hashes)
}

// collectHashes calls fetchHash concurrently for the SQL address of each member that has one.
func collectHashes(members []consensus.MemberStatus, fetchHash func(address string) (statemachine.Hash, error)) []ReplicaHash {
	hashes := make([]ReplicaHash, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		if !member.HasJoined() {
			hashes[index] = ReplicaHash{Address: member.PeerAddress, Error: "it was added and has not joined yet"}
			continue
		}
		calls.Go(func() {
			hash, err := fetchHash(member.SQLAddress)
			hashes[index] = ReplicaHash{Address: member.SQLAddress, Hash: hash}
			if err != nil {
				hashes[index].Error = err.Error()
			}
		})
	}
	calls.Wait()
	return hashes
}

func compareHashes(hashes []ReplicaHash) error {
	addressesByHash := map[statemachine.Hash][]string{}
	var err error
	for _, replica := range hashes {
		if replica.Error != "" {
			err = errors.Join(err, fmt.Errorf("member %s was not checked: %s", replica.Address, replica.Error))
			continue
		}
		addressesByHash[replica.Hash] = append(addressesByHash[replica.Hash], replica.Address)
	}
	if len(addressesByHash) > 1 {
		var groups [][]string
		for _, addresses := range addressesByHash {
			groups = append(groups, addresses)
		}
		err = errors.Join(err, fmt.Errorf("the replicas differ, in the groups %v: stop each node outside the majority, "+
			"move its data directory aside and start it empty", groups))
	}
	return err
}
