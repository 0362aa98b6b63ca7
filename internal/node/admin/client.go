package admin

import (
	"bytes"
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

const (
	statusTimeout = 2 * time.Second
	// leaderTimeout is how long a call waits for a cluster that has no leader.
	leaderTimeout       = 15 * time.Second
	leaderCheckInterval = 500 * time.Millisecond
	retryDelay          = 50 * time.Millisecond
)

var (
	// ErrNoLeader means that no reachable node is the leader.
	ErrNoLeader = errors.New("the cluster has no leader: a majority of its nodes must be running and connected; `transload status` says what they wait for")

	errLeaderChanged = errors.New("the leader changed during the call")
)

// RejectionError is a node's answer that it did not carry out a call.
type RejectionError struct {
	Message string
	retry   bool
}

func (e *RejectionError) Error() string { return e.Message }

// Client calls the nodes of one cluster. It is safe for concurrent use.
type Client struct {
	mutex sync.Mutex
	// endpoints grows with the members that nodes report, so that one live address is enough.
	endpoints []sqlclient.Endpoint
	// The first givenCount endpoints are the caller's. clusterID is that of the last status.
	givenCount int
	clusterID  string
}

// NewClient returns a client for the cluster that has at least one of endpoints.
func NewClient(endpoints []sqlclient.Endpoint) *Client {
	return &Client{endpoints: slices.Clone(endpoints), givenCount: len(endpoints)}
}

// CallNode makes one attempt at o on endpoint.
func (o Operation[Request, Response]) CallNode(ctx context.Context, endpoint sqlclient.Endpoint, request Request) (Response, error) {
	pool := endpoint.Open("")
	defer pool.Close()
	return o.callPool(ctx, pool, endpoint, request)
}

func (o Operation[Request, Response]) callPool(ctx context.Context, pool *sql.DB, endpoint sqlclient.Endpoint, request Request) (Response, error) {
	var result envelope[Response]
	encoded, err := json.Marshal(request)
	if err != nil {
		return result.Response, err
	}
	// A pool would repeat the statement after a lost connection.
	connection, err := pool.Conn(ctx)
	if err == nil {
		defer connection.Close()
		err = connection.QueryRowContext(ctx, fmt.Sprintf("TRANSLOAD ADMIN %s %x", o.Name, encoded)).Scan(&encoded)
	}
	if data, isBinary := any(&result.Response).(*Binary); isBinary && err == nil && bytes.HasSuffix(encoded, []byte(binarySuffix)) {
		*data = encoded[:len(encoded)-len(binarySuffix)]
	} else if err == nil {
		err = json.Unmarshal(encoded, &result)
	}
	if sqlclient.IsCertificateError(err) {
		err = fmt.Errorf("%w; pass the certificate of the nodes' CA with --tls-ca", err)
	}
	if err != nil {
		return result.Response, fmt.Errorf("%s: %w", endpoint.Address, err)
	}
	if result.Error != "" {
		return result.Response, &RejectionError{result.Error, result.Retry}
	}
	return result.Response, nil
}

// Call runs o on the leader, following changes of leadership.
func (o Operation[Request, Response]) Call(ctx context.Context, client *Client, request Request) (Response, error) {
	for startTime := time.Now(); ; {
		status, err := client.WaitForLeader(ctx)
		if err != nil {
			return *new(Response), err
		}
		callContext, cancel := context.WithCancelCause(ctx)
		go client.cancelOnNewLeader(callContext, cancel, status)
		response, err := o.CallNode(callContext, client.getEndpoint(status.Leader), request)
		cancel(nil)
		rejection, isRejection := errors.AsType[*RejectionError](err)
		switch {
		case sqlclient.GetErrorNumber(err) == sqlerror.OptionPrevents: // The node lost its quorum before the operation began.
		case err == nil, isRejection && !rejection.retry, sqlclient.GetErrorNumber(err) != 0, sqlclient.IsCertificateError(err):
			return response, err
		case !o.Idempotent && !sqlclient.IsDialError(err):
			return response, fmt.Errorf("the outcome is unknown, so check `transload status` before repeating the command: %w", err)
		}
		if err := poll.Sleep(ctx, retryDelay); err != nil {
			return response, err
		}
		if repeated, isTimed := any(&request).(interface{ SetElapsedTime(time.Duration) }); isTimed {
			repeated.SetElapsedTime(time.Since(startTime))
		}
	}
}

// cancelOnNewLeader keeps a paused or cut-off leader from blocking a call forever.
func (c *Client) cancelOnNewLeader(ctx context.Context, cancel context.CancelCauseFunc, previous Status) {
	for poll.Sleep(ctx, leaderCheckInterval) == nil {
		if status, err := c.WaitForLeader(ctx); err != nil || status.Reporter.Term > previous.Reporter.Term {
			cancel(errLeaderChanged)
		}
	}
}

// WaitForLeader returns the leader's status, allowing time for an election.
func (c *Client) WaitForLeader(ctx context.Context) (Status, error) {
	deadline := time.Now().Add(leaderTimeout)
	var previousError error
	for {
		status, err := c.GetStatus(ctx)
		if err == nil && status.IsFromLeader() {
			return status, nil
		}
		// A request that ctx has interrupted says nothing about the nodes.
		if contextError := getContextError(ctx); contextError != nil {
			return status, cmp.Or(previousError, fmt.Errorf("%w: %w", errStatusInterrupted, contextError))
		}
		err = cmp.Or(err, ErrNoLeader)
		previousError = err
		if sqlclient.GetErrorNumber(err) == sqlerror.AccessDenied || sqlclient.IsCertificateError(err) ||
			time.Now().After(deadline) || poll.Sleep(ctx, retryDelay) != nil {
			return status, err
		}
	}
}

var errStatusInterrupted = errors.New("the wait ended before the leader's status arrived")

// getContextError is ctx.Err, also in the moment in which a socket has reached the deadline before the timer of ctx.
func getContextError(ctx context.Context) error {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && !time.Now().Before(deadline) {
		return cmp.Or(ctx.Err(), context.DeadlineExceeded)
	}
	return ctx.Err()
}

// GetStatus returns the leader's status or, if no leader answers, that of the node with the newest membership, with Leader empty.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	type response struct {
		address string
		status  Status
		err     error
	}
	responses, returned := make(chan response), make(chan struct{})
	defer close(returned)
	var statuses []Status
	selector := c.newSelector()
	var failures []error
	// Answers may name further members, which are then asked too.
	for askedCount, responseCount := 0, 0; ; responseCount++ {
		for _, endpoint := range c.listEndpoints()[askedCount:] {
			askedCount++
			go func() {
				status, err := GetStatus.CallNode(ctx, endpoint, Empty{})
				select {
				case responses <- response{endpoint.Address, status, err}:
				case <-returned:
				}
			}()
		}
		if responseCount == askedCount {
			break
		}
		next := <-responses
		if selector.addResult(next.address, next.status.Reporter.ClusterID); next.err != nil {
			failures = append(failures, next.err)
		} else {
			c.addMembers(next.status)
			statuses = append(statuses, next.status)
		}
		if index := slices.IndexFunc(statuses, func(status Status) bool { return status.IsFromLeader() && selector.accepts(status) }); index >= 0 {
			return c.rememberCluster(statuses[index]), nil
		}
	}
	if statuses = slices.DeleteFunc(statuses, func(status Status) bool { return !selector.accepts(status) }); len(statuses) == 0 {
		return Status{}, cmp.Or(selector.describeConflict(), fmt.Errorf("no node answered: %w", errors.Join(failures...)))
	}
	fallback := slices.MaxFunc(statuses, func(a, b Status) int {
		return cmp.Or(cmp.Compare(a.Reporter.MembershipVersion, b.Reporter.MembershipVersion), cmp.Compare(len(a.Nodes), len(b.Nodes)))
	})
	fallback.Leader = ""
	return c.rememberCluster(fallback), nil
}

func (c *Client) newSelector() *clusterSelector {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	selector := &clusterSelector{previousID: c.clusterID, addressesByID: map[string][]string{}, pendingCount: c.givenCount}
	for _, endpoint := range c.endpoints[:c.givenCount] {
		selector.givenAddresses = append(selector.givenAddresses, endpoint.Address)
	}
	return selector
}

// rememberCluster returns status.
func (c *Client) rememberCluster(status Status) Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clusterID = cmp.Or(status.Reporter.ClusterID, c.clusterID)
	return status
}

func (c *Client) listEndpoints() []sqlclient.Endpoint {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.endpoints)
}

// getEndpoint returns the client's credentials with address.
func (c *Client) getEndpoint(address string) sqlclient.Endpoint {
	endpoint := c.listEndpoints()[0]
	endpoint.Address = address
	return endpoint
}

func (c *Client) addMembers(status Status) {
	for _, member := range status.Nodes {
		endpoint := c.getEndpoint(member.SQLAddress)
		c.mutex.Lock()
		if member.SQLAddress != "" && !slices.Contains(c.endpoints, endpoint) {
			c.endpoints = append(c.endpoints, endpoint)
		}
		c.mutex.Unlock()
	}
}
