package workload

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

const (
	// TransactionTimeout is how long a client waits before it gives up on a server.
	TransactionTimeout = 20 * time.Second

	retryDelay = 2 * time.Millisecond
	// maximumBacklog bounds the burst with which clients make up for an outage.
	maximumBacklog = time.Second
)

// Options configures Start.
type Options struct {
	// Endpoints are the servers. A client moves to the next one when a transaction fails, so a list of
	// the source followed by the nodes makes clients follow a cutover.
	Endpoints   []sqlclient.Endpoint
	ClientCount int
	// Database replaces the freight database as the default database of the connections.
	Database string
	// Rate is the number of transactions per second of all clients together; 0 is unlimited.
	Rate int
	// TransactionCount ends the run after that many attempts; 0 is unlimited.
	TransactionCount int64
	// SpreadClients starts client i on endpoint i modulo their number instead of on the first.
	SpreadClients bool
	// FailbackDelay is the time after which a client that has moved returns to its first endpoint; 0 is never.
	FailbackDelay time.Duration
	// Prepare, unless nil, precedes the first operation of each client. The schedule of Rate starts when the first call has returned.
	Prepare func(pool *sql.DB)
}

// Generator produces the transactions of an application on Database.
type Generator interface {
	// FirstTransactionID returns the lowest id that no initial row uses.
	FirstTransactionID() int64
	// FormatStatements returns the statements of the transaction with the given id, without BEGIN and COMMIT.
	FormatStatements(id int64) []string
}

// Run is a set of running clients.
type Run struct {
	operation Operation
	options   Options

	stop         context.CancelFunc
	clients      sync.WaitGroup
	attemptCount atomic.Int64

	scheduleMutex sync.Mutex
	nextDueTime   time.Time
}

// Start starts clients that run the freight transactions.
func (d *Dataset) Start(ctx context.Context, ledger *Ledger, options Options) *Run {
	return Start(ctx, d, ledger, options)
}

// Start starts clients that write until Stop is called or ctx ends, and record outcomes in ledger.
func Start(ctx context.Context, generator Generator, ledger *Ledger, options Options) *Run {
	return StartClients(ctx, options, func(pool *sql.DB, address string, dueTime time.Time) error {
		return ledger.Execute(generator, pool, address, dueTime).Err
	})
}

// Operation is one request of a client, through a pool of one connection to address.
type Operation func(pool *sql.DB, address string, dueTime time.Time) error

// StartClients starts clients that repeat operation until Stop is called or ctx ends.
func StartClients(ctx context.Context, options Options, operation Operation) *Run {
	ctx, stop := context.WithCancel(ctx)
	run := &Run{operation: operation, options: options, stop: stop}
	for clientIndex := range options.ClientCount {
		endpointIndex := 0
		if options.SpreadClients {
			endpointIndex = clientIndex % len(options.Endpoints)
		}
		run.clients.Go(func() { run.runClient(ctx, endpointIndex) })
	}
	return run
}

// Stop ends the run after the transactions in progress have finished.
func (r *Run) Stop() {
	r.stop()
	r.Wait()
}

// Wait returns when all clients have ended.
func (r *Run) Wait() { r.clients.Wait() }

func (r *Run) runClient(ctx context.Context, endpointIndex int) {
	pools := make([]*sql.DB, len(r.options.Endpoints))
	for index, endpoint := range r.options.Endpoints {
		pools[index] = endpoint.Open(cmp.Or(r.options.Database, Database))
		defer pools[index].Close()
	}
	if r.options.Prepare != nil {
		r.options.Prepare(pools[endpointIndex])
	}
	firstIndex, failureTime := endpointIndex, time.Time{}
	for r.options.TransactionCount == 0 || r.attemptCount.Add(1) <= r.options.TransactionCount {
		dueTime := r.takeDueTime()
		if poll.Sleep(ctx, time.Until(dueTime)) != nil {
			return
		}
		if r.options.FailbackDelay > 0 && time.Since(failureTime) > r.options.FailbackDelay {
			endpointIndex = firstIndex
		}
		if r.operation(pools[endpointIndex], r.options.Endpoints[endpointIndex].Address, dueTime) != nil {
			endpointIndex, failureTime = (endpointIndex+1)%len(pools), time.Now()
			_ = poll.Sleep(ctx, retryDelay)
		}
	}
}

func (r *Run) takeDueTime() time.Time {
	if r.options.Rate == 0 {
		return time.Now()
	}
	r.scheduleMutex.Lock()
	defer r.scheduleMutex.Unlock()
	dueTime := cmp.Or(r.nextDueTime, time.Now())
	if earliest := time.Now().Add(-maximumBacklog); dueTime.Before(earliest) {
		dueTime = earliest
	}
	r.nextDueTime = dueTime.Add(time.Second / time.Duration(r.options.Rate))
	return dueTime
}

// Execute runs and records the next transaction of generator. It takes no context, so that the end of a run adds no
// unknown outcomes.
func (l *Ledger) Execute(generator Generator, pool *sql.DB, address string, dueTime time.Time) Record {
	ctx, cancel := context.WithTimeout(context.Background(), l.Timeout)
	defer cancel()
	id, commitStart := l.begin(address, dueTime), time.Time{}
	outcome, err := ExecuteTransaction(ctx, pool, "BEGIN", func(connection *sql.Conn) error {
		for _, statement := range generator.FormatStatements(id) {
			if _, err := connection.ExecContext(ctx, statement); err != nil {
				return err
			}
		}
		commitStart = time.Now()
		return nil
	})
	return l.finish(id, commitStart, outcome, err)
}

// ErrNotStarted marks an error of the connection attempt or of the statement that begins a transaction.
var ErrNotStarted = errors.New("the transaction did not start")

// ExecuteTransaction runs beginStatement, body and COMMIT, and returns what the client knows of the outcome.
// It avoids sql.Tx, whose Commit takes no context and would wait forever on a paused server.
func ExecuteTransaction(ctx context.Context, pool *sql.DB, beginStatement string, body func(*sql.Conn) error) (Outcome, error) {
	connection, err := pool.Conn(ctx)
	if err != nil {
		return Rejected, fmt.Errorf("%w: %w", ErrNotStarted, err)
	}
	defer connection.Close()
	if _, err = connection.ExecContext(ctx, beginStatement); err == nil {
		err = body(connection)
	} else {
		err = fmt.Errorf("%w: %w", ErrNotStarted, err)
	}
	if err != nil {
		if _, rollbackError := connection.ExecContext(ctx, "ROLLBACK"); rollbackError != nil {
			// The next BEGIN on this connection would commit the partial transaction.
			_ = connection.Raw(func(any) error { return driver.ErrBadConn })
		}
		return Rejected, err
	}
	_, err = connection.ExecContext(ctx, "COMMIT")
	return ClassifyCommit(err), err
}

// ClassifyCommit returns the outcome that the result of a commit, or of an autocommit write, implies.
func ClassifyCommit(err error) Outcome {
	if err == nil {
		return Acknowledged
	}
	switch sqlclient.GetErrorNumber(err) {
	case sqlerror.LockWaitTimeout, sqlerror.Deadlock, sqlerror.OptionPrevents, sqlerror.SchemaReadOnly:
		return Rejected
	}
	return Unknown
}
