package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/poll"
)

// foundingRetryDelay separates the attempts of FoundCluster.
const foundingRetryDelay = 100 * time.Millisecond

// ErrClusterExists means that FoundCluster has changed nothing, because a node or one of its peers has a cluster.
var ErrClusterExists = errors.New("a cluster already exists")

// foundingDelayError is a condition for which FoundCluster waits.
type foundingDelayError string

func (e foundingDelayError) Error() string { return "waiting for " + string(e) }

// FoundCluster has the initial peers of the client's nodes found a cluster, and returns its id. Until ctx ends, it waits
// for nodes that are still starting, and passes the cause of each delay to reportDelay.
func (c *Client) FoundCluster(ctx context.Context, reportDelay func(error)) (clusterID string, err error) {
	for lastDelay := error(foundingDelayError("a response")); ; {
		clusterID, err = c.attemptFounding(ctx)
		_, isDelay := errors.AsType[foundingDelayError](err)
		if err == nil || !isDelay && ctx.Err() == nil {
			return clusterID, err
		}
		if ctx.Err() == nil {
			lastDelay = err
			reportDelay(err)
		}
		if poll.Sleep(ctx, foundingRetryDelay) != nil {
			return "", fmt.Errorf("%w while %w", context.Cause(ctx), lastDelay)
		}
	}
}

func (c *Client) attemptFounding(ctx context.Context) (clusterID string, err error) {
	address, err := c.selectEmptyNode(ctx)
	if err != nil {
		return "", err
	}
	result, err := FoundCluster.CallLiveNode(ctx, c.getEndpoint(address), Empty{})
	rejection, isRejection := errors.AsType[*RejectionError](err)
	switch {
	case isNodeUnavailable(err), isRejection && rejection.retry:
		return "", foundingDelayError("a response: " + err.Error())
	case result.WaitingFor != "":
		return "", foundingDelayError(result.WaitingFor)
	case result.ExistingClusterID != "":
		return "", fmt.Errorf("%w: %s or one of its peers belongs to cluster %s", ErrClusterExists, address, result.ExistingClusterID)
	}
	return result.FoundedClusterID, err
}

// selectEmptyNode returns the address of a running node, unless one has a cluster or two would found different clusters.
func (c *Client) selectEmptyNode(ctx context.Context) (address string, err error) {
	var founderAddress, memberAddress, clusterID string
	var connectionErrors []error
	for _, endpoint := range c.listEndpoints() {
		callContext, cancel := context.WithTimeout(ctx, statusTimeout)
		status, err := GetStatus.CallNode(callContext, endpoint, Empty{})
		cancel()
		switch reporter := status.Reporter; {
		case isNodeUnavailable(err):
			connectionErrors = append(connectionErrors, err)
		case err != nil:
			return "", err
		case reporter.ClusterID != "" && clusterID != "" && reporter.ClusterID != clusterID:
			return "", fmt.Errorf("%s and %s belong to different clusters, %s and %s", memberAddress, endpoint.Address, clusterID, reporter.ClusterID)
		case reporter.ClusterID != "":
			memberAddress, clusterID = endpoint.Address, reporter.ClusterID
		case address == "":
			address, founderAddress = endpoint.Address, reporter.FounderAddress
		case reporter.FounderAddress != founderAddress:
			return "", fmt.Errorf("%s and %s would found different clusters: start them with the same --peers", address, endpoint.Address)
		}
	}
	if clusterID != "" {
		return "", fmt.Errorf("%w: %s belongs to cluster %s", ErrClusterExists, memberAddress, clusterID)
	}
	if address == "" {
		return "", foundingDelayError("a node to start: " + connectionErrors[0].Error())
	}
	return address, nil
}

func isNodeUnavailable(err error) bool {
	return isConnectionFailure(err) || errors.Is(err, context.DeadlineExceeded)
}
