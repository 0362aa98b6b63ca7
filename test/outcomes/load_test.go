// Package outcomes tests on real processes that clients learn the true outcomes of the commits that a leader change interrupts.
package outcomes

import (
	"context"
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/testenv/clustertest"
)

var faultCount = flag.Int("faults", 5, "leader failures in each run under load")

// attempt is one transaction, which inserts the row with token.
type attempt struct {
	token, insertID int64
	// commitID is empty if the client did not ask for it.
	commitID string
	err      error
	// hasSurvivingNode is true if the client's node was not killed during the connection.
	hasSurvivingNode bool
	// status is the result of TRANSLOAD COMMIT STATUS, or empty if it was not asked for.
	status string
}

// run commits in one of four ways, with and without a reserved ID.
func (a *attempt) run(ctx context.Context, connection *sql.Conn) error {
	style := [][2]string{{"", ""}, {"BEGIN", "COMMIT"}, {"SET autocommit = 0", "SET autocommit = 1"}, {"BEGIN", "BEGIN"}}[a.token%4]
	execute := func(text string) (err error) {
		if text != "" {
			_, err = connection.ExecContext(ctx, text)
		}
		return err
	}
	if err := errors.Join(execute("ROLLBACK"), execute("SET autocommit = 1"), execute(style[0])); err != nil {
		return err
	}
	if a.token%3 != 0 {
		if err := connection.QueryRowContext(ctx, "TRANSLOAD COMMIT ID").Scan(&a.commitID); err != nil {
			return err
		}
	}
	result, err := connection.ExecContext(ctx, "INSERT INTO t (token) VALUES (?)", a.token)
	if err != nil {
		return err
	}
	if a.insertID, err = result.LastInsertId(); err != nil {
		return err
	}
	return execute(style[1])
}

func queryStatus(ctx context.Context, pool *sql.DB, commitID string) (status string, err error) {
	err = pool.QueryRowContext(ctx, fmt.Sprintf("TRANSLOAD COMMIT STATUS '%s'", commitID)).Scan(&status)
	return status, err
}

type load struct {
	pools []*sql.DB
	// restartCounts has an odd value for a node from before its kill until it serves again.
	restartCounts           [3]atomic.Int64
	tokenCount, commitCount atomic.Int64
}

// runClient reconnects to its node until ctx ends.
func (l *load) runClient(ctx context.Context, t *testing.T, nodeIndex int) (attempts []attempt) {
	_ = poll.WaitUntil(ctx, func() error { // It ends only with ctx.
		restartCount := l.restartCounts[nodeIndex].Load()
		connection, err := l.pools[nodeIndex].Conn(ctx)
		if err != nil {
			return err
		}
		defer connection.Close()
		for ctx.Err() == nil {
			a := attempt{token: l.tokenCount.Add(1)}
			a.err = a.run(t.Context(), connection)
			a.hasSurvivingNode = restartCount%2 == 0 && l.restartCounts[nodeIndex].Load() == restartCount
			if poolIndex := int(a.token / 3); a.commitID != "" && (a.err != nil || a.token%97 == 0) {
				err = poll.WaitUntil(clustertest.NewContext(t), func() (err error) {
					poolIndex++
					a.status, err = queryStatus(t.Context(), l.pools[poolIndex%len(l.pools)], a.commitID)
					return err
				})
				if err != nil {
					t.Errorf("status of %s: %v", a.commitID, err)
				}
			}
			if attempts = append(attempts, a); a.err == nil {
				l.commitCount.Add(1)
			} else if sqlclient.GetErrorNumber(a.err) == 0 {
				return a.err
			}
		}
		return ctx.Err()
	})
	return attempts
}

func (l *load) waitForCommits(t *testing.T) {
	expected := l.commitCount.Load() + 500
	clustertest.WaitUntil(t, func() error {
		if actual := l.commitCount.Load(); actual < expected {
			return fmt.Errorf("commitCount: expected %d, actual %d", expected, actual)
		}
		return nil
	})
}

func startCluster(t *testing.T) *clustertest.Cluster {
	cluster := clustertest.Start(t, 3)
	clustertest.Execute(t, clustertest.Connect(t, cluster.Leader().Endpoint, ""),
		"CREATE DATABASE d", "CREATE TABLE d.t (id BIGINT AUTO_INCREMENT PRIMARY KEY, token BIGINT NOT NULL UNIQUE)")
	return cluster
}

func TestOutcomesOfLeaderKillsUnderLoad(t *testing.T) { runFaultsUnderLoad(t, syscall.SIGKILL) }

func TestOutcomesOfLeaderPausesUnderLoad(t *testing.T) { runFaultsUnderLoad(t, syscall.SIGSTOP) }

func runFaultsUnderLoad(t *testing.T, signal syscall.Signal) {
	cluster := startCluster(t)
	var l load
	nodeIndexes := map[string]int{}
	for index, node := range cluster.Nodes {
		l.pools, nodeIndexes[node.Address] = append(l.pools, clustertest.Connect(t, node.Endpoint, "d")), index
		l.pools[index].SetMaxIdleConns(0)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	stopClients := func() { cancel(); clients.Wait() }
	t.Cleanup(stopClients)
	histories := make([][]attempt, 96)
	for index := range histories {
		clients.Go(func() { histories[index] = l.runClient(ctx, t, index%len(l.pools)) })
	}
	for range *faultCount {
		l.waitForCommits(t)
		leader := cluster.Leader()
		restartCount := &l.restartCounts[nodeIndexes[leader.Address]]
		if signal == syscall.SIGKILL {
			restartCount.Add(1)
			require.NoError(t, leader.Kill(t.Context()))
			l.waitForCommits(t)
			require.NoError(t, leader.Start(clustertest.NewContext(t)))
		} else {
			require.NoError(t, leader.Signal(signal))
			l.waitForCommits(t)
			require.NoError(t, leader.Signal(syscall.SIGCONT))
		}
		require.NoError(t, leader.WaitUntilServing(clustertest.NewContext(t)))
		restartCount.Add(restartCount.Load() % 2)
	}
	stopClients()
	checkHistories(t, l.pools[0], histories)
}

func checkHistories(t *testing.T, pool *sql.DB, histories [][]attempt) {
	storedIDs := map[string]string{}
	require.NoError(t, sqlclient.VisitRows(t.Context(), pool, "SELECT token, id FROM t", func(values []sql.RawBytes) error {
		storedIDs[string(values[0])] = string(values[1])
		return nil
	}))
	counts := map[string]int{}
	for _, history := range histories {
		for _, a := range history {
			storedID, isStored := storedIDs[fmt.Sprint(a.token)]
			number, response := sqlclient.GetErrorNumber(a.err), "broken connection"
			switch {
			case a.err == nil:
				response = "OK"
				require.Equal(t, fmt.Sprint(a.insertID), storedID, "ID of the acknowledged row of %+v", a)
			case number != 0:
				response = fmt.Sprint(number)
				require.Contains(t, []uint16{sqlerror.Deadlock, sqlerror.OptionPrevents}, number, "%v", a.err)
				require.False(t, isStored, "token %d is stored after %v", a.token, a.err)
			default:
				require.False(t, a.hasSurvivingNode, "a surviving node broke its connection: %v", a.err)
			}
			if a.status != "" {
				require.Equal(t, map[bool]string{true: "committed", false: "rolled back"}[isStored], a.status, "status of %s after %v", a.commitID, a.err)
			}
			counts[response+"/"+a.status]++
		}
	}
	t.Logf("response/status: %v", counts)
}
