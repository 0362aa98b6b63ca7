package faults

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/workload"
)

const (
	tokenPause = 50 * time.Millisecond
	// totalCount is the number of rows of totals. It exceeds the number of servers.
	totalCount = 10
	// allParts is what selectTokenParts returns for a request that has had its whole effect.
	allParts         = "1,2"
	selectTokenParts = `SELECT token, GROUP_CONCAT(part ORDER BY part)
		FROM (SELECT token, part FROM keyless UNION ALL SELECT token, part FROM myisam) parts GROUP BY token`
)

// createTokenObjects follows the creation of eventsDatabase.
var createTokenObjects = []string{
	"CREATE TABLE jobs.keyless (token BIGINT NOT NULL, part INT NOT NULL, total_id INT, KEY (token))",
	"CREATE TABLE jobs.myisam (token BIGINT, part INT, PRIMARY KEY (token, part)) ENGINE = MyISAM",
	"CREATE TABLE jobs.totals (id INT PRIMARY KEY, token_count BIGINT NOT NULL)",
	"INSERT INTO jobs.totals VALUES " + formatRows("(%d, 0)", totalCount),
	`CREATE FUNCTION jobs.insert_parts(t BIGINT) RETURNS INT DETERMINISTIC MODIFIES SQL DATA
		BEGIN INSERT INTO keyless VALUES (t, 1, NULL); INSERT INTO keyless VALUES (t, 2, NULL); RETURN 2; END`,
	"CREATE PROCEDURE jobs.commit_each_part(t BIGINT) BEGIN INSERT INTO keyless VALUES (t, 1, NULL); DO SLEEP(0.01); INSERT INTO keyless VALUES (t, 2, NULL); END",
	`CREATE PROCEDURE jobs.change_equal_rows(t BIGINT) BEGIN
		DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END;
		START TRANSACTION;
		INSERT INTO keyless VALUES (t, 1, NULL), (t, 1, NULL), (t, 1, NULL);
		UPDATE keyless SET part = 2 WHERE token = t LIMIT 1;
		DELETE FROM keyless WHERE token = t AND part = 1 LIMIT 1;
		COMMIT;
	END`,
}

// tokenStatement writes both parts of the token that it is formatted with.
type tokenStatement struct {
	format   string
	isAtomic bool
}

var tokenStatements = []tokenStatement{
	{"SELECT insert_parts(%d)", true},
	{"CALL commit_each_part(%d)", false},
	{"CALL change_equal_rows(%d)", true},
	{"INSERT INTO myisam VALUES (%[1]d, 1), (%[1]d, 2)", false},
}

type tokenRequest struct {
	token              int64
	address, statement string
	isAtomic           bool
	outcome            workload.Outcome
	start, end         time.Time
	err                error
}

// tokenRecorder runs requests that each write the two parts of a new token: through stored programs, to tables without a key
// or transactions, and in transactions that stay open during a cutover or rollback.
type tokenRecorder struct {
	// sourceAddress may be MySQL's, whose errors say nothing about the earlier commits of a statement.
	sourceAddress string
	lastToken     atomic.Int64

	mutex    sync.Mutex
	requests []tokenRequest
	errors   []error
}

// recordRequest uses a new connection, so that an error leaves no state for the next request.
func (r *tokenRecorder) recordRequest(endpoint sqlclient.Endpoint, statement tokenStatement, send func(*sql.DB, int64) (workload.Outcome, error)) error {
	pool := endpoint.Open(eventsDatabase)
	defer pool.Close()
	request := tokenRequest{token: r.lastToken.Add(1), address: endpoint.Address, statement: statement.format, isAtomic: statement.isAtomic, start: time.Now()}
	request.outcome, request.err = send(pool, request.token)
	if request.end = time.Now(); request.err != nil && !statement.isAtomic && endpoint.Address == r.sourceAddress {
		request.outcome = workload.Unknown
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requests = append(r.requests, request)
	return request.err
}

// recordIncrement counts a token in row totalID of totals. It calls pause between its locking read and its write, or after an earlier error.
func (r *tokenRecorder) recordIncrement(ctx context.Context, endpoint sqlclient.Endpoint, totalID int, pause func()) error {
	pause = sync.OnceFunc(pause)
	defer pause()
	return r.recordRequest(endpoint, tokenStatement{"an increment", true}, func(pool *sql.DB, token int64) (workload.Outcome, error) {
		return workload.ExecuteTransaction(ctx, pool, "BEGIN", func(connection *sql.Conn) error {
			if err := sqlclient.Execute(ctx, connection, "SET innodb_lock_wait_timeout = 1"); err != nil {
				return err
			}
			var count int64
			if err := connection.QueryRowContext(ctx, "SELECT token_count FROM totals WHERE id = ? FOR UPDATE", totalID).Scan(&count); err != nil {
				return err
			}
			pause()
			return sqlclient.Execute(ctx, connection, fmt.Sprintf("UPDATE totals SET token_count = %d WHERE id = %d", count+1, totalID),
				fmt.Sprintf("INSERT INTO keyless VALUES (%[1]d, 1, %[2]d), (%[1]d, 2, NULL)", token, totalID))
		})
	})
}

func (r *tokenRecorder) runClient(ctx context.Context, endpoint sqlclient.Endpoint, random *rand.Rand, statements []tokenStatement) {
	for poll.Sleep(ctx, tokenPause) == nil {
		requestContext, cancel := context.WithTimeout(context.Background(), workload.TransactionTimeout)
		var err error
		if index := random.IntN(len(statements) + 2); index >= len(statements) {
			err = r.recordIncrement(requestContext, endpoint, random.IntN(totalCount), func() {})
		} else {
			err = r.recordRequest(endpoint, statements[index], func(pool *sql.DB, token int64) (workload.Outcome, error) {
				return executeAutocommit(requestContext, pool, fmt.Sprintf(statements[index].format, token))
			})
		}
		if cancel(); endpoint.Address != r.sourceAddress {
			r.mutex.Lock()
			r.errors = append(r.errors, checkErrorIsAllowed(endpoint.Address, err))
			r.mutex.Unlock()
		}
	}
}

// startClients runs one client for each of endpoints until stop is called.
func (r *tokenRecorder) startClients(ctx context.Context, endpoints []sqlclient.Endpoint, seed uint64, statements []tokenStatement) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var clients sync.WaitGroup
	for index, endpoint := range endpoints {
		clients.Go(func() { r.runClient(ctx, endpoint, rand.New(rand.NewPCG(seed, ^uint64(index))), statements) })
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

// spanSwitch keeps a transaction open on each of endpoints while switchWrites runs. Any error may end it.
func (r *tokenRecorder) spanSwitch(ctx context.Context, endpoints []sqlclient.Endpoint, switchWrites func() error) error {
	// Meanwhile the clients on the other side change the rows that were read.
	const conflictDelay = 2 * time.Second
	var reads, transactions sync.WaitGroup
	switched := make(chan struct{})
	defer transactions.Wait()
	defer close(switched)
	for totalID, endpoint := range endpoints {
		reads.Add(1)
		transactions.Go(func() {
			_ = r.recordIncrement(ctx, endpoint, totalID, func() {
				reads.Done()
				<-switched
			})
		})
	}
	reads.Wait()
	return errors.Join(poll.Sleep(ctx, conflictDelay), switchWrites())
}

func (r *tokenRecorder) listRequests() []tokenRequest {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.requests)
}

// checkParts returns an error unless a state from between start and end may have parts of request.
func (request tokenRequest) checkParts(parts string, start, end time.Time) error {
	isAllowed := parts == "" || parts == allParts || parts == "1" && !request.isAtomic
	switch {
	case request.outcome == workload.Rejected || request.start.After(end):
		isAllowed = parts == ""
	case request.outcome == workload.Acknowledged && request.end.Before(start):
		isAllowed = parts == allParts
	}
	if !isAllowed {
		return errors.Join(fmt.Errorf("token %d has the parts %q, but %q on %s had the outcome %v at %s",
			request.token, parts, request.statement, request.address, request.outcome, request.end.Format(time.StampMilli)), request.err)
	}
	return nil
}

// checkState requires that endpoint has a state from between start and end. No client may be running.
func (r *tokenRecorder) checkState(ctx context.Context, endpoint sqlclient.Endpoint, start, end time.Time) error {
	pool := endpoint.Open(eventsDatabase)
	defer pool.Close()
	parts := map[int64]string{}
	err := sqlclient.VisitRows(ctx, pool, selectTokenParts, func(values []sql.RawBytes) error {
		token, err := strconv.ParseInt(string(values[0]), 10, 64)
		parts[token] = string(values[1])
		return err
	})
	if err != nil {
		return err
	}
	for _, request := range r.listRequests() {
		if err := request.checkParts(parts[request.token], start, end); err != nil {
			return fmt.Errorf("%s: %w", endpoint.Address, err)
		}
	}
	ids, err := sqlclient.QueryColumn(ctx, pool, "SELECT id FROM totals WHERE token_count <> (SELECT COUNT(*) FROM keyless WHERE total_id = totals.id)")
	if len(ids) > 0 {
		return fmt.Errorf("%s: rows %s of totals have lost an update", endpoint.Address, strings.Join(ids, ", "))
	}
	return err
}

// checkFinalState also requires that each statement has succeeded, and that the nodes returned only documented errors.
func (r *tokenRecorder) checkFinalState(ctx context.Context, endpoint sqlclient.Endpoint) error {
	requests, now := r.listRequests(), time.Now()
	for _, statement := range tokenStatements {
		if !slices.ContainsFunc(requests, func(request tokenRequest) bool {
			return request.statement == statement.format && request.address != r.sourceAddress && request.err == nil
		}) {
			return errors.Join(fmt.Errorf("no node has acknowledged %q", statement.format), findFirstError(r.errors))
		}
	}
	return errors.Join(r.checkState(ctx, endpoint, now, now), findFirstError(r.errors))
}

func TestEachOutcomeAllowsOnlyItsParts(t *testing.T) {
	stateTime := time.Now()
	before, after := stateTime.Add(-time.Second), stateTime.Add(time.Second)
	for request, expected := range map[tokenRequest][]string{
		{outcome: workload.Acknowledged, isAtomic: true, start: before, end: before}: {allParts},
		{outcome: workload.Acknowledged, isAtomic: true, start: before, end: after}:  {"", allParts},
		{outcome: workload.Acknowledged, isAtomic: true, start: after, end: after}:   {""},
		{outcome: workload.Rejected}:                {""},
		{outcome: workload.Unknown, isAtomic: true}: {"", allParts},
		{outcome: workload.Unknown}:                 {"", "1", allParts},
	} {
		actual := slices.DeleteFunc([]string{"", "1", "2", allParts, "1,1,2,2"}, func(parts string) bool {
			return request.checkParts(parts, stateTime, stateTime) != nil
		})
		require.Equal(t, expected, actual, "%+v", request)
	}
}
