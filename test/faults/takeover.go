// Package faults runs a takeover under load while faults are injected, records what clients
// send and receive, and checks the record against Transload's promises.
package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/migration/comparison"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/testenv/workload"
	"github.com/transload/transload/test/faults/history"
)

const (
	// There are freightClientCount clients, or one for each ratePerFreightClient transactions per second if that is more.
	freightClientCount   = 8
	ratePerFreightClient = 25
	clientsPerNode       = 2
)

// Injector causes faults. Each method returns when its faults have ended.
type Injector interface {
	// InjectFaults disturbs the cluster during phase.
	InjectFaults(ctx context.Context, phase migration.Phase) error
	// DisturbAttempt runs attempt, which is the cutover or the rollback as phase says, while it disturbs the cluster.
	DisturbAttempt(ctx context.Context, phase migration.Phase, attempt func() error) error
}

// Takeover describes one run. The source and the cluster must be empty.
type Takeover struct {
	Source sqlclient.Endpoint
	// SourceURL is how the nodes reach Source.
	SourceURL     string
	Nodes         []sqlclient.Endpoint
	Seed          uint64
	DatabaseBytes int64
	// Rate is the number of freight transactions per second.
	Rate int
	// SamplePause separates the snapshots of each client that reads the whole database. 0 selects defaultSamplePause.
	SamplePause time.Duration
	// LoadDuration sets the throttle that keeps the load running while its faults are injected. It is then lifted.
	LoadDuration time.Duration
	// RollBack makes the source follow the cluster after the cutover, and ends with a rollback and a second cutover. It needs MySQL or MariaDB as the source.
	RollBack bool
	// HasSchemaFence says that Source is MySQL without an option file, whose fence may also answer with error 3989.
	HasSchemaFence bool
	// IsMySQL57 adds the confirmations that a takeover from MySQL 5.7.20 needs.
	IsMySQL57 bool
	// IsMariaDB adds the confirmation that a cutover from MariaDB needs.
	IsMariaDB bool
	// HasExternalFence says that Injector fences and unfences the source.
	HasExternalFence bool
	// SourceStatements create further objects in the database jobs before the load.
	SourceStatements []string
	// HasFixedLargePauses keeps the clients with large transactions from slowing down with the cluster.
	HasFixedLargePauses bool
	// HasSourceShutdowns allows error 1053 from Source.
	HasSourceShutdowns bool
	Injector           Injector
}

// Result counts what was checked.
type Result struct {
	Acknowledged, Rejected, Unknown      int
	RegisterOperations, ListTransactions int
	ClaimOperations, GeneratedIDs        int
	Samples, SchemaChanges               int
	CounterReads, CounterWrites          int
	LargeCommits, EventRuns              int
	LongestSourceStall                   time.Duration
}

type run struct {
	Takeover
	client        *admin.Client
	dataset       *workload.Dataset
	ledger        *workload.Ledger
	recorder      *recorder
	claims        *claimRecorder
	counters      *counterChecker
	large         *largeRecorder
	sampler       *sampler
	schemaChanger schemaChanger
	stallMonitor  *stallMonitor
	eventSchedule history.EventSchedule
	eventRunCount int
	// loadEnd is when the load was seen to have published the tables.
	loadEnd time.Time

	cutoverStart, cutoverEnd time.Time
}

// Run runs the takeover until ctx ends at the latest. Any error is a violated promise or a lack of progress.
func (t Takeover) Run(ctx context.Context) (Result, error) {
	dataset := workload.NewDataset(t.Seed, t.DatabaseBytes)
	r := &run{
		Takeover: t, client: admin.NewClient(t.Nodes), dataset: dataset, ledger: workload.NewLedger(dataset),
		recorder: &recorder{epoch: time.Now()}, claims: &claimRecorder{epoch: time.Now()},
		sampler:  &sampler{dataset: dataset, pause: cmp.Or(t.SamplePause, defaultSamplePause)},
		counters: &counterChecker{counters: make([]counter, len(t.Nodes))}, large: &largeRecorder{epoch: time.Now(), hasFixedPauses: t.HasFixedLargePauses},
	}
	if err := dataset.Populate(ctx, t.Source, nil); err != nil {
		return Result{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var err error
	if r.stallMonitor, err = startStallMonitor(ctx, t.Source, cancel); err != nil {
		return Result{}, err
	}
	if err = runSteps(ctx, r.createEvents, r.migrateUnderTraffic, r.check); err == nil && t.RollBack {
		err = runSteps(ctx, r.rollBackAndCheck, r.cutOverAgainAndCheck)
	}
	err = errors.Join(err, r.stallMonitor.stopAndCheck())
	ledger := r.ledger.History()
	return Result{
		ledger.Count(workload.Acknowledged), ledger.Count(workload.Rejected), ledger.Count(workload.Unknown),
		len(r.recorder.operations), len(r.recorder.transactions), len(r.claims.operations), len(r.claims.ids),
		len(r.sampler.samples), r.schemaChanger.changeCount,
		int(r.counters.readCount.Load()), int(r.counters.writeCount.Load()), r.large.countCommits(), r.eventRunCount, r.stallMonitor.longestStall,
	}, errors.Join(err, r.sampler.violation, r.schemaChanger.violation)
}

func (r *run) getFreightOptions() workload.Options {
	return workload.Options{
		Endpoints:   append([]sqlclient.Endpoint{r.Source}, r.Nodes...),
		ClientCount: max(freightClientCount, r.Rate/ratePerFreightClient), Rate: r.Rate,
	}
}

func (r *run) migrateUnderTraffic(ctx context.Context) error {
	ctx, stopClients := context.WithCancel(ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	options := r.getFreightOptions()
	clients.Go(r.dataset.Start(ctx, r.ledger, options).Wait)
	clients.Go(func() { r.schemaChanger.run(ctx, options.Endpoints, r.isSourceFenceError) })
	clients.Go(func() { runLongQuery(ctx, r.Source) })
	for _, node := range r.Nodes {
		// A linearizable read blocks on a node that is cut off, and must not delay the local reads there.
		clients.Go(func() { r.sampler.run(ctx, node, "linearizable") })
		clients.Go(func() { r.sampler.run(ctx, node, "local") })
	}
	startChecksClients := func(ctx context.Context) error {
		r.startChecksClients(ctx, &clients)
		return nil
	}

	steps := []func(context.Context) error{r.start, startChecksClients, r.load, r.follow, r.cutOver, r.serve}
	if r.RollBack {
		steps = []func(context.Context) error{r.start, r.load, startChecksClients, r.follow, r.cutOver, r.serve}
	}
	return runSteps(ctx, steps...)
}

func runSteps(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) start(ctx context.Context) error {
	request := migration.StartRequest{
		SourceURL: r.SourceURL, Databases: []string{workload.Database, eventsDatabase},
		MaxBytesPerSecond: r.DatabaseBytes / int64(r.LoadDuration.Seconds()),
	}
	if r.IsMySQL57 {
		request.Exclusions = []string{"defect:lost-cascades"}
	}
	if r.RollBack {
		// A cutover with a reverse stream refuses tables that only the cluster has.
		if err := r.createChecksDatabase(ctx, r.Source); err != nil {
			return err
		}
		request.Databases = append(request.Databases, checksDatabase)
	}
	if _, err := admin.StartMigration.Call(ctx, r.client, request); err != nil || r.RollBack {
		return err
	}
	return poll.WaitUntil(ctx, func() error { return r.createChecksDatabase(ctx, r.Nodes[0]) })
}

func (r *run) load(ctx context.Context) error {
	if err := r.Injector.InjectFaults(ctx, migration.PhaseLoading); err != nil {
		return err
	}
	if _, err := admin.ThrottleMigration.Call(ctx, r.client, migration.ThrottleRequest{}); err != nil {
		return err
	}
	_, err := r.client.WaitForMigration(ctx, func(migration.Status) {}, func(status migration.Status) bool {
		return status.Phase == migration.PhaseFollowing
	})
	r.loadEnd = time.Now()
	r.sampler.isLoaded.Store(true)
	return err
}

func (r *run) follow(ctx context.Context) error {
	if err := r.Injector.InjectFaults(ctx, migration.PhaseFollowing); err != nil {
		return err
	}
	if _, err := r.client.WaitForCatchUp(ctx, func(migration.Status) {}); err != nil {
		return err
	}
	// A fault may interrupt the verification, but must never make it report a difference.
	var report *verify.Report
	err := poll.WaitUntil(ctx, func() (err error) {
		report, err = admin.VerifyMigration.Call(ctx, r.client, comparison.NewVerifyRequest())
		return err
	})
	if err == nil && !report.IsEqual {
		return fmt.Errorf("the verification found differences: %+v", *report)
	}
	return err
}

// cutOver repeats the cutover as an operator would, since a fault may abort an attempt.
func (r *run) cutOver(ctx context.Context) error {
	if err := r.stallMonitor.stopAndCheck(); err != nil {
		return err
	}
	r.cutoverStart = time.Now()
	defer func() { r.cutoverEnd = time.Now() }()
	return r.Injector.DisturbAttempt(ctx, migration.PhaseCuttingOver, func() error {
		return poll.WaitUntil(ctx, func() error {
			_, err := admin.CutOver.Call(ctx, r.client, migration.CutoverRequest{
				NoReverseStream: !r.RollBack, SkipsReverseVerification: true, SourceRestartsReadOnly: r.IsMySQL57 || r.IsMariaDB, ExternalFence: r.HasExternalFence,
			})
			return err
		})
	})
}

func (r *run) serve(ctx context.Context) error {
	probeContext, stopProbe := context.WithCancel(ctx)
	probeResult := make(chan error, 1)
	go func() { probeResult <- r.probeFence(probeContext) }()
	err := r.Injector.InjectFaults(ctx, migration.PhaseCompleted)
	stopProbe()
	if err := errors.Join(err, <-probeResult); err != nil {
		return err
	}
	if err := r.waitForAcknowledgements(ctx); err != nil {
		return err
	}
	return poll.WaitUntil(ctx, func() error {
		// On a slow machine the faults can end before each payload size has had its turn.
		if count := r.large.countCommits(); count < len(payloadSizes) {
			return fmt.Errorf("only %d large transactions were acknowledged", count)
		}
		return nil
	})
}

func (r *run) waitForAcknowledgements(ctx context.Context) error {
	countBefore := r.ledger.AcknowledgedCount()
	return poll.WaitUntil(ctx, func() error {
		if r.ledger.AcknowledgedCount() < countBefore+freightClientCount {
			return errors.New("no server acknowledges writes after the faults have ended")
		}
		return nil
	})
}
