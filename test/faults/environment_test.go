package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/proxy"
)

const nodeCount = 5

// environment is a cluster whose links all pass through proxies.
type environment struct {
	*clustertest.Cluster
	// links[from][to] carries the connections that node from dials to node to.
	links              [localcluster.MaximumNodeCount][localcluster.MaximumNodeCount]*proxy.Proxy
	failpointDirectory string
	// nonVoterAddress is the peer address of the node that the test has added as a non-voter, or empty.
	nonVoterAddress string
}

func startEnvironment(t *testing.T, nodeCount int, nodeArguments ...string) *environment {
	e := &environment{Cluster: clustertest.New(t, nodeCount, nodeArguments...), failpointDirectory: t.TempDir()}
	for from, node := range e.Nodes {
		node.Environment = append(node.Environment, failpoint.DirectoryVariable+"="+e.failpointDirectory)
		node.Arguments = append(node.Arguments, "--witness-dir", getWatermarkDirectory(node))
		for to := range e.Nodes {
			e.links[from][to] = startProxy(t, e.GetPeerAddress(to))
			node.Arguments = append(node.Arguments, "--peer-route", e.GetPeerAddress(to)+"="+e.links[from][to].Address())
		}
	}
	e.StartNodes()
	return e
}

func startProxy(t *testing.T, target string) *proxy.Proxy {
	link, err := proxy.Start(target)
	require.NoError(t, err)
	t.Cleanup(link.Close)
	return link
}

func getWatermarkDirectory(node *localcluster.Process) string { return node.DataDirectory + ".witness" }

// setCondition applies condition to the bytes that the nodes in senders send to those in receivers.
func (e *environment) setCondition(senders, receivers []int, condition proxy.Condition) {
	for _, from := range senders {
		for _, to := range receivers {
			e.links[from][to].SetCondition(proxy.ToTarget, condition)
			e.links[to][from].SetCondition(proxy.FromTarget, condition)
		}
	}
}

// setBoundaryCondition applies condition in both directions between nodes and all others.
func (e *environment) setBoundaryCondition(nodes []int, condition proxy.Condition) {
	e.setCondition(nodes, e.listOtherNodes(nodes), condition)
	e.setCondition(e.listOtherNodes(nodes), nodes, condition)
}

func (e *environment) dropConnections(nodes []int) {
	for _, inside := range nodes {
		for _, outside := range e.listOtherNodes(nodes) {
			e.links[inside][outside].DropConnections()
			e.links[outside][inside].DropConnections()
		}
	}
}

func (e *environment) listOtherNodes(nodes []int) (others []int) {
	for index := range e.Nodes {
		if !slices.Contains(nodes, index) {
			others = append(others, index)
		}
	}
	return others
}

func (e *environment) forEachNode(nodes []int, action func(*localcluster.Process) error) (err error) {
	for _, index := range nodes {
		err = errors.Join(err, action(e.Nodes[index]))
	}
	return err
}

func (e *environment) kill(ctx context.Context, nodes ...int) error {
	return e.forEachNode(nodes, func(node *localcluster.Process) error { return node.Kill(ctx) })
}

func (e *environment) start(ctx context.Context, nodes ...int) error {
	return e.forEachNode(nodes, func(node *localcluster.Process) error { return node.Start(ctx) })
}

// deleteWatermarks makes the next start look like one after a reboot.
func (e *environment) deleteWatermarks(nodes ...int) error {
	return e.forEachNode(nodes, func(node *localcluster.Process) error { return os.RemoveAll(getWatermarkDirectory(node)) })
}

// waitUntilWhole returns the leader's index once every node serves, and all but e.nonVoterAddress vote.
func (e *environment) waitUntilWhole(ctx context.Context) (leaderIndex int, err error) {
	for _, node := range e.Nodes {
		if err := node.WaitUntilServing(ctx); err != nil {
			return 0, err
		}
	}
	err = poll.WaitUntil(ctx, func() error {
		status, err := e.Admin().WaitForLeader(ctx)
		if err != nil {
			return err
		}
		hasUnexpectedRole := func(member consensus.MemberStatus) bool {
			if member.PeerAddress == e.nonVoterAddress {
				return !member.NeverVotes || member.Role != consensus.RoleLearner
			}
			return member.NeverVotes || member.Role != consensus.RoleLeader && member.Role != consensus.RoleFollower
		}
		if len(status.Nodes) != len(e.Nodes) || slices.ContainsFunc(status.Nodes, hasUnexpectedRole) {
			return fmt.Errorf("the cluster is not whole: %+v", status.Nodes)
		}
		leaderIndex = slices.IndexFunc(e.Nodes, func(node *localcluster.Process) bool { return node.Address == status.Leader })
		return nil
	})
	return leaderIndex, err
}
