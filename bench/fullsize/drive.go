package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/transload/transload/bench/sampler"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/testenv/workload"
)

type phaseName string

const (
	phaseBaseline    phaseName = "application alone"
	phaseCalibration phaseName = "plain reads"
	phaseLoad        phaseName = "load"
	phaseComparison  phaseName = "comparison"
	phaseCutover     phaseName = "cutover"
	phaseTraffic     phaseName = "traffic"
	phaseCheck       phaseName = "check"

	timelineFileName    = "timeline.json"
	errorLogInterval    = 10 * time.Second
	progressLogInterval = 15 * time.Second
	// maximumRejoinLag is the number of entries by which a node that has caught up may trail under traffic.
	maximumRejoinLag = 10_000
)

// phase is one step of the job.
type phase struct {
	Name       phaseName
	Start, End time.Time
	// AppliedIndex is the leader's at the end. A node has finished the phase when it has applied that entry.
	AppliedIndex uint64
	Traffic      trafficSummary
	// TenthTimes has the time at which each tenth of the rows was done.
	TenthTimes []time.Time
	// DoneFraction is below 1 if the run ended in this phase.
	DoneFraction float64
	// PeakLagSeconds is that of the stream.
	PeakLagSeconds float64
}

// timeline is what the driver has observed.
type timeline struct {
	SizeBytes                 float64
	RowCount, CheckedRowCount int64
	IndexCount, Rate          int
	PlannedFaults             []fault
	Calibration               calibration
	Phases                    []*phase
	FreezeSeconds             float64
	PurgedCount, AttemptCount uint64
	// Failure ended the last of Phases.
	Failure string
}

// driver runs the application and the operator's commands.
type driver struct {
	*settings
	timeline
	cluster *admin.Client
	traffic *application
}

func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}

// drive runs the job on servers that are empty, and records its timeline.
func (s *settings) drive(ctx context.Context) error {
	d := &driver{settings: s, cluster: s.newAdminClient(), timeline: timeline{
		SizeBytes: s.getSizeBytes(), RowCount: tableCount * s.tableRowCount, IndexCount: s.indexCount, Rate: s.rate,
		PlannedFaults: s.faults,
	}}
	ctx, stopSampler := context.WithCancel(ctx)
	var samplers errgroup.Group
	samplers.Go(func() error {
		self := sampler.Target{FindPID: func() (int, error) { return os.Getpid(), nil }, Interface: s.interfaceName}
		return self.Record(ctx, filepath.Join(s.outputDirectory, driverName), sampler.LongRun)
	})
	err := d.runPhases(ctx)
	if stopSampler(); err != nil {
		d.Failure = err.Error()
	}
	return errors.Join(err, samplers.Wait(), d.saveTimeline())
}

func (d *driver) saveTimeline() error {
	return writeJSON(filepath.Join(d.outputDirectory, timelineFileName), d.timeline)
}

func (d *driver) runPhases(ctx context.Context) error {
	if _, err := d.cluster.FoundCluster(ctx, func(error) {}); err != nil {
		return err
	}
	source := d.listEndpoints(d.upstreamAddress)[0].Open("")
	defer source.Close()
	if err := poll.WaitUntil(ctx, func() error { return sqlclient.Execute(ctx, source, "SELECT @@global.gtid_executed") }); err != nil {
		return err
	}
	if err := sqlclient.Execute(ctx, source, d.listSchemaStatements()...); err != nil {
		return err
	}
	d.traffic = &application{dataset: d.dataset, errorLog: rate.Sometimes{Interval: errorLogInterval}}
	defer d.traffic.stopClients()
	for _, step := range []struct {
		name phaseName
		run  func(*phase) error
	}{
		{phaseCalibration, func(*phase) (err error) { d.Calibration, err = d.calibrate(ctx); return err }},
		{phaseBaseline, func(*phase) error {
			d.traffic.startClients(ctx, d.newClientOptions(d.upstreamAddress))
			return poll.Sleep(ctx, d.baselineDuration)
		}},
		{phaseLoad, func(current *phase) error {
			err := d.load(ctx, current)
			purged, readError := sqlclient.ReadGTIDSet(ctx, source, "gtid_purged")
			d.PurgedCount = purged.Count()
			return errors.Join(err, readError)
		}},
		{phaseComparison, func(current *phase) error {
			return d.waitForMigration(ctx, current, func(status migration.Status) bool { return status.IsCaughtUp() && len(status.UncheckedTables) == 0 })
		}},
		{phaseCutover, func(*phase) error { return d.cutOver(ctx) }},
		{phaseTraffic, func(*phase) error { return d.carryTraffic(ctx) }},
		{phaseCheck, func(*phase) (err error) { d.CheckedRowCount, err = d.checkNodes(ctx, d.traffic.attempts); return err }},
	} {
		if err := d.runPhase(ctx, step.name, step.run); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
	}
	return nil
}

func (d *driver) runPhase(ctx context.Context, name phaseName, run func(*phase) error) error {
	current := &phase{Name: name, Start: time.Now()}
	err := run(current)
	if err == nil {
		current.DoneFraction = 1
	}
	current.End, d.Phases = time.Now(), append(d.Phases, current)
	status, statusError := d.cluster.WaitForLeader(ctx)
	current.AppliedIndex, current.Traffic, d.AttemptCount = status.Reporter.AppliedIndex, d.traffic.takeSummary(), uint64(d.traffic.countAttempts())
	log.Printf("%s: %.1f s, %+v", name, current.End.Sub(current.Start).Seconds(), current.Traffic)
	if err != nil {
		return err
	}
	return errors.Join(statusError, d.saveTimeline())
}

func (d *driver) load(ctx context.Context, current *phase) error {
	request := migration.StartRequest{SourceURL: d.listEndpoints(d.upstreamAddress)[0].FormatURL(), Databases: []string{workload.Database}}
	if d.tlsDirectory != "" {
		authority, err := os.ReadFile(d.getAuthorityPath())
		if err != nil {
			return err
		}
		request.SourceURL += "?" + url.Values{"ssl-mode": {"verify-ca"}, "ssl-ca-pem": {string(authority)}}.Encode()
	}
	if _, err := admin.StartMigration.Call(ctx, d.cluster, request); err != nil {
		return err
	}
	return d.waitForMigration(ctx, current, func(status migration.Status) bool { return status.Phase == migration.PhaseFollowing })
}

// waitForMigration records the progress of current until isDone accepts the leader's status.
func (d *driver) waitForMigration(ctx context.Context, current *phase, isDone func(migration.Status) bool) error {
	logTime, loggedFraction, loggedAttemptCount := time.Now(), 0.0, d.traffic.countAttempts()
	for {
		status, err := d.cluster.WaitForKnownPhase(ctx)
		switch {
		case err != nil:
			return err
		case status.Migration.Failure != "" || len(status.Migration.Differences) > 0:
			return fmt.Errorf("the migration has stopped: %s %v", status.Migration.Failure, status.Migration.Differences)
		case isDone(status.Migration):
			return nil
		}
		lagSeconds := 0.0
		if stream := status.Migration.Stream; stream != nil {
			lagSeconds, current.PeakLagSeconds = stream.LagSeconds, max(current.PeakLagSeconds, stream.LagSeconds)
		}
		name, fraction := d.measureProgress(status.Migration)
		if name == current.Name {
			current.DoneFraction = min(fraction, 0.999)
		}
		for len(current.TenthTimes) < int(10*current.DoneFraction) {
			current.TenthTimes = append(current.TenthTimes, time.Now())
		}
		if seconds := time.Since(logTime).Seconds(); seconds > progressLogInterval.Seconds() {
			attemptCount := d.traffic.countAttempts()
			log.Printf("%s: %.1f%%, %.0f MB/s, %.0f tx/s, lag %.1f s, leader %s with %.1f GB %s%s", current.Name, 100*fraction, (fraction-loggedFraction)*d.SizeBytes/1e6/seconds,
				float64(attemptCount-loggedAttemptCount)/seconds, lagSeconds, status.Leader, float64(status.Reporter.DataBytes)/1e9, status.Reporter.DiskProblem, status.Migration.RetryError)
			logTime, loggedFraction, loggedAttemptCount = time.Now(), fraction, attemptCount
		}
		if err := poll.Sleep(ctx, 250*time.Millisecond); err != nil {
			return err
		}
	}
}

// cutOver leaves the clients on the source until that is fenced and the cluster accepts writes.
func (d *driver) cutOver(ctx context.Context) error {
	result, err := admin.CutOver.Call(ctx, d.cluster, migration.CutoverRequest{})
	if err == nil {
		d.FreezeSeconds = result.FreezeSeconds
		d.traffic.startClients(ctx, d.newClientOptions(d.nodeAddresses...))
	}
	return err
}

// carryTraffic lasts trafficDuration, and then until every node has caught up and votes.
func (d *driver) carryTraffic(ctx context.Context) error {
	defer d.traffic.stopClients()
	for err := poll.Sleep(ctx, d.trafficDuration); err == nil; err = poll.Sleep(ctx, time.Second) {
		status, err := d.cluster.WaitForLeader(ctx)
		if err != nil || !slices.ContainsFunc(status.Nodes, func(member consensus.MemberStatus) bool {
			return !member.Reachable || member.Learner || member.AppliedIndex+maximumRejoinLag < status.Reporter.AppliedIndex
		}) {
			return err
		}
	}
	return ctx.Err()
}
