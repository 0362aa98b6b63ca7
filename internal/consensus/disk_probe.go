package consensus

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/poll"
)

const (
	diskProbeName = "disk-probe"
	diskProbeSize = 4 << 10
	// probesPerWindow bounds the probes of one measureLatencies call.
	probesPerWindow = 20
)

// diskProbe times what an append to the log costs: one overwrite and one fdatasync. A stalled probe cannot be
// cancelled, so concurrent callers share one.
type diskProbe struct {
	filesystem vfs.FS
	path       string
	goroutines sync.WaitGroup

	mutex sync.Mutex
	// running is nil between probes.
	running *diskProbeRun
}

type diskProbeRun struct {
	startTime time.Time
	done      chan struct{}
	err       error // readable once done is closed
}

func (p *diskProbe) startOrJoinRun() *diskProbeRun {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running == nil {
		run := &diskProbeRun{startTime: time.Now(), done: make(chan struct{})}
		p.running = run
		p.goroutines.Go(func() {
			run.err = p.writeAndSync()
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.running = nil
			close(run.done)
		})
	}
	return p.running
}

func (p *diskProbe) writeAndSync() error {
	file, err := p.filesystem.OpenReadWrite(p.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(make([]byte, diskProbeSize), 0)
	return errors.Join(err, file.SyncData(), file.Close())
}

// measureLatencies probes until window has passed or a latency is below stopLatency. If no probe ends in that time, the
// only result is the duration of the running one so far.
func (p *diskProbe) measureLatencies(ctx context.Context, window, stopLatency time.Duration) (latencies []time.Duration, err error) {
	run := p.startOrJoinRun()
	windowContext, cancel := context.WithTimeout(ctx, window)
	defer cancel()
	for ; ; run = p.startOrJoinRun() {
		select {
		case <-run.done:
			latency := time.Since(run.startTime)
			if latencies = append(latencies, latency); run.err != nil || latency < stopLatency {
				return latencies, run.err
			}
		case <-windowContext.Done():
			if len(latencies) == 0 {
				latencies = append(latencies, time.Since(run.startTime))
			}
		}
		if poll.Sleep(windowContext, window/probesPerWindow) != nil {
			return latencies, ctx.Err()
		}
	}
}
