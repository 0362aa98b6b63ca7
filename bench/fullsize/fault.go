package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/node/admin"
)

// Each node's supervisor reads the cluster's status, and decides by itself whether a fault is due on its node.
const (
	faultPollInterval = 500 * time.Millisecond
	// faultDelay lets every supervisor see the same leader at the time when a fault is due.
	faultDelay = 3 * time.Second
	// restartDelay is that of a service manager.
	restartDelay = 2 * time.Second

	faultFileSuffix = ".faults.json"
)

type action string

const (
	killLeader    action = "kill-leader"
	eraseFollower action = "erase-follower"
	stopFollower  action = "stop-follower"
)

// fault is an action that is due once a fraction of a phase is done.
type fault struct {
	Action   action
	Phase    phaseName
	Fraction float64
}

func parseFault(text string) (fault, error) {
	if fields := strings.Split(text, ":"); len(fields) == 3 {
		fraction, err := strconv.ParseFloat(fields[2], 64)
		parsed := fault{action(fields[0]), phaseName(fields[1]), fraction}
		if err == nil && slices.Contains([]action{killLeader, eraseFollower, stopFollower}, parsed.Action) &&
			slices.Contains([]phaseName{phaseLoad, phaseComparison, phaseTraffic}, parsed.Phase) {
			return parsed, nil
		}
	}
	return fault{}, fmt.Errorf("--faults: expected ACTION:PHASE:FRACTION, such as kill-leader:load:0.5, got %q", text)
}

// injectedFault is the record of a fault.
type injectedFault struct {
	fault
	NodeName          string
	Time, RestartTime time.Time
}

// faultInjector injects the faults of one node.
type faultInjector struct {
	*settings
	name, address string
	server        *localcluster.Process
	cluster       *admin.Client
	pending       []fault
	injected      []injectedFault
	cutoverTime   time.Time
}

func (s *settings) newFaultInjector(name, address string, server *localcluster.Process) *faultInjector {
	injector := &faultInjector{settings: s, name: name, address: address, server: server, cluster: s.newAdminClient()}
	if name != upstreamName {
		injector.pending = slices.Clone(s.faults)
	}
	return injector
}

// measureProgress returns the phase of a takeover, and the fraction of it that is done.
func (d dataset) measureProgress(status migration.Status) (phaseName, float64) {
	rowCount := float64(tableCount * d.tableRowCount)
	switch {
	case status.Phase == migration.PhaseLoading && status.Load != nil:
		return phaseLoad, float64(status.Load.CopiedRows) / rowCount
	case status.Phase == migration.PhaseFollowing:
		return phaseComparison, max(1-float64(len(status.UncheckedTables))/tableCount, float64(status.ComparedRows)/rowCount)
	case status.Phase == migration.PhaseCompleted:
		return phaseTraffic, 0
	}
	return "", 0
}

func (f *faultInjector) injectDueFault(ctx context.Context) error {
	if len(f.pending) == 0 {
		return nil
	}
	status, err := f.cluster.GetStatus(ctx)
	if err != nil || !status.IsFromLeader() {
		return ctx.Err() // The cluster is starting or electing a leader.
	}
	phase, fraction := f.measureProgress(status.Migration)
	if phase == phaseTraffic {
		if f.cutoverTime.IsZero() {
			f.cutoverTime = time.Now()
		}
		fraction = float64(time.Since(f.cutoverTime)) / float64(f.trafficDuration)
	}
	index := slices.IndexFunc(f.pending, func(candidate fault) bool { return candidate.Phase == phase && fraction >= candidate.Fraction })
	if index < 0 {
		return nil
	}
	due, victim := f.pending[index], status.Leader
	if f.pending = slices.Delete(f.pending, index, index+1); due.Action != killLeader {
		victim = f.nodeAddresses[(slices.Index(f.nodeAddresses, status.Leader)+1)%len(f.nodeAddresses)]
	}
	if victim != f.address {
		return nil
	}
	return f.injectFault(ctx, due)
}

func (f *faultInjector) injectFault(ctx context.Context, due fault) error {
	if err := poll.Sleep(ctx, faultDelay); err != nil {
		return err
	}
	log.Printf("%s: %s in the %s", f.name, due.Action, due.Phase)
	downtime := restartDelay
	if due.Action == stopFollower {
		downtime = f.outageDuration
	}
	record := injectedFault{due, f.name, time.Now(), time.Now().Add(downtime)}
	f.injected = append(f.injected, record)
	err := errors.Join(f.server.Kill(ctx), writeJSON(filepath.Join(f.outputDirectory, f.name+faultFileSuffix), f.injected))
	if err == nil && due.Action == eraseFollower {
		err = os.RemoveAll(f.server.DataDirectory)
	}
	if err = errors.Join(err, poll.Sleep(ctx, time.Until(record.RestartTime))); err != nil {
		return err
	}
	if err := f.server.Start(ctx); err != nil {
		return err
	}
	// Other supervisors have handled the faults that became due meanwhile.
	if status, err := f.cluster.WaitForLeader(ctx); err == nil {
		phase, fraction := f.measureProgress(status.Migration)
		if phase == phaseTraffic {
			fraction = float64(time.Since(f.cutoverTime)) / float64(f.trafficDuration)
		}
		f.pending = slices.DeleteFunc(f.pending, func(missed fault) bool { return missed.Phase == phase && missed.Fraction <= fraction })
	}
	return nil
}
