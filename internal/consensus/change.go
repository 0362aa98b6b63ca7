package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/transport"
)

const (
	changeService = "change"
	// changeTimeout bounds a membership request.
	changeTimeout relativeDuration = 30
)

var errVotersBehind = errors.New("no quorum of the resulting voters has applied the log")

// operation is a kind of changeRequest. Each is idempotent.
type operation string

const (
	// operationAdd reserves an address, as a learner whose id no node has.
	operationAdd         operation = "add"
	operationAddNonVoter operation = "add non-voting"
	// operationJoin replaces the member at an address with a learner.
	operationJoin        operation = "join"
	operationPromote     operation = "promote"
	operationUpdate      operation = "update"
	operationRemove      operation = "remove"
	operationTransfer    operation = "transfer"
	operationPreferZones operation = "prefer zones"
)

// formatAction returns the prefix of the operation's errors.
func (o operation) formatAction() string {
	if o == operationPreferZones {
		return string(o)
	}
	return string(o) + " member"
}

type changeRequest struct {
	Operation operation `json:"operation"`
	Member    Member    `json:"member"`
	Zones     []string  `json:"zones,omitempty"`
}

// changeResponse has either the resulting configuration or a final refusal. A
// failure that a retry may overcome is returned as an error instead.
type changeResponse struct {
	Configuration *membership.Configuration `json:"configuration,omitempty"`
	Rejection     string                    `json:"refusal,omitempty"`
}

// AddMember admits an empty node at peerAddress as a learner, which is promoted
// when it has caught up. It works on any node.
func (n *Node) AddMember(ctx context.Context, peerAddress string) error {
	return n.requestAddition(ctx, operationAdd, peerAddress)
}

// AddNonVoter is AddMember for a learner that is never promoted.
func (n *Node) AddNonVoter(ctx context.Context, peerAddress string) error {
	return n.requestAddition(ctx, operationAddNonVoter, peerAddress)
}

func (n *Node) requestAddition(ctx context.Context, addition operation, peerAddress string) error {
	if n.config.PeerAddress == "" {
		return errors.New("this node has no peer address, so it cannot have other members")
	}
	if err := n.transport.CheckAddress(peerAddress); err != nil {
		return err
	}
	return n.requestChange(ctx, changeRequest{Operation: addition, Member: Member{ID: newMemberID(), PeerAddress: peerAddress}})
}

// RemoveMember removes the member with a peer or SQL address, on any node. It is
// refused if the remaining voters would have no reachable quorum with intact data.
func (n *Node) RemoveMember(ctx context.Context, address string) error {
	member, err := n.findMember(address)
	if err != nil {
		return err
	}
	err = n.requestChange(ctx, changeRequest{Operation: operationRemove, Member: member})
	if errors.Is(context.Cause(n.ctx), ErrRemoved) && member.ID == n.Self().ID {
		return nil
	}
	return err
}

// TransferLeadership moves leadership to the member with a peer or SQL address,
// or to the best voter if the address is empty. It works on any node.
func (n *Node) TransferLeadership(ctx context.Context, address string) (err error) {
	var member Member
	if address != "" {
		if member, err = n.findMember(address); err != nil {
			return err
		}
	}
	return n.requestChange(ctx, changeRequest{Operation: operationTransfer, Member: member})
}

// WasLeadershipTransferred reports whether the previous leader requested the election of the current term.
// A learner receives no message of an election, and assumes so.
func (n *Node) WasLeadershipTransferred() bool {
	return n.transferTerm.Load() == n.views.load().term || n.Self().Learner
}

func (n *Node) findMember(address string) (Member, error) {
	if configuration := n.views.load().configuration; configuration != nil {
		if member, found := configuration.FindByAddress(address); found {
			return member, nil
		}
	}
	return Member{}, fmt.Errorf("no member has the address %q", address)
}

// requestChange sends request to the leader until it is carried out or refused.
func (n *Node) requestChange(ctx context.Context, request changeRequest) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout.scale(n.config.ElectionTimeout))
	defer cancel()
	for lastErr := error(nil); ; {
		leader, _, err := n.WaitForLeader(ctx)
		switch {
		case errors.Is(err, ErrClosed):
			return err
		case err != nil && lastErr == nil:
			return fmt.Errorf("%s: %w", request.Operation.formatAction(), ErrNoQuorum)
		case ctx.Err() != nil:
			return fmt.Errorf("%s: %w; list the members to see the result: %w", request.Operation.formatAction(), ErrOutcomeUnknown, errors.Join(lastErr, ctx.Err()))
		}
		var response changeResponse
		if leader.ID == n.Self().ID {
			response, lastErr = n.serveChange(ctx, request)
		} else {
			response, lastErr = transport.Call[changeResponse](ctx, n.dialService, leader.PeerAddress, changeService, request)
		}
		if response.Rejection != "" {
			return fmt.Errorf("%s: %s", request.Operation.formatAction(), response.Rejection)
		}
		if lastErr == nil {
			// The change is done. Waiting only lets the caller see it on this node.
			_, _ = n.waitForView(ctx, func(current *view) bool {
				return !response.Configuration.Supersedes(current.configuration) && current.leaderID != 0 &&
					(request.Operation != operationTransfer || request.Member.ID == leader.ID || current.leaderID != leader.ID)
			})
			return nil
		}
		_ = poll.Sleep(ctx, n.config.ElectionTimeout/10) // The next iteration checks the context.
	}
}

// serveChange carries out one request on the leader. A change is planned on the
// committed configuration, and Raft refuses it while another is pending.
func (n *Node) serveChange(ctx context.Context, request changeRequest) (changeResponse, error) {
	select {
	case n.changeSlot <- struct{}{}:
		defer func() { <-n.changeSlot }()
	case <-ctx.Done():
		return changeResponse{}, ctx.Err()
	}
	current := n.views.load()
	if !current.isEstablishedLeader() {
		return changeResponse{}, ErrNotLeader
	}
	next, err := n.planChange(ctx, current, request)
	if err != nil {
		return changeResponse{Rejection: err.Error()}, nil
	}
	response := changeResponse{Configuration: next}
	switch {
	case request.Operation == operationTransfer && request.Member.ID != current.id:
		return response, n.transferLeadership(ctx, request.Member.ID)
	case request.Operation == operationRemove && request.Member.ID == current.id:
		// The successor removes this node, so the cluster is never without a leader.
		return response, errors.Join(n.transferLeadership(ctx, 0), ErrNotLeader)
	case next == current.configuration:
		return response, nil
	}
	// A join removes only a voter whose files are lost already.
	var semaphoreWeight int64
	if request.Operation != operationJoin && !next.HasSameVoters(current.configuration) {
		if err := n.excludeFileProposals(ctx, current.term, next); errors.Is(err, errVotersBehind) {
			return changeResponse{Rejection: err.Error()}, nil
		} else if err != nil {
			return response, err
		}
		semaphoreWeight = fileSemaphoreCapacity
	}
	return response, n.commitConfiguration(ctx, current.term, next, semaphoreWeight)
}

// commitConfiguration returns once this node has durably recorded that next is committed. It releases semaphoreWeight of
// n.fileSemaphore when the proposal has an outcome, which may be after ctx has ended.
func (n *Node) commitConfiguration(ctx context.Context, term uint64, next *membership.Configuration, semaphoreWeight int64) (err error) {
	proposal := newProposal(term, 0)
	proposal.configurationVersion = next.Version
	if proposal.entry, err = encodeConfigurationEntry(next.Encode()); err == nil {
		err = n.submitProposal(ctx, proposal, nil)
	}
	if err != nil {
		n.fileSemaphore.Release(semaphoreWeight)
		return err
	}
	go func() {
		<-proposal.Done()
		n.fileSemaphore.Release(semaphoreWeight)
	}()
	for err = proposal.Wait(ctx); err == nil && n.log.State().Commit < proposal.index; {
		err = poll.Sleep(ctx, time.Millisecond)
	}
	return err
}

// planChange returns the configuration that request leads to, which is the
// current one if there is nothing to change, or the reason to refuse it.
func (n *Node) planChange(ctx context.Context, current *view, request changeRequest) (*membership.Configuration, error) {
	configuration, member := current.configuration, request.Member
	existing, hasID := configuration.FindByID(member.ID)
	switch request.Operation {
	case operationAdd, operationAddNonVoter, operationJoin:
		if hasID {
			return configuration, nil
		}
		if request.Operation == operationJoin {
			return n.planJoin(ctx, current, member)
		}
		member.NeverVotes = request.Operation == operationAddNonVoter
		return n.planAddition(configuration, member)
	case operationPreferZones:
		return configuration.WithPreferredZones(request.Zones)
	case operationRemove:
		if !hasID && slices.Contains(configuration.RemovedIDs, member.ID) {
			return configuration, nil
		}
	case operationTransfer:
		if member.ID == 0 && configuration.VoterCount() == 1 {
			return nil, errors.New("there is no other voter")
		}
		if _, reachable := n.loadReport(member.ID); member.ID != 0 && member.ID != current.id && (!reachable || !configuration.IsVoter(member.ID)) {
			return nil, fmt.Errorf("%s is not a reachable voter", member.PeerAddress)
		}
		return configuration, nil
	}
	if !hasID {
		return nil, fmt.Errorf("%s is no longer the member %d", member.PeerAddress, member.ID)
	}
	switch request.Operation {
	case operationPromote:
		existing.Learner = false
		return configuration.WithMember(existing), nil
	case operationUpdate:
		member.Learner, member.NeverVotes, member.Incarnation = existing.Learner, existing.NeverVotes, max(member.Incarnation, existing.Incarnation)
		return configuration.WithMember(member), nil
	case operationRemove:
		next := configuration.WithoutMember(member.ID)
		if err := n.checkIntactQuorum(ctx, existing, next); err != nil {
			return nil, err
		}
		return next, n.checkReachableQuorum(ctx, next)
	}
	return nil, fmt.Errorf("unknown operation %q", request.Operation)
}

func (n *Node) planAddition(configuration *membership.Configuration, member Member) (*membership.Configuration, error) {
	switch existingMember, hasAddress := configuration.FindByAddress(member.PeerAddress); {
	case hasAddress && existingMember.NeverVotes != member.NeverVotes:
		return nil, fmt.Errorf("%s is already a member; to change whether it votes, remove it first", member.PeerAddress)
	case hasAddress && existingMember.Learner:
		return configuration, nil
	case hasAddress:
		return nil, fmt.Errorf("%s is already a member", member.PeerAddress)
	case len(configuration.Members) >= membership.MaximumMemberCount:
		return nil, fmt.Errorf("the cluster has the maximum of %d members", membership.MaximumMemberCount)
	}
	member.Learner = true
	return configuration.WithMember(member), nil
}

func (n *Node) planJoin(ctx context.Context, current *view, member Member) (*membership.Configuration, error) {
	existingMember, hasAddress := current.configuration.FindByAddress(member.PeerAddress)
	switch {
	case !hasAddress:
		return nil, fmt.Errorf("%s has not been added", member.PeerAddress)
	case existingMember.ID == current.id:
		return nil, fmt.Errorf("%s is already a member", member.PeerAddress)
	case n.isRunning(existingMember.ID):
		return nil, fmt.Errorf("another process is running as the member at %s", member.PeerAddress)
	}
	if err := n.checkAddressOwner(ctx, member); err != nil {
		return nil, err
	}
	member.Learner, member.NeverVotes = true, existingMember.NeverVotes
	return current.configuration.WithMember(member), nil
}

// checkAddressOwner returns nil if the process that answers at the peer address of joining is the one that asks to join.
func (n *Node) checkAddressOwner(ctx context.Context, joining Member) error {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout.scale(n.config.ElectionTimeout)/2)
	defer cancel()
	described, err := transport.Call[description](ctx, n.dialService, joining.PeerAddress, describeService, n.Self().ID)
	switch {
	case err != nil:
		return fmt.Errorf("the leader has no answer from %s", describeFailure(joining.PeerAddress, err))
	case described.Role != RoleJoining || described.Member.SQLAddress != joining.SQLAddress:
		return fmt.Errorf("another process is running at %s", joining.PeerAddress)
	}
	return nil
}

// isRunning is stricter than reachability. Until a lost disk is replaced the
// cluster tolerates fewer faults, so a restarted node must not have to wait.
func (n *Node) isRunning(id uint64) (isRunning bool) {
	if running := n.replica.Load(); running != nil {
		last, _ := n.loadReport(id)
		_ = running.runInLoop(n.ctx, func() { // Without a loop the proposal fails anyway.
			isRunning = running.incomingLinkCounts[id] > 0 && time.Since(last.receiveTime) < n.config.ElectionTimeout
		})
	}
	return isRunning
}

// checkReachableQuorum returns nil once a quorum of configuration's voters has answered a new request.
// Reports do not suffice: a member's last report stays recent for a while after its process has ended.
func (n *Node) checkReachableQuorum(ctx context.Context, configuration *membership.Configuration) error {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout.scale(n.config.ElectionTimeout))
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	selfID, responses := n.Self().ID, make(chan bool, len(configuration.Members))
	for _, member := range configuration.Members {
		switch {
		case member.Learner:
		case member.ID == selfID:
			responses <- true
		default:
			group.Go(func() {
				described, err := transport.Call[description](ctx, n.dialService, member.PeerAddress, describeService, selfID)
				responses <- err == nil && described.Member.ID == member.ID && described.Role != RoleJoining && described.Role != RoleRecovering && described.Role != RoleStopped
			})
		}
	}
	reachableCount := 0
	for pendingCount := configuration.VoterCount(); pendingCount > 0 && reachableCount < configuration.Quorum(); pendingCount-- {
		if <-responses {
			reachableCount++
		}
	}
	if reachableCount < configuration.Quorum() {
		return fmt.Errorf("only %d of the remaining %d voters are reachable, which is no quorum", reachableCount, configuration.VoterCount())
	}
	return nil
}

// transferLeadership makes one attempt to hand over to successor, or to the best
// voter if that is zero. Proposals wait meanwhile.
func (n *Node) transferLeadership(ctx context.Context, successor uint64) error {
	ctx, endAttempt := context.WithCancel(ctx)
	defer endAttempt()
	n.config.PrepareTransfer(ctx)
	return n.transferLeadershipNow(ctx, successor)
}

// transferLeadershipNow is transferLeadership without Config.PrepareTransfer.
func (n *Node) transferLeadershipNow(ctx context.Context, successor uint64) error {
	running := n.replica.Load()
	if running == nil {
		return ErrNotLeader
	}
	ctx, cancel := context.WithTimeout(ctx, 2*n.config.ElectionTimeout)
	defer cancel()
	err := running.runInLoop(ctx, func() {
		if successor == raft.None {
			successor = running.selectSuccessor(nil)
		}
		if successor != raft.None && running.status.RaftState == raft.StateLeader {
			running.rawNode.TransferLeader(successor)
		}
	})
	if err != nil {
		return err
	}
	if successor == raft.None {
		return errors.New("no other voter is up to date and reachable")
	}
	if _, err := n.waitForView(ctx, func(current *view) bool { return current.leaderID == successor }); err != nil {
		return fmt.Errorf("member %d did not become the leader: %w", successor, err)
	}
	return nil
}
