package faults

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/workload"
)

const (
	schemaChangePause = 2 * time.Second

	// Every freight transaction inserts into this table, and some delete from it.
	createIndexStatement = "CREATE INDEX by_time ON tracking_events (occurred_at)"
	dropIndexStatement   = "DROP INDEX by_time ON tracking_events"

	errorDuplicateIndex = 1061
	errorUnknownIndex   = 1091
)

// schemaChanger creates and drops an index under traffic: on the source, and after the cutover on the cluster.
type schemaChanger struct {
	changeCount int
	violation   error
}

// run moves to the next endpoint after an error. Once an outcome is known, the next statement must agree with it.
func (c *schemaChanger) run(ctx context.Context, endpoints []sqlclient.Endpoint, isSourceFenceError func(error) bool) {
	hasIndex, isCertain, isOnCluster := false, true, false
	for endpointIndex := 0; c.violation == nil && poll.Sleep(ctx, schemaChangePause) == nil; {
		statement := createIndexStatement
		if hasIndex {
			statement = dropIndexStatement
		}
		endpoint := endpoints[endpointIndex]
		err := executeSchemaChange(endpoint, statement)
		switch number := sqlclient.GetErrorNumber(err); {
		case err == nil:
			c.changeCount++
			hasIndex, isOnCluster = !hasIndex, endpointIndex > 0
		case number == errorDuplicateIndex || number == errorUnknownIndex:
			if hasIndex = !hasIndex; isCertain {
				c.violation = fmt.Errorf("%s lost an acknowledged schema change or executed a refused one: %w", endpoint.Address, err)
			}
		case endpointIndex == 0 && !isSourceFenceError(err):
			// The source is down. The cluster lags behind it, so its answers would say nothing about the index.
			isCertain = isCertain && sqlclient.IsDialError(err)
		default:
			if endpointIndex > 0 {
				c.violation = checkErrorIsAllowed(endpoint.Address, err)
			}
			isCertain = isCertain && (sqlclient.IsDialError(err) || workload.ClassifyCommit(err) == workload.Rejected)
			endpointIndex = endpointIndex%(len(endpoints)-1) + 1
			if !isOnCluster && number == errorNotWritable && endpoint.Address != endpoints[0].Address {
				endpointIndex = 0 // The cutover may have been aborted.
			}
		}
		isCertain = isCertain || err == nil
	}
}

func executeSchemaChange(endpoint sqlclient.Endpoint, statement string) error {
	ctx, cancel := context.WithTimeout(context.Background(), workload.TransactionTimeout)
	defer cancel()
	pool := endpoint.Open(workload.Database)
	defer pool.Close()
	_, err := pool.ExecContext(ctx, statement)
	return err
}

// checkIndex compares the index, if it exists, with the rows on node. No client may be running.
func checkIndex(ctx context.Context, pool *sql.DB) error {
	const query = "SELECT CONCAT(COUNT(*), ' rows, sum ', SUM(id)) FROM tracking_events %s WHERE occurred_at > '1000-01-01'"
	var expected, actual string
	err := pool.QueryRowContext(ctx, fmt.Sprintf(query, "FORCE INDEX (by_time)")).Scan(&actual)
	if sqlclient.GetErrorNumber(err) == errorUnknownKey {
		return nil
	}
	if err = errors.Join(err, pool.QueryRowContext(ctx, fmt.Sprintf(query, "IGNORE INDEX (by_time)")).Scan(&expected)); err == nil && expected != actual {
		return fmt.Errorf("index by_time: expected %s, actual %s", expected, actual)
	}
	return err
}
