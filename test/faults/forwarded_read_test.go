package faults

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/proxy"
	"github.com/transload/transload/internal/testenv/workload"
	"github.com/transload/transload/test/faults/history"
)

func TestReadsOfForwardedTransactionsAreLinearizable(t *testing.T) {
	t.Parallel()
	for _, count := range []int{3, 5} {
		t.Run(fmt.Sprint(count, " nodes"), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, checkForwardedReads(t, count))
		})
	}
}

// runTransactionReader records the first read of a transaction as a read of its register, whether or not the transaction then commits.
func (r *recorder) runTransactionReader(ctx context.Context, endpoint sqlclient.Endpoint, lockClause string) {
	pool := endpoint.Open(checksDatabase)
	defer pool.Close()
	for count := 0; poll.Sleep(ctx, operationPause) == nil; count++ {
		key := int(r.lastID.Load()/operationsPerKey)%(keyCount-activeKeyCount) + count%activeKeyCount
		operation := history.RegisterOperation{Key: key, Action: history.Read, Address: endpoint.Address, Outcome: workload.Rejected, Start: time.Since(r.epoch)}
		operationContext, cancel := context.WithTimeout(context.Background(), workload.TransactionTimeout)
		_, err := workload.ExecuteTransaction(operationContext, pool, "BEGIN", func(connection *sql.Conn) error {
			err := connection.QueryRowContext(operationContext, fmt.Sprintf("SELECT register FROM cells WHERE id = %d%s", key, lockClause)).Scan(&operation.Value)
			if err == nil {
				operation.Outcome, operation.End = workload.Acknowledged, time.Since(r.epoch)
			}
			return err
		})
		cancel()
		r.mutex.Lock()
		r.operations = append(r.operations, operation)
		r.recordError(operation.Address, err, operation.Start)
		r.mutex.Unlock()
	}
}

// waitForOperations returns once each of nodes has acknowledged operationCount operations that began after the call.
func (r *recorder) waitForOperations(ctx context.Context, operationCount int, nodes ...*localcluster.Process) error {
	start := time.Since(r.epoch)
	return poll.WaitUntil(ctx, func() error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		counts := map[string]int{}
		for _, operation := range r.operations {
			if operation.Start > start && operation.Outcome == workload.Acknowledged {
				counts[operation.Address]++
			}
		}
		if index := slices.IndexFunc(nodes, func(node *localcluster.Process) bool { return counts[node.Address] < operationCount }); index >= 0 {
			return fmt.Errorf("%s has acknowledged %d of %d operations", nodes[index].Address, counts[nodes[index].Address], operationCount)
		}
		return nil
	})
}

// deposeMinority pauses victims until another node has led for a while, and resumes them cut off, so that they act in their old term.
func (i injection) deposeMinority(ctx context.Context, victims []int, recorded *recorder) error {
	signalVictims := func(signal syscall.Signal) error {
		return i.forEachNode(victims, func(node *localcluster.Process) error { return node.Signal(signal) })
	}
	err := signalVictims(syscall.SIGSTOP)
	i.setBoundaryCondition(victims, blocked)
	defer i.setBoundaryCondition(victims, proxy.Condition{})
	err = errors.Join(err, recorded.waitForOperations(ctx, operationsPerKey, i.Nodes[i.listOtherNodes(victims)[0]]))
	return errors.Join(err, signalVictims(syscall.SIGCONT), i.hold(ctx))
}

func checkForwardedReads(t *testing.T, count int) error {
	environment, ctx, recorded := startEnvironment(t, count), clustertest.NewContext(t), &recorder{epoch: time.Now()}
	require.NoError(t, (&run{Takeover: Takeover{Nodes: environment.Endpoints()}}).createChecksDatabase(ctx, environment.Nodes[0].Endpoint))
	clientContext, stopClients := context.WithCancel(ctx)
	var clients sync.WaitGroup
	for index, endpoint := range environment.Endpoints() {
		clients.Go(func() { recorded.runClient(clientContext, endpoint, rand.New(rand.NewPCG(1, uint64(index)))) })
		clients.Go(func() { recorded.runTransactionReader(clientContext, endpoint, "") })
		clients.Go(func() { recorded.runTransactionReader(clientContext, endpoint, " FOR UPDATE") })
	}
	current := injection{nemesis: &nemesis{environment: environment}, duration: time.Second, variant: true}
	// Each fault gets the leader first. A replacement takes the cluster through an even number of voters and a learner.
	faults := []func(order []int) error{
		func(order []int) error { return current.deposeMinority(ctx, order[:count/2], recorded) },
		func(order []int) error { return current.partition(ctx, order[:count/2]) },
		func(order []int) error { return current.cutLink(ctx, order[1:]) },
		func(order []int) error { return current.replaceMember(ctx, []int{order[1], order[0]}) },
		func([]int) error { return nil },
	}
	var err error
	for index := 0; index < len(faults) && err == nil; index++ {
		var leaderIndex int
		if leaderIndex, err = environment.waitUntilWhole(ctx); err == nil {
			err = recorded.waitForOperations(ctx, 20, environment.Nodes...)
		}
		if err == nil {
			err = faults[index](append([]int{leaderIndex}, environment.listOtherNodes([]int{leaderIndex})...))
		}
	}
	stopClients()
	clients.Wait()
	return errors.Join(err, recorded.check(ctx, environment.Nodes[0].Endpoint))
}
