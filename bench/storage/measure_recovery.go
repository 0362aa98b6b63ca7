package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/base/objectstore"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/base/ports"
	"github.com/transload/transload/internal/base/secret"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/node/archive"
	"github.com/transload/transload/internal/node/backup"
	"github.com/transload/transload/internal/testenv/s3test"
	"github.com/transload/transload/internal/testenv/workload"
)

// recoveryRun is a cluster with the freight database.
type recoveryRun struct {
	*benchmark
	systemName string
	target     *harness.TransloadTarget
	dataset    *workload.Dataset
	ledger     *workload.Ledger
}

func newRecoveryRun(ctx context.Context, b *benchmark, systemName string, t harness.Target) (r recoveryRun, err error) {
	if b.UsesRunningServers() {
		return r, errors.New("the measure needs local nodes")
	}
	dataset := workload.NewDataset(b.Seed, b.SourceMegabytes*1e6)
	r = recoveryRun{b, systemName, t.(*harness.TransloadTarget), dataset, workload.NewLedger(dataset)}
	if r.target.Endpoints, err = t.ListEndpoints(ctx); err != nil {
		return r, err
	}
	return r, dataset.Populate(ctx, r.target.Endpoints[0], nil)
}

// measureArchive times the archive's replay.
func measureArchive(ctx context.Context, b *benchmark) error {
	return b.AlternateOnNewTargets(ctx, b.ListSystemsExcept(harness.PeerNames...), func(ctx context.Context, name string, t harness.Target) error {
		r, err := newRecoveryRun(ctx, b, name, t)
		if err != nil {
			return err
		}
		return r.runInDirectory(r.storeDirectory, func(directory string) error { return r.measureReplay(ctx, directory) })
	})
}

// measureBackups times backups and restores with each kind of store. All rounds of a system use one cluster.
func measureBackups(ctx context.Context, b *benchmark) error {
	err := s3test.SetCredentials()
	for _, s := range b.ListSystemsExcept(harness.PeerNames...) {
		if err == nil {
			err = measureBackupsOfSystem(ctx, b, s)
		}
	}
	return err
}

func measureBackupsOfSystem(ctx context.Context, b *benchmark, s harness.System) error {
	t, err := s.Start(ctx)
	if err != nil {
		return err
	}
	defer t.Close()
	r, err := newRecoveryRun(ctx, b, s.Name, t)
	if err != nil {
		return err
	}
	traffic := r.startTraffic(ctx, 0)
	err = poll.Sleep(ctx, r.Duration)
	traffic.Stop()
	peakRate := float64(r.ledger.AcknowledgedCount()) / r.Duration.Seconds()
	for _, storeName := range slices.Repeat(b.storeNames, b.RoundCount) {
		if err != nil {
			break
		}
		err = r.runInDirectory(r.storeDirectory, func(directory string) error {
			switch storeName {
			case "directory":
				return r.measureBackup(ctx, storeName, directory, peakRate)
			case "s3":
				server, err := s3test.Start(ctx, directory)
				if err != nil {
					return err
				}
				defer server.Stop()
				return r.measureBackup(ctx, storeName, s3test.NewLocation(server.Address), peakRate)
			default:
				return fmt.Errorf("--stores: expected directory or s3, got %q", storeName)
			}
		})
	}
	return err
}

// runInDirectory creates a temporary directory in parent, or beside the nodes' if parent is empty.
func (r recoveryRun) runInDirectory(parent string, use func(directory string) error) error {
	directory, err := os.MkdirTemp(cmp.Or(parent, r.Root), "")
	if err != nil {
		return err
	}
	defer harness.RemoveDirectory(directory)
	return use(directory)
}

type commandUsage struct{ seconds, peakMegabytes float64 }

func (r recoveryRun) runCommand(ctx context.Context, arguments ...string) (usage commandUsage, err error) {
	var output bytes.Buffer
	command, startTime := exec.CommandContext(ctx, r.target.Cluster.Nodes[0].Executable, arguments...), time.Now()
	command.Env, command.Stderr = append(os.Environ(), secret.PasswordVariable+"="+r.target.Endpoints[0].Password), &output
	if err := command.Start(); err != nil {
		return usage, err
	}
	// An exited process reports no memory.
	for megabytes := 0.0; err == nil && poll.Sleep(ctx, 10*time.Millisecond) == nil; megabytes, err = harness.ReadProcessPeakMegabytes(command.Process.Pid) {
		usage.peakMegabytes = megabytes
	}
	if err := command.Wait(); err != nil {
		return usage, fmt.Errorf("transload %s: %w\n%s", arguments[0], err, output.Bytes())
	}
	usage.seconds = time.Since(startTime).Seconds()
	return usage, nil
}

// restoreNode checks the restored rows against history, unless that is nil.
func (r recoveryRun) restoreNode(ctx context.Context, history workload.History, flags ...string) (usage commandUsage, err error) {
	reservation, err := ports.ReserveBlock()
	if err != nil {
		return usage, err
	}
	defer reservation.Release()
	err = r.runInDirectory("", func(directory string) (err error) {
		launcher := localcluster.Launcher{Executable: r.target.Cluster.Nodes[0].Executable, Password: r.target.Endpoints[0].Password}
		cluster := launcher.NewCluster(directory, localcluster.Layout{NodeCount: 1, BasePort: reservation.First}, r.NodeArguments...)
		node := cluster.Nodes[0]
		usage, err = r.runCommand(ctx, slices.Concat([]string{"restore", "--data-dir", node.DataDirectory, "--listen", node.Address}, r.NodeArguments, flags)...)
		if err != nil || history == nil {
			return err
		}
		node.Arguments = append([]string{"node", "--data-dir", node.DataDirectory, "--listen", node.Address}, r.NodeArguments...)
		if err := node.Start(ctx); err != nil {
			return err
		}
		if err = poll.WaitUntil(ctx, func() error { return harness.Execute(ctx, node.Endpoint, "USE "+workload.Database) }); err == nil {
			_, err = r.dataset.Check(ctx, node.Endpoint, history)
		}
		return errors.Join(err, node.Kill(context.WithoutCancel(ctx)))
	})
	return usage, err
}

// waitForArchive returns once the archive restores to endTime, with its largest lag until then.
func (r recoveryRun) waitForArchive(ctx context.Context, endTime time.Time) (maxLagSeconds float64, err error) {
	err = poll.WaitUntil(ctx, func() error {
		status, err := r.target.Admin.WaitForLeader(ctx)
		if err != nil {
			return err
		}
		if maxLagSeconds = max(maxLagSeconds, status.Archive.LagSeconds); status.Archive.RecoveryTime.Before(endTime) {
			return fmt.Errorf("the archive lags: %s", status.Archive.Error)
		}
		return nil
	})
	return maxLagSeconds, err
}

func (r recoveryRun) startTraffic(ctx context.Context, transactionsPerSecond int) *workload.Run {
	return r.dataset.Start(ctx, r.ledger, workload.Options{Endpoints: r.target.Endpoints[:1], ClientCount: r.ThreadCount, Rate: transactionsPerSecond})
}

// measureReplay archives unlimited traffic. The replay takes the time by which its restore exceeds that of the backup alone.
func (r recoveryRun) measureReplay(ctx context.Context, location string) error {
	if _, err := r.runCommand(ctx, "archive", "enable", "--cluster", r.target.Endpoints[0].Address, "--to", location, "--no-encryption"); err != nil {
		return err
	}
	if _, err := r.waitForArchive(ctx, time.Now()); err != nil {
		return err
	}
	startTime, traffic := time.Now(), r.startTraffic(ctx, 0)
	lagSeconds, err := r.waitForArchive(ctx, startTime.Add(r.Duration))
	traffic.Stop()
	transactionCount := float64(r.ledger.AcknowledgedCount())
	peakRate := transactionCount / time.Since(startTime).Seconds()
	_, waitErr := r.waitForArchive(ctx, time.Now())
	_, disableErr := r.runCommand(ctx, "archive", "disable", "--cluster", r.target.Endpoints[0].Address)
	backupOnly, backupErr := r.restoreNode(ctx, nil, "--input", location, "--stop-before-time", archive.FormatTime(startTime))
	complete, completeErr := r.restoreNode(ctx, r.ledger.History(), "--input", location)
	if err := errors.Join(err, waitErr, disableErr, backupErr, completeErr); err != nil {
		return err
	}
	r.Results.Add(harness.NewRate("recovery, peak writes with an archive", "tx/s"), r.systemName, peakRate)
	r.Results.Add(harness.NewCost("recovery, largest archive lag", "s"), r.systemName, lagSeconds)
	r.Results.Add(harness.NewRate("recovery, replay", "tx/s"), r.systemName, transactionCount/(complete.seconds-backupOnly.seconds))
	r.Results.Add(harness.NewCost("recovery, replay, memory", "MB"), r.systemName, complete.peakMegabytes)
	return nil
}

// measureBackup takes a backup from the leader, under half of peakRate or the target of 6,000 tx/s.
func (r recoveryRun) measureBackup(ctx context.Context, storeName, location string, peakRate float64) error {
	syscall.Sync() // The writeback of an earlier round would raise the p99 before the backup.
	baselineTime, traffic := time.Now(), r.startTraffic(ctx, min(int(peakRate/2), 6000))
	defer traffic.Stop()
	sleepErr, startTime := poll.Sleep(ctx, r.Duration), time.Now()
	saving, err := r.runCommand(ctx, "backup", "--cluster", r.target.Endpoints[0].Address, "--output", location, "--no-encryption")
	traffic.Stop()
	store, openErr := objectstore.Open(location, nil)
	if err := errors.Join(sleepErr, err, openErr); err != nil {
		return err
	}
	stored, openErr := backup.Open(ctx, store)
	history := r.ledger.History()
	before := history.Filter(func(record workload.Record) bool {
		return record.Start.After(baselineTime) && record.End.Before(startTime)
	})
	during := history.Filter(func(record workload.Record) bool { return record.End.After(startTime) })
	restoring, err := r.restoreNode(ctx, history.ForgetOutcomesAfter(startTime), "--input", location)
	if err := errors.Join(openErr, err); err != nil {
		return err
	}
	addResult := func(name, unit string, value float64) {
		newMetric := harness.NewCost
		if unit == "MB/s" {
			newMetric = harness.NewRate
		}
		r.Results.Add(newMetric("recovery, "+storeName+", "+name, unit), r.systemName, value)
	}
	megabytes := float64(stored.SumSizes()) / 1e6
	addResult("traffic", "tx/s", float64(len(during))/saving.seconds)
	addResult("size", "MB", megabytes)
	addResult("backup", "MB/s", megabytes/saving.seconds)
	addResult("restore", "MB/s", megabytes/restoring.seconds)
	addResult("memory", "MB", max(saving.peakMegabytes, restoring.peakMegabytes))
	addResult("p99 before", "ms", before.ComputeLatency(0.99).Seconds()*1000)
	addResult("p99 during", "ms", during.ComputeLatency(0.99).Seconds()*1000)
	return nil
}
