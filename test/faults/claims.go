package faults

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/workload"
	"github.com/transload/transload/test/faults/history"
)

const (
	createClaimsTable = "CREATE TABLE IF NOT EXISTS checks.claims (id BIGINT AUTO_INCREMENT PRIMARY KEY, name INT NOT NULL, token BIGINT NOT NULL, UNIQUE KEY (name))"
	operationsPerName = 30
)

// claimRecorder runs clients that insert and delete rows with the same value of a unique key. Each name is a
// register that holds the token of its row, or 0 without one. The row with the largest id is often deleted,
// so a new leader cannot derive the AUTO_INCREMENT counter from the rows.
type claimRecorder struct {
	epoch     time.Time
	lastToken atomic.Int64

	mutex      sync.Mutex
	operations []history.RegisterOperation
	ids        []history.GeneratedID
	errors     []error
}

func (r *claimRecorder) runClient(ctx context.Context, endpoint sqlclient.Endpoint, random *rand.Rand) {
	pool := endpoint.Open(checksDatabase)
	defer pool.Close()
	lastTokens := map[int]int64{}
	for poll.Sleep(ctx, operationPause) == nil {
		token := r.lastToken.Add(1)
		operation := history.RegisterOperation{Key: int(token / operationsPerName), Action: history.CompareAndSwap, Address: endpoint.Address}
		switch lastToken := lastTokens[operation.Key]; {
		case random.IntN(3) == 0:
			operation.Action = history.Read
		case lastToken == 0:
			operation.Value = token
		default:
			operation.Expected = lastToken
		}
		lastTokens[operation.Key] = r.recordOperation(pool, operation)
	}
}

// recordOperation returns the token that the name probably has afterward.
func (r *claimRecorder) recordOperation(pool *sql.DB, operation history.RegisterOperation) int64 {
	ctx, cancel := context.WithTimeout(context.Background(), workload.TransactionTimeout)
	defer cancel()
	operation.Start, operation.Outcome = time.Since(r.epoch), workload.Rejected
	var id int64
	connection, err := pool.Conn(ctx)
	if err == nil {
		id, err = executeClaimOperation(ctx, connection, &operation)
		operation.Outcome = workload.ClassifyCommit(err)
		_ = connection.Close()
	}
	operation.End = time.Since(r.epoch)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, operation)
	r.errors = append(r.errors, checkErrorIsAllowed(operation.Address, err))
	if err == nil && operation.Swapped && operation.Value != 0 {
		r.ids = append(r.ids, history.GeneratedID{ID: id, Token: operation.Value})
	}
	if operation.Action == history.Read || operation.Swapped {
		return operation.Value
	}
	return 0
}

// executeClaimOperation returns the generated id of an inserted row. A duplicate key error is a failed swap.
func executeClaimOperation(ctx context.Context, connection *sql.Conn, operation *history.RegisterOperation) (int64, error) {
	if operation.Action == history.Read {
		const query = "SELECT IF(COUNT(*) > 1, -1, COALESCE(MAX(token), 0)) FROM claims WHERE name = ?"
		return 0, connection.QueryRowContext(ctx, query, operation.Key).Scan(&operation.Value)
	}
	statement := fmt.Sprintf("INSERT INTO claims (name, token) VALUES (%d, %d)", operation.Key, operation.Value)
	if operation.Value == 0 {
		statement = fmt.Sprintf("DELETE FROM claims WHERE name = %d AND token = %d", operation.Key, operation.Expected)
	}
	result, err := connection.ExecContext(ctx, statement)
	if sqlclient.GetErrorNumber(err) == errorDuplicateKey {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	rowCount, countError := result.RowsAffected()
	id, idError := result.LastInsertId()
	operation.Swapped = rowCount == 1
	return id, errors.Join(countError, idError)
}

// check reads the final rows from endpoint by a table scan and checks all records. No client may be running.
func (r *claimRecorder) check(ctx context.Context, endpoint sqlclient.Endpoint) error {
	pool := endpoint.Open(checksDatabase)
	defer pool.Close()
	finalTokens, ids := map[int]int64{}, r.ids
	err := sqlclient.VisitRows(ctx, pool, "SELECT id, name, token FROM claims", func(values []sql.RawBytes) error {
		id, idError := strconv.ParseInt(string(values[0]), 10, 64)
		name, nameError := strconv.Atoi(string(values[1]))
		token, tokenError := strconv.ParseInt(string(values[2]), 10, 64)
		if finalTokens[name] != 0 {
			return fmt.Errorf("the unique key of claims has name %d twice", name)
		}
		finalTokens[name], ids = token, append(ids, history.GeneratedID{ID: id, Token: token})
		return errors.Join(idError, nameError, tokenError)
	})
	if err != nil {
		return err
	}
	operations, now := r.operations, time.Since(r.epoch)
	for name := range int(r.lastToken.Load()/operationsPerName) + 1 {
		operations = append(operations, history.RegisterOperation{
			Key: name, Action: history.Read, Value: finalTokens[name], Address: endpoint.Address, Outcome: workload.Acknowledged, Start: now, End: now,
		})
	}
	if err := errors.Join(history.CheckGeneratedIDs(ids), history.CheckLinearizable(operations), findFirstError(r.errors)); err != nil {
		return fmt.Errorf("table claims: %w", err)
	}
	return nil
}
