package admin

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlclient"
)

const (
	// livenessTimeout is how long a node may answer no ping during a call of unbounded duration.
	livenessTimeout = 10 * time.Second
	pingInterval    = time.Second
	// maximumAttemptCount bounds the attempts of a call whose connections are lost although the node answers pings.
	maximumAttemptCount = 20
)

// CallLiveNode runs the idempotent o on endpoint, and repeats it after a lost connection. The call may take any time
// while the node answers pings.
func (o Operation[Request, Response]) CallLiveNode(ctx context.Context, endpoint sqlclient.Endpoint, request Request) (Response, error) {
	pool := endpoint.Open("")
	defer pool.Close()
	return o.CallLivePool(ctx, pool, endpoint, request)
}

// CallLivePool is CallLiveNode with a connection from pool, which belongs to endpoint.
func (o Operation[Request, Response]) CallLivePool(ctx context.Context, pool *sql.DB, endpoint sqlclient.Endpoint, request Request) (Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(waitUntilUnresponsive(ctx, endpoint)) }()
	backoff := poll.Backoff{Minimum: retryDelay, Maximum: pingInterval}
	for attemptCount := 1; ; attemptCount++ {
		response, err := o.callPool(ctx, pool, endpoint, request)
		if ctx.Err() == nil && (!isConnectionFailure(err) || attemptCount == maximumAttemptCount) {
			return response, err
		}
		if backoff.Wait(ctx) != nil {
			return response, context.Cause(ctx)
		}
	}
}

func isConnectionFailure(err error) bool {
	_, isNetworkError := errors.AsType[*net.OpError](err)
	// The driver does not export its error for a write that fails during the handshake.
	isFailedWrite := err != nil && strings.HasSuffix(err.Error(), ": bad connection")
	return isNetworkError || isFailedWrite || errors.Is(err, mysql.ErrInvalidConn) || errors.Is(err, driver.ErrBadConn) ||
		errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

func waitUntilUnresponsive(ctx context.Context, endpoint sqlclient.Endpoint) error {
	pool := endpoint.Open("")
	defer pool.Close()
	for deadline := time.Now().Add(livenessTimeout); poll.Sleep(ctx, pingInterval) == nil; {
		pingContext, cancel := context.WithDeadline(ctx, deadline)
		err := pool.PingContext(pingContext)
		if cancel(); err == nil || sqlclient.GetErrorNumber(err) != 0 {
			deadline = time.Now().Add(livenessTimeout)
		} else if time.Until(deadline) < pingInterval {
			return fmt.Errorf("%s has not answered for %s: %w", endpoint.Address, livenessTimeout, err)
		}
	}
	return nil
}
