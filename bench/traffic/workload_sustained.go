package traffic

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/workload"
)

// clientGarbagePercent makes collections rare in the process of the clients and the relays, since each adds to the measured latencies.
const clientGarbagePercent = 1000

type sustainedSettings struct {
	writeRate, readRate, connectionCount int
	killsLeader, spreadsWriters          bool
}

func (s *sustainedSettings) registerFlags(flags *pflag.FlagSet) {
	flags.IntVar(&s.writeRate, "sustained-writes", 6000, "write transactions per second that the workload sustained offers")
	flags.IntVar(&s.readRate, "sustained-reads", 20_000, "reads per second that it offers")
	flags.IntVar(&s.connectionCount, "sustained-connections", 2000, "its connections, of which a quarter write")
	flags.BoolVar(&s.spreadsWriters, "sustained-spread-writers", false, "connect its writers to all nodes of Transload, as its readers are, instead of the leader")
	flags.BoolVar(&s.killsLeader, "sustained-kill", false, "kill and restart Transload's leader in the middle of each of its measured runs")
}

// sustainedWorkload offers freight transactions and checked reads at fixed rates. Latency includes the wait for an idle connection.
// All connections log in before the measured interval.
type sustainedWorkload struct {
	sustainedSettings
	target           harness.Target
	measuredDuration time.Duration
	dataset          *workload.Dataset
	reader           *workload.Reader
	ledger           *workload.Ledger
}

func newSustainedWorkload(b *benchmark, t harness.Target) trafficWorkload {
	dataset := workload.NewDataset(b.Seed, b.SourceMegabytes*1e6)
	return &sustainedWorkload{b.sustained, t, b.Duration, dataset, dataset.NewReader(), workload.NewLedger(dataset)}
}

func (w *sustainedWorkload) prepare(ctx context.Context, writer sqlclient.Endpoint) error {
	return w.dataset.Populate(ctx, writer, nil)
}

func (w *sustainedWorkload) run(ctx context.Context, endpoints []sqlclient.Endpoint, duration time.Duration) (harness.TrafficReport, error) {
	cluster, isCluster := w.target.(*harness.TransloadTarget)
	if !isCluster {
		// Only the primary of a peer has linearizable reads.
		endpoints = endpoints[:1]
	}
	defer debug.SetGCPercent(debug.SetGCPercent(clientGarbagePercent))
	var mutex sync.Mutex
	var readLatencies []time.Duration
	var mismatch error
	writerCount, logins := max(1, w.connectionCount/4), newLoginBarrier(ctx, w.connectionCount)
	writeOptions := workload.Options{Endpoints: endpoints, ClientCount: writerCount, Rate: w.writeRate, SpreadClients: w.spreadsWriters, Prepare: logins.logIn}
	writes := w.dataset.Start(ctx, w.ledger, writeOptions)
	readOptions := workload.Options{Endpoints: endpoints, ClientCount: w.connectionCount - writerCount, Rate: w.readRate, SpreadClients: true, Prepare: logins.logIn}
	reads := workload.StartClients(ctx, readOptions, func(pool *sql.DB, _ string, dueTime time.Time) error {
		err := w.reader.ReadShipment(context.WithoutCancel(ctx), pool, rand.New(rand.NewPCG(rand.Uint64(), 0)))
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			readLatencies = append(readLatencies, time.Since(dueTime))
		} else if _, isMismatch := errors.AsType[*workload.MismatchError](err); isMismatch {
			mismatch = err
		}
		return err
	})
	startTime, loginErr := logins.release()
	err := poll.Sleep(ctx, duration/2)
	if err == nil && isCluster && w.killsLeader && duration == w.measuredDuration {
		err = cluster.CrashLeader(ctx)
	}
	err = errors.Join(err, poll.Sleep(ctx, duration-time.Since(startTime)))
	endTime := time.Now()
	writes.Stop()
	reads.Stop()

	history := w.ledger.History().Filter(func(record workload.Record) bool { return record.Start.After(startTime) })
	lastQuarter := history.Filter(func(record workload.Record) bool { return record.Start.After(endTime.Add(-duration / 4)) })
	slices.Sort(readLatencies)
	commitCount, seconds := history.Count(workload.Acknowledged), endTime.Sub(startTime).Seconds()
	return harness.TrafficReport{TransactionCount: int64(commitCount), TransactionsPerSecond: float64(commitCount) / seconds, P99Milliseconds: history.ComputeLatency(0.99).Seconds() * 1000, Details: []harness.Measurement{
		{Metric: harness.NewCost("commit median", "ms"), Value: history.ComputeCommitLatency(0.5).Seconds() * 1000},
		{Metric: harness.NewCost("commit p99", "ms"), Value: history.ComputeCommitLatency(0.99).Seconds() * 1000},
		{Metric: harness.NewCost("login p99", "ms"), Value: workload.GetQuantile(logins.latencies, 0.99).Seconds() * 1000},
		{Metric: harness.NewCost("p99 of the last quarter", "ms"), Value: lastQuarter.ComputeLatency(0.99).Seconds() * 1000},
		{Metric: harness.NewCost("longest gap", "ms"), Value: history.FindLongestGap(startTime, endTime).Seconds() * 1000},
		{Metric: harness.NewCost("failures", "transactions"), Value: float64(len(history) - commitCount)},
		{Metric: harness.NewRate("reads", "reads/s"), Value: float64(len(readLatencies)) / seconds},
		{Metric: harness.NewCost("read p99", "ms"), Value: workload.GetQuantile(readLatencies, 0.99).Seconds() * 1000},
	}}, errors.Join(err, loginErr, mismatch)
}

// loginBarrier times the concurrent logins of clients, and holds each client until all have logged in.
type loginBarrier struct {
	ctx      context.Context
	pending  sync.WaitGroup
	released chan struct{}

	mutex     sync.Mutex
	latencies []time.Duration
	firstErr  error
}

func newLoginBarrier(ctx context.Context, clientCount int) *loginBarrier {
	b := &loginBarrier{ctx: ctx, released: make(chan struct{})}
	b.pending.Add(clientCount)
	return b
}

func (b *loginBarrier) logIn(pool *sql.DB) {
	startTime := time.Now()
	err := pool.PingContext(b.ctx)
	b.mutex.Lock()
	b.latencies, b.firstErr = append(b.latencies, time.Since(startTime)), cmp.Or(b.firstErr, err)
	b.mutex.Unlock()
	b.pending.Done()
	<-b.released
}

// release waits for all logins, sorts latencies, and returns a time before any client has continued.
func (b *loginBarrier) release() (time.Time, error) {
	b.pending.Wait()
	defer close(b.released)
	slices.Sort(b.latencies)
	return time.Now(), b.firstErr
}

func (w *sustainedWorkload) check(ctx context.Context, writer sqlclient.Endpoint) error {
	_, err := w.dataset.Check(ctx, writer, w.ledger.History())
	return err
}
