package faults

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/workload"
)

const (
	createCountersTable = "CREATE TABLE IF NOT EXISTS checks.counters (id INT PRIMARY KEY, value BIGINT NOT NULL)"
	selectCounter       = "SELECT value FROM counters WHERE id = "
	counterReadPause    = time.Millisecond
)

// counter bounds the value of a row that only grows and has one writer.
type counter struct {
	// observed is the largest value that an acknowledged write stored or a completed read returned.
	observed atomic.Int64
	// attempted is the value of the latest write that was not refused.
	attempted atomic.Int64
}

func (c *counter) observe(value int64) {
	for previous := c.observed.Load(); value > previous && !c.observed.CompareAndSwap(previous, value); {
		previous = c.observed.Load()
	}
}

// counterChecker checks each read of a counter as it returns, so it can follow more reads than a history could hold.
// Its readers never write, which moves their connections to the nodes' event loops. Its writers read directly after an
// acknowledgement, which may precede the apply.
type counterChecker struct {
	// counters has one element for each node.
	counters              []counter
	readCount, writeCount atomic.Int64

	mutex     sync.Mutex
	violation error
}

func (c *counterChecker) recordViolation(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.violation == nil {
		c.violation = err
	}
}

// checkRead runs query, which must read the counter id from address, and returns its error.
func (c *counterChecker) checkRead(address string, id int, query func() *sql.Row) error {
	var value int64
	minimum := c.counters[id].observed.Load()
	if err := query().Scan(&value); err != nil {
		c.recordViolation(checkErrorIsAllowed(address, err))
		return err
	}
	if value < minimum {
		c.recordViolation(fmt.Errorf("stale read on %s: counter %d is %d after %d was observed", address, id, value, minimum))
	} else if maximum := c.counters[id].attempted.Load(); value > maximum {
		c.recordViolation(fmt.Errorf("%s returned %d for counter %d, but no write above %d can have committed", address, value, id, maximum))
	}
	c.counters[id].observe(value)
	c.readCount.Add(1)
	return nil
}

// runReader sends text and prepared point reads through one connection until ctx ends.
func (c *counterChecker) runReader(ctx context.Context, endpoint sqlclient.Endpoint, random *rand.Rand) {
	pool := endpoint.Open(checksDatabase)
	defer pool.Close()
	var statement *sql.Stmt
	for pause := counterReadPause; poll.Sleep(ctx, pause) == nil; {
		readContext, cancel := context.WithTimeout(context.Background(), workload.TransactionTimeout)
		var err error
		switch id := random.IntN(len(c.counters)); {
		case statement == nil:
			statement, err = pool.PrepareContext(readContext, selectCounter+"?") //nolint:sqlclosecheck // Closing pool closes it.
			c.recordViolation(checkErrorIsAllowed(endpoint.Address, err))
		case random.IntN(2) == 0:
			err = c.checkRead(endpoint.Address, id, func() *sql.Row { return statement.QueryRowContext(readContext, id) })
		default:
			err = c.checkRead(endpoint.Address, id, func() *sql.Row { return pool.QueryRowContext(readContext, fmt.Sprint(selectCounter, id)) })
		}
		cancel()
		if pause = counterReadPause; err != nil {
			pause = operationPause
		}
	}
}

// runWriter raises the counter id until ctx ends. It reads each acknowledged value at once, through the same connection
// or through a second one to the same node.
func (c *counterChecker) runWriter(ctx context.Context, endpoint sqlclient.Endpoint, id int, random *rand.Rand) {
	pools := []*sql.DB{endpoint.Open(checksDatabase), endpoint.Open(checksDatabase)}
	defer pools[0].Close()
	defer pools[1].Close()
	for value := int64(1); poll.Sleep(ctx, 4*operationPause) == nil; value++ {
		writeContext, cancel := context.WithTimeout(context.Background(), workload.TransactionTimeout)
		previous := c.counters[id].attempted.Swap(value)
		outcome, err := raiseCounter(writeContext, pools[0], id, value)
		c.recordViolation(checkErrorIsAllowed(endpoint.Address, err))
		switch pool := pools[random.IntN(2)]; outcome {
		case workload.Acknowledged:
			c.counters[id].observe(value)
			c.writeCount.Add(1)
			_ = c.checkRead(endpoint.Address, id, func() *sql.Row { return pool.QueryRowContext(writeContext, fmt.Sprint(selectCounter, id)) })
		case workload.Rejected:
			c.counters[id].attempted.Store(previous)
		}
		cancel()
	}
}

// raiseCounter uses autocommit for odd values. GREATEST keeps a late write with an unknown outcome from lowering the counter.
func raiseCounter(ctx context.Context, pool *sql.DB, id int, value int64) (workload.Outcome, error) {
	statement := fmt.Sprintf("UPDATE counters SET value = GREATEST(value, %d) WHERE id = %d", value, id)
	if value%2 == 1 {
		return executeAutocommit(ctx, pool, statement)
	}
	return workload.ExecuteTransaction(ctx, pool, "BEGIN", func(connection *sql.Conn) error {
		_, err := connection.ExecContext(ctx, statement)
		return err
	})
}

// check reads the final counters from endpoint. No client may be running.
func (c *counterChecker) check(ctx context.Context, endpoint sqlclient.Endpoint) error {
	pool := endpoint.Open(checksDatabase)
	defer pool.Close()
	for id := range c.counters {
		if err := c.checkRead(endpoint.Address, id, func() *sql.Row { return pool.QueryRowContext(ctx, fmt.Sprint(selectCounter, id)) }); err != nil {
			return err
		}
	}
	return c.violation
}
