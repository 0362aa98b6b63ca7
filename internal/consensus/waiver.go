package consensus

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/transload/transload/internal/consensus/membership"
)

// A waiver is the operator's declaration that silent or empty members are dead. The poll of verifyDisk then counts each like a member
// with an empty disk, so it still needs a quorum of directories and still sets a vote floor. See journal/dead-machine-after-power-loss.md.

// waiverLifetime keeps a waiver that had no effect from taking effect unattended. It exceeds trustDelay.
const waiverLifetime = 2 * time.Minute

type waiver struct {
	members    []Member
	expiryTime time.Time
}

// pendingVerification is what verifyDisk publishes after each poll.
type pendingVerification struct {
	awaitedMembers            []AwaitedMember
	mayHavePermanentWatermark bool
}

// AwaitedMember is a silent member without whose response a node cannot verify its directory.
type AwaitedMember struct {
	PeerAddress string `json:"peer_address"`
	SQLAddress  string `json:"sql_address"`
	Error       string `json:"error"`
}

func (s peerStatusSet) describeAwaitedMember(member Member) AwaitedMember {
	awaited := AwaitedMember{PeerAddress: member.PeerAddress, SQLAddress: member.SQLAddress, Error: "not queried yet"}
	if err := s.failures[member.PeerAddress]; err != nil {
		awaited.Error = formatInnermostCause(err)
	}
	return awaited
}

// WaiverRequest is the argument of ProceedWithout.
type WaiverRequest struct {
	// Addresses are the peer or SQL addresses of the dead members.
	Addresses []string `json:"addresses"`
	// IsConfirmed is false to check only that the waiver would let the node proceed.
	IsConfirmed bool `json:"is_confirmed"`
}

// WaiverResult describes the node that received a WaiverRequest.
type WaiverResult struct {
	SQLAddress string `json:"sql_address"`
	// IsWaiting is false if the node needs no waiver.
	IsWaiting    bool   `json:"is_waiting"`
	LastLogTerm  uint64 `json:"last_log_term"`
	LastLogIndex uint64 `json:"last_log_index"`
	// DelaySeconds is the time until any earlier copy's witness has expired, before which a waiver has no effect.
	DelaySeconds float64 `json:"delay_seconds"`
	// JoiningAddresses are, in the result of a check, the peer addresses of the nodes with an empty or lost disk. They need no waiver.
	JoiningAddresses []string `json:"joining_addresses,omitempty"`
}

// ProceedWithout lets this node verify its directory without the members of request. If the directory of a responding
// member is an old copy, acknowledged writes can be lost. The effect ends with the verification, or after waiverLifetime.
func (n *Node) ProceedWithout(ctx context.Context, request WaiverRequest) (WaiverResult, error) {
	current, last, pending := n.views.load(), n.loadLastEntry(), n.verification.Load()
	result := WaiverResult{SQLAddress: n.config.SQLAddress, IsWaiting: pending != nil, LastLogTerm: last.Term, LastLogIndex: last.Index}
	if !result.IsWaiting {
		return result, nil
	}
	if len(pending.awaitedMembers) > 0 {
		result.DelaySeconds = n.getWaiverDelay().Seconds()
	}
	if current.configuration.IsOnlyVoter(current.id) {
		return result, errors.New("this node is the only voter, so no other can confirm its data directory; `transload status` names the options")
	}
	if pending.mayHavePermanentWatermark {
		return result, errors.New("an earlier release last used this data directory, so a copy of it could still vote; `transload status` names the options")
	}
	var members []Member
	for _, address := range request.Addresses {
		member, err := n.findMember(address)
		if err != nil && slices.Contains(n.config.InitialPeers, address) {
			member = Member{PeerAddress: address}
		} else if err != nil {
			return result, err
		}
		members = append(members, member)
	}
	if !request.IsConfirmed {
		peers := n.queryPeers(ctx, current.id, current.configuration)
		for address, described := range peers.descriptions {
			if described.Role == RoleJoining {
				result.JoiningAddresses = append(result.JoiningAddresses, address)
			}
		}
		return result, validateWaiver(current.id, current.configuration, peers, members)
	}
	n.logger.Warn("the operator has declared members dead; this node will not wait for them", "members", request.Addresses)
	n.waiver.Store(&waiver{members, time.Now().Add(waiverLifetime)})
	return result, nil
}

func validateWaiver(id uint64, configuration *membership.Configuration, peers peerStatusSet, members []Member) error {
	for _, member := range members {
		if described, hasResponded := peers.descriptions[member.PeerAddress]; hasResponded && described.Role != RoleJoining || member.ID == id {
			return fmt.Errorf("%s is running", member.PeerAddress)
		}
	}
	if _, err := evaluatePoll(id, configuration, peers.withEmptyMembers(members)); err != nil {
		return fmt.Errorf("the node would still wait for %w%s; %s", err, peers.formatFailures(), recoveryHint)
	}
	return nil
}

// withEmptyMembers returns a copy with a waiver, in which those of members that are silent respond as nodes with an empty disk do.
func (s peerStatusSet) withEmptyMembers(members []Member) peerStatusSet {
	s.descriptions, s.hasWaiver = maps.Clone(s.descriptions), true
	for _, member := range members {
		if _, hasResponded := s.descriptions[member.PeerAddress]; !hasResponded {
			s.descriptions[member.PeerAddress] = description{Role: RoleJoining}
		}
	}
	return s
}

// getWaiverDelay is positive while an earlier copy of this directory could form a quorum with the waived members, which
// have not learned this node's incarnation.
func (n *Node) getWaiverDelay() time.Duration {
	if !n.mayHaveRemotePeers() {
		return 0
	}
	return max(0, time.Until(n.earlierCopyExpiryTime))
}

// applyWaiver returns peers as changed by a waiver that is in effect. An empty member that responds has learned this node's
// incarnation, so only the waiver of a silent one is delayed.
func (n *Node) applyWaiver(peers peerStatusSet) peerStatusSet {
	switch current := n.waiver.Load(); {
	case current == nil || time.Now().After(current.expiryTime):
		return peers
	case n.getWaiverDelay() > 0:
		return peers.withEmptyMembers(nil)
	default:
		return peers.withEmptyMembers(current.members)
	}
}
