package faults

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/workload"
	"github.com/transload/transload/test/faults/history"
)

const (
	createCellsTable = "CREATE TABLE IF NOT EXISTS checks.cells (id INT PRIMARY KEY, register BIGINT NOT NULL, list MEDIUMTEXT NOT NULL)"

	// The keyCount rows that follow these keys belong to runMutexClient.
	keyCount = 3000
	// Clients contend on activeKeyCount keys, which move on as operations are made, so that each history stays short.
	activeKeyCount   = 3
	operationsPerKey = 100
	operationPause   = 5 * time.Millisecond
)

// recorder runs register and list clients and keeps what they sent and received.
type recorder struct {
	epoch  time.Time
	lastID atomic.Int64

	mutex        sync.Mutex
	operations   []history.RegisterOperation
	transactions []history.ListTransaction
	// errors are failures that the documentation does not allow.
	errors []error
	// isErrorExpected, if not nil, allows further errors for a request that began at start.
	isErrorExpected func(err error, start time.Duration) bool
}

// runClient alternates register operations and list transactions on one node until ctx ends.
func (r *recorder) runClient(ctx context.Context, endpoint sqlclient.Endpoint, random *rand.Rand) {
	pool := endpoint.Open(checksDatabase)
	defer pool.Close()
	lastValues := map[int]int64{}
	for poll.Sleep(ctx, operationPause) == nil {
		id := r.lastID.Add(1)
		firstKey := int(id/operationsPerKey) % (keyCount - activeKeyCount)
		operationContext, cancel := context.WithTimeout(context.Background(), workload.TransactionTimeout)
		if random.IntN(2) == 0 {
			key := firstKey + random.IntN(activeKeyCount)
			operation := history.RegisterOperation{
				Key: key, Action: history.RegisterAction(random.IntN(3)), Value: id, Expected: lastValues[key], Address: endpoint.Address,
			}
			lastValues[key] = r.recordRegisterOperation(operationContext, pool, operation)
		} else {
			keys := random.Perm(activeKeyCount)[:2]
			transaction := history.ListTransaction{ID: id, ReadOnly: random.IntN(2) == 0, Reads: map[int][]int64{}, Address: endpoint.Address}
			r.recordListTransaction(operationContext, pool, transaction, []int{firstKey + keys[0], firstKey + keys[1]}, "")
		}
		cancel()
	}
}

// runMutexClient appends to lists that it reads without a lock, after it has locked another row as a mutex.
func (r *recorder) runMutexClient(ctx context.Context, endpoint sqlclient.Endpoint) {
	pool := endpoint.Open(checksDatabase)
	defer pool.Close()
	for poll.Sleep(ctx, 4*operationPause) == nil {
		id := r.lastID.Add(1)
		mutexKey := keyCount + int(id/operationsPerKey)%(keyCount/2)*2
		operationContext, cancel := context.WithTimeout(context.Background(), workload.TransactionTimeout)
		transaction := history.ListTransaction{ID: id, Reads: map[int][]int64{}, Address: endpoint.Address}
		r.recordListTransaction(operationContext, pool, transaction, []int{mutexKey + 1}, fmt.Sprintf("SELECT id FROM cells WHERE id = %d FOR UPDATE", mutexKey))
		cancel()
	}
}

// recordRegisterOperation returns the value that it read or tried to write.
func (r *recorder) recordRegisterOperation(ctx context.Context, pool *sql.DB, operation history.RegisterOperation) int64 {
	operation.Start, operation.Outcome = time.Since(r.epoch), workload.Rejected
	connection, err := pool.Conn(ctx)
	if err == nil {
		err = executeRegisterOperation(ctx, connection, &operation)
		operation.Outcome = workload.ClassifyCommit(err)
		_ = connection.Close()
	}
	operation.End = time.Since(r.epoch)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, operation)
	r.recordError(operation.Address, err, operation.Start)
	return operation.Value
}

func executeRegisterOperation(ctx context.Context, connection *sql.Conn, operation *history.RegisterOperation) error {
	if operation.Action == history.Read {
		return connection.QueryRowContext(ctx, "SELECT register FROM cells WHERE id = ?", operation.Key).Scan(&operation.Value)
	}
	statement := fmt.Sprintf("UPDATE cells SET register = %d WHERE id = %d", operation.Value, operation.Key)
	if operation.Action == history.CompareAndSwap {
		statement += fmt.Sprintf(" AND register = %d", operation.Expected)
	}
	result, err := connection.ExecContext(ctx, statement)
	if err != nil {
		return err
	}
	rowCount, err := result.RowsAffected()
	operation.Swapped = rowCount == 1
	return err
}

// recordListTransaction takes its locks with mutexStatement, or else by its reads.
func (r *recorder) recordListTransaction(ctx context.Context, pool *sql.DB, transaction history.ListTransaction, keys []int, mutexStatement string) {
	begin, lockClause := "BEGIN", " FOR UPDATE"
	if transaction.ReadOnly {
		begin, lockClause = "START TRANSACTION READ ONLY", ""
	}
	transaction.Start = time.Since(r.epoch)
	outcome, err := workload.ExecuteTransaction(ctx, pool, begin, func(connection *sql.Conn) error {
		if mutexStatement != "" {
			if _, err := connection.ExecContext(ctx, mutexStatement); err != nil {
				return err
			}
			lockClause = ""
		}
		for _, key := range keys {
			var text string
			if err := connection.QueryRowContext(ctx, fmt.Sprintf("SELECT list FROM cells WHERE id = %d%s", key, lockClause)).Scan(&text); err != nil {
				return err
			}
			if transaction.Reads[key] = parseList(text); transaction.ReadOnly {
				continue
			}
			// The client computes the new value, so a lock that does not hold loses an append.
			if _, err := connection.ExecContext(ctx, fmt.Sprintf("UPDATE cells SET list = '%s %d' WHERE id = %d", text, transaction.ID, key)); err != nil {
				return err
			}
		}
		return nil
	})
	transaction.Outcome, transaction.End = outcome, time.Since(r.epoch)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.transactions = append(r.transactions, transaction)
	r.recordError(transaction.Address, err, transaction.Start)
}

// recordError requires r.mutex.
func (r *recorder) recordError(address string, err error, start time.Duration) {
	if r.isErrorExpected == nil || !r.isErrorExpected(err, start) {
		r.errors = append(r.errors, checkErrorIsAllowed(address, err))
	}
}

// parseList turns a damaged element into 0, which no client appends.
func parseList(text string) []int64 {
	var list []int64
	for field := range strings.FieldsSeq(text) {
		id, _ := strconv.ParseInt(field, 10, 64)
		list = append(list, id)
	}
	return list
}

// check reads the final lists from endpoint and checks all records. No client may be running.
func (r *recorder) check(ctx context.Context, endpoint sqlclient.Endpoint) error {
	pool := endpoint.Open(checksDatabase)
	defer pool.Close()
	finalLists := map[int][]int64{}
	var finalReads []history.RegisterOperation
	start := time.Since(r.epoch)
	err := sqlclient.VisitRows(ctx, pool, "SELECT id, register, list FROM cells", func(values []sql.RawBytes) error {
		key, keyError := strconv.Atoi(string(values[0]))
		value, valueError := strconv.ParseInt(string(values[1]), 10, 64)
		finalLists[key] = parseList(string(values[2]))
		finalReads = append(finalReads, history.RegisterOperation{
			Key: key, Action: history.Read, Value: value, Address: endpoint.Address, Outcome: workload.Acknowledged, Start: start, End: time.Since(r.epoch),
		})
		return errors.Join(keyError, valueError)
	})
	if err != nil {
		return err
	}
	return errors.Join(
		history.CheckLinearizable(append(finalReads, r.operations...)),
		history.CheckStrictSerializable(r.transactions, finalLists),
		findFirstError(r.errors),
	)
}

// checkErrorIsAllowed accepts a lost connection and the three errors that state an outcome.
// Faults are much shorter than the client's timeout, so a timeout means that a request hung.
func checkErrorIsAllowed(address string, err error) error {
	const errorOutcomeUnknown = 1180
	if errors.Is(err, context.DeadlineExceeded) && !sqlclient.IsDialError(err) {
		return fmt.Errorf("a request to %s got no response in the %s before %s", address, workload.TransactionTimeout, time.Now().Format(time.TimeOnly))
	}
	number := sqlclient.GetErrorNumber(err)
	if errors.Is(err, sql.ErrNoRows) || number == errorSchemaReadOnly || number != 0 && number != errorOutcomeUnknown && workload.ClassifyCommit(err) != workload.Rejected {
		return fmt.Errorf("unexpected error from %s: %w", address, err)
	}
	return nil
}

func findFirstError(results []error) error {
	for _, err := range results {
		if err != nil {
			return err
		}
	}
	return nil
}
