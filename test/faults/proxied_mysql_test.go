//go:build mysql

package faults

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/proxy"
	"github.com/transload/transload/internal/testenv/workload"
)

// Proxied clients must see one linearizable, strictly serializable database while the writes move between the source and the
// cluster. The leader fails at each step of a cutover and of a rollback, and a follower misses one of each.
func TestProxiedClientsUnderFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed += 2 {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, checkProxiedClients(t, seed, (*proxiedRun).switchWithoutFollower, (*proxiedRun).switchWithFailingLeader))
		})
	}
}

type proxiedRun struct {
	*nemesis
	recorder *recorder
	// moveCount counts the moves that sessions with state have survived.
	moveCount atomic.Int64
	// switchEnd is the time since recorder.epoch from which no session can have missed the last cutover or rollback.
	switchEnd atomic.Int64
}

// isInterruptedBySwitch reports whether the fence may have interrupted a request, or ended its connection.
// The request must overlap a switch.
func (r *proxiedRun) isInterruptedBySwitch(err error, start time.Duration) bool {
	const errorSessionEnded = 1152
	return slices.Contains([]uint16{errorSessionEnded, sqlerror.QueryInterrupted}, sqlclient.GetErrorNumber(err)) && int64(start) < r.switchEnd.Load()
}

// endSwitch is called once every node serves again after a switch.
func (r *proxiedRun) endSwitch() {
	r.switchEnd.CompareAndSwap(math.MaxInt64, int64(time.Since(r.recorder.epoch)))
}

func checkProxiedClients(t *testing.T, seed uint64, steps ...func(*proxiedRun, context.Context) error) error {
	const password = "proxied-password"
	nemesis, source := startNemesis(t, seed, faultSet{faults: allFaults}, startMySQLSource(t))
	r := &proxiedRun{nemesis: nemesis, recorder: &recorder{epoch: time.Now()}}
	r.recorder.isErrorExpected = r.isInterruptedBySwitch
	clustertest.Execute(t, clustertest.Connect(t, r.source.Endpoint, ""), "CREATE DATABASE checks", createCellsTable,
		"INSERT INTO checks.cells VALUES "+formatRows("(%d, 0, '')", 2*keyCount), "CREATE USER app IDENTIFIED BY '"+password+"'", "GRANT ALL ON checks.* TO app")
	r.RunCLI("migrate", "start", "--source", source.FormatURL())
	r.RunCLI("migrate", "wait")
	r.RunCLI("migrate", "proxy", "--enable")

	ctx, cancel := context.WithTimeout(t.Context(), takeoverTimeout)
	defer cancel()
	clientContext, stopClients := context.WithCancel(ctx)
	var clients sync.WaitGroup
	failures := make([]error, nodeCount+1)
	for index, node := range r.Endpoints() {
		node.User, node.Password = "app", password
		for stream := range clientsPerNode {
			clients.Go(func() {
				r.recorder.runClient(clientContext, node, rand.New(rand.NewPCG(seed, uint64(stream*nodeCount+index))))
			})
		}
		clients.Go(func() { failures[index] = r.runSessionClient(clientContext, node) })
	}
	for _, step := range steps {
		if failures[nodeCount] = step(r, ctx); failures[nodeCount] != nil {
			break
		}
	}
	stopClients()
	clients.Wait()
	t.Logf("summary after %s: %d register operations, %d list transactions, %d moves of sessions, %v", time.Since(r.recorder.epoch).Round(time.Second),
		len(r.recorder.operations), len(r.recorder.transactions), r.moveCount.Load(), r.counts)
	if r.moveCount.Load() == 0 {
		failures = append(failures, errors.New("no session has moved"))
	}
	return errors.Join(append(failures, r.recorder.check(t.Context(), r.source.Endpoint))...)
}

// runSessionClient counts in a user variable, which shows a statement that is lost or repeated, and state that is lost.
func (r *proxiedRun) runSessionClient(ctx context.Context, node sqlclient.Endpoint) error {
	pool := node.Open(checksDatabase)
	defer pool.Close()
	pool.SetMaxIdleConns(0)
	for poll.Sleep(ctx, 10*operationPause) == nil {
		connection, err := pool.Conn(ctx)
		if err != nil {
			continue
		}
		statement, err := connection.PrepareContext(ctx, "SELECT CAST(@count := COALESCE(@count, 0) + ? AS SIGNED), @@server_uuid")
		for expected, previousServer := 1, ""; err == nil && poll.Sleep(ctx, operationPause) == nil; expected++ {
			var actual int
			var server string
			if err = statement.QueryRowContext(ctx, 1).Scan(&actual, &server); err == nil && actual != expected {
				return fmt.Errorf("a session on %s counted %d on server %s, expected %d", node.Address, actual, server, expected)
			} else if err == nil && previousServer != "" && server != previousServer {
				r.moveCount.Add(1)
			}
			previousServer = server
		}
		_ = connection.Close()
	}
	return nil
}

// switchWrites repeats the cutover or rollback as an operator would, since a fault may abort an attempt.
func (r *proxiedRun) switchWrites(ctx context.Context, phase migration.Phase) error {
	r.switchEnd.Store(math.MaxInt64)
	return poll.WaitUntil(ctx, func() (err error) {
		if phase == migration.PhaseCuttingOver {
			_, err = admin.CutOver.Call(ctx, r.Admin(), migration.CutoverRequest{SkipsReverseVerification: true})
		} else {
			_, err = admin.RollBack.Call(ctx, r.Admin(), migration.RollbackRequest{})
		}
		return err
	})
}

// waitForCommits returns once the clients have had further transactions acknowledged.
func (r *proxiedRun) waitForCommits(ctx context.Context) error {
	const expectedCount = 50
	start := time.Since(r.recorder.epoch)
	return poll.WaitUntil(ctx, func() error {
		r.recorder.mutex.Lock()
		defer r.recorder.mutex.Unlock()
		count := 0
		for _, transaction := range r.recorder.transactions {
			if transaction.Start > start && transaction.Outcome == workload.Acknowledged && !transaction.ReadOnly {
				count++
			}
		}
		if count < expectedCount {
			return fmt.Errorf("proxied clients have committed %d transactions, expected %d", count, expectedCount)
		}
		return nil
	})
}

var switchPhases = []migration.Phase{migration.PhaseCuttingOver, migration.PhaseRollingBack}

// switchWithoutFollower cuts a follower off from the other nodes, but not from the source or its clients.
func (r *proxiedRun) switchWithoutFollower(ctx context.Context) error {
	for _, phase := range switchPhases {
		leaderIndex, err := r.waitUntilWhole(ctx)
		r.endSwitch()
		if err := errors.Join(err, r.waitForCommits(ctx)); err != nil {
			return err
		}
		follower := []int{(leaderIndex + 1) % nodeCount}
		r.count("partition one", "phase "+string(phase))
		r.setBoundaryCondition(follower, blocked)
		err = errors.Join(r.switchWrites(ctx, phase), r.waitForCommits(ctx))
		if r.setBoundaryCondition(follower, proxy.Condition{}); err != nil {
			return err
		}
	}
	return r.waitForCommits(ctx)
}

func (r *proxiedRun) switchWithFailingLeader(ctx context.Context) error {
	for index := range attemptFailpoints[migration.PhaseCuttingOver] {
		for _, phase := range switchPhases {
			_, err := r.waitUntilWhole(ctx)
			r.endSwitch()
			if err == nil && index == 0 {
				err = r.injectRound(ctx)
			}
			if err == nil {
				err = r.disturbAttemptAt(ctx, phase, attemptFailpoints[phase][index], func() error { return r.switchWrites(ctx, phase) })
			}
			if err != nil {
				return err
			}
			if err := r.waitForCommits(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}
