package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/consensus"
)

// waiverTimeout bounds one node's response, which includes its poll of the silent members.
const waiverTimeout = 30 * time.Second

// ProceedWithout checks request on every voter that it does not name. Only if all accept it, it sends them a confirmed request.
func (c *Client) ProceedWithout(ctx context.Context, request consensus.WaiverRequest) ([]consensus.WaiverResult, error) {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	if status.Leader != "" {
		return nil, errors.New("the cluster has a leader; remove a dead member with `transload member remove`")
	}
	remaining := status.Nodes
	for _, address := range request.Addresses {
		index := slices.IndexFunc(remaining, func(member consensus.MemberStatus) bool {
			return address == member.SQLAddress || address == member.PeerAddress
		})
		if index >= 0 {
			remaining = slices.Delete(remaining, index, index+1)
		} else if !slices.ContainsFunc(status.Reporter.AwaitedMembers, func(awaited consensus.AwaitedMember) bool { return address == awaited.PeerAddress }) {
			return nil, fmt.Errorf("no member has the address %q, or that member is listed twice", address)
		}
	}
	remaining = slices.DeleteFunc(remaining, func(member consensus.MemberStatus) bool { return member.Learner })
	results, remaining, err := c.checkWaiver(ctx, remaining, request.Addresses)
	switch {
	case err != nil:
		return nil, fmt.Errorf("nothing was changed: %w", err)
	case !slices.ContainsFunc(results, func(result consensus.WaiverResult) bool { return result.IsWaiting }):
		return nil, errors.New("no other voter is waiting to verify its data directory")
	case !request.IsConfirmed:
		return results, nil
	}
	if results, err = c.sendWaiver(ctx, remaining, request); err != nil {
		return nil, fmt.Errorf("some nodes may proceed, so check `transload status` before repeating the command: %w", err)
	}
	return results, nil
}

// checkWaiver returns the results of the voters that accept a waiver of addresses, and those voters. It ignores the failure of one that
// another reports as joining, since an empty disk has no accounts to log in with.
func (c *Client) checkWaiver(ctx context.Context, voters []consensus.MemberStatus, addresses []string) (
	results []consensus.WaiverResult, acceptingVoters []consensus.MemberStatus, err error,
) {
	failures := make([]error, len(voters))
	for index, voter := range voters {
		var accepted []consensus.WaiverResult
		if accepted, failures[index] = c.sendWaiver(ctx, voters[index:index+1], consensus.WaiverRequest{Addresses: addresses}); failures[index] == nil {
			results, acceptingVoters = append(results, accepted...), append(acceptingVoters, voter)
		}
	}
	for index, failure := range failures {
		isJoining := func(result consensus.WaiverResult) bool {
			return slices.Contains(result.JoiningAddresses, voters[index].PeerAddress)
		}
		if failure != nil && !slices.ContainsFunc(results, isJoining) {
			return nil, nil, failure
		}
	}
	return results, acceptingVoters, nil
}

func (c *Client) sendWaiver(ctx context.Context, members []consensus.MemberStatus, request consensus.WaiverRequest) (results []consensus.WaiverResult, err error) {
	for _, member := range members {
		callContext, cancel := context.WithTimeout(ctx, waiverTimeout)
		result, err := ProceedWithout.CallNode(callContext, c.getEndpoint(member.SQLAddress), request)
		if cancel(); err != nil {
			return nil, fmt.Errorf("voter %s: %w", member.SQLAddress, err)
		}
		results = append(results, result)
	}
	return results, nil
}
