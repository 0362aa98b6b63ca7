package harness

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/bench/sampler"
	"github.com/transload/transload/bench/timetable"
	"github.com/transload/transload/internal/base/poll"
)

// finalSampleDelay leaves time for a sample after the last phase.
const finalSampleDelay = 1200 * time.Millisecond

// Run names the run of a measure on one system.
type Run struct {
	MeasureName, SystemName string
	Target                  Target
	// SourceProcessID is 0 without a source.
	SourceProcessID int
}

// RecordPhases calls action, which returns the phases that it has timed, also after an error. With --profile-directory,
// it samples the processes of a Transload system meanwhile, and prints the table of where the time goes.
func (b *Benchmark) RecordPhases(ctx context.Context, run Run, action func() ([]timetable.Phase, error)) error {
	if b.profileDirectory == "" || FindTransload(run.Target) == nil {
		_, err := action()
		return err
	}
	directory := filepath.Join(b.profileDirectory, run.MeasureName+"-"+run.SystemName+time.Now().Format("-20060102-150405"))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	ctx, stopSamplers := context.WithCancel(ctx)
	var samplers errgroup.Group
	for name, process := range run.listProcesses() {
		process.Directory, process.Interface = b.Root, "lo"
		samplers.Go(func() error { return process.Record(ctx, filepath.Join(directory, name), sampler.ShortRun) })
	}
	phases, err := action()
	_ = poll.Sleep(ctx, finalSampleDelay) // A canceled run still gets its table.
	stopSamplers()
	err = errors.Join(err, samplers.Wait(), timetable.SavePhases(directory, phases))
	tables, reportError := timetable.WriteReport(directory)
	log.Printf("%s:\n%s", directory, tables)
	return errors.Join(err, reportError)
}

// listProcesses returns those on this machine, by name.
func (r Run) listProcesses() map[string]sampler.Target {
	processes := map[string]sampler.Target{timetable.ClientsName: {FindPID: func() (int, error) { return os.Getpid(), nil }}}
	if r.SourceProcessID != 0 {
		processes[timetable.SourceName] = sampler.Target{FindPID: func() (int, error) { return r.SourceProcessID, nil }}
	}
	if local, isLocal := r.Target.(*TransloadTarget); isLocal {
		for index, node := range local.Cluster.Nodes {
			processes[fmt.Sprint("node", index)] = sampler.Target{FindPID: node.FindPID, HTTPAddress: local.Cluster.GetHTTPAddress(index)}
		}
	}
	return processes
}
