// Package sampler records what a process and its machine spend their time on, and averages those records over an interval.
package sampler

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	"github.com/transload/transload/internal/base/poll"
)

// The names of the values that come from the kernel. Those of a Transload server are its metrics without the prefix transload_.
// All are counters, except ResidentBytes and CoreCount.
const (
	CPUSeconds        = "cpu_seconds"
	RunQueueSeconds   = "run_queue_seconds"
	ResidentBytes     = "resident_bytes"
	DiskReadBytes     = "disk_read_bytes"
	DiskWrittenBytes  = "disk_written_bytes"
	CallReadBytes     = "system_call_read_bytes"
	CallWrittenBytes  = "system_call_written_bytes"
	CoreCount         = "machine_cores"
	IdleSeconds       = "machine_idle_seconds"
	StolenSeconds     = "machine_stolen_seconds"
	DiskBusySeconds   = "machine_disk_busy_seconds"
	LinkReceivedBytes = "machine_received_bytes"
	LinkSentBytes     = "machine_sent_bytes"
)

const (
	sampleInterval = time.Second
	requestTimeout = 2 * time.Second
	// ProfileDirectorySuffix ends the name of a process's directory of CPU profiles.
	ProfileDirectorySuffix = ".profiles"
)

// Schedule says how often a server's profiles are read.
type Schedule struct {
	// Every stackSampleCount-th sample has the goroutines' stacks.
	stackSampleCount                 int
	profileDuration, profileInterval time.Duration
}

// ShortRun profiles without a pause, for phases of seconds. LongRun is for phases of many minutes.
var (
	ShortRun = Schedule{1, 2 * time.Second, 2 * time.Second}
	LongRun  = Schedule{4, 8 * time.Second, 2 * time.Minute}
)

// Target is a process to sample.
type Target struct {
	// FindPID returns 0 while the process is down.
	FindPID func() (int, error)
	// HTTPAddress is the --http-listen of a Transload server, or empty.
	HTTPAddress string
	// Directory selects the disk, and Interface is the name of the network interface.
	Directory, Interface string
}

// Record appends a sample of t to the file pathPrefix+FileSuffix each second until ctx ends, and saves CPU profiles beside it.
// A sample omits what cannot be read at that time, since the process may be down.
func (t Target) Record(ctx context.Context, pathPrefix string, schedule Schedule) error {
	output, err := createSeriesFile(pathPrefix + FileSuffix)
	if err != nil {
		return err
	}
	defer output.close()
	if t.HTTPAddress != "" {
		if err := os.MkdirAll(pathPrefix+ProfileDirectorySuffix, 0o700); err != nil {
			return err
		}
		var profiling sync.WaitGroup
		defer profiling.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		profiling.Go(func() { t.saveProfiles(ctx, pathPrefix+ProfileDirectorySuffix, schedule) })
	}
	for index := 0; poll.Sleep(ctx, time.Until(time.Now().Truncate(sampleInterval).Add(sampleInterval))) == nil; index++ {
		sample := Sample{Time: time.Now(), Values: map[string]float64{}}
		if pid, _ := t.FindPID(); pid != 0 {
			t.readMachine(pid, sample.Values)
			readProcess(pid, sample.Values)
		}
		if t.HTTPAddress != "" {
			t.readMetrics(ctx, sample.Values)
			if index%schedule.stackSampleCount == 0 {
				if stacks, err := t.fetch(ctx, "/debug/pprof/goroutine?debug=1", requestTimeout); err == nil {
					sample.GoroutineCounts = countGoroutines(stacks)
				}
			}
		}
		if err := output.append(sample); err != nil {
			return err
		}
	}
	return nil
}

// readMachine counts only the cores on which the process may run.
func (t Target) readMachine(pid int, values map[string]float64) {
	var cores unix.CPUSet
	machine, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(pid, &cores) != nil {
		return
	}
	stat, _ := machine.Stat()
	for core, times := range stat.CPU {
		if cores.IsSet(int(core)) {
			values[CoreCount]++
			values[IdleSeconds] += times.Idle + times.Iowait
			values[StolenSeconds] += times.Steal
		}
	}
	links, _ := machine.NetDev()
	values[LinkReceivedBytes], values[LinkSentBytes] = float64(links[t.Interface].RxBytes), float64(links[t.Interface].TxBytes)
	var directory unix.Stat_t
	devices, err := blockdevice.NewDefaultFS()
	if err != nil || unix.Stat(t.Directory, &directory) != nil {
		return
	}
	disks, _ := devices.ProcDiskstats()
	for _, disk := range disks {
		if unix.Mkdev(disk.MajorNumber, disk.MinorNumber) == directory.Dev {
			values[DiskBusySeconds] = float64(disk.IOsTotalTicks) / 1000
		}
	}
}

func readProcess(pid int, values map[string]float64) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	if stat, err := process.Stat(); err == nil {
		values[CPUSeconds], values[ResidentBytes] = stat.CPUTime(), float64(stat.ResidentMemory())
	}
	if counters, err := process.IO(); err == nil {
		values[DiskReadBytes], values[DiskWrittenBytes] = float64(counters.ReadBytes), float64(counters.WriteBytes)
		values[CallReadBytes], values[CallWrittenBytes] = float64(counters.RChar), float64(counters.WChar)
	}
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if times, err := thread.Schedstat(); err == nil {
			values[RunQueueSeconds] += float64(times.WaitingNanoseconds) / 1e9
		}
	}
}

// readMetrics adds up the series of each metric. The value of a histogram is its sum.
func (t Target) readMetrics(ctx context.Context, values map[string]float64) {
	text, _ := t.fetch(ctx, "/metrics", requestTimeout)
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, _ := parser.TextToMetricFamilies(strings.NewReader(text))
	for name, family := range families {
		if name, isOwn := strings.CutPrefix(name, "transload_"); isOwn {
			for _, series := range family.GetMetric() {
				// JSON has no infinity.
				if value := series.GetGauge().GetValue() + series.GetCounter().GetValue() + series.GetHistogram().GetSampleSum(); !math.IsInf(value, 0) {
					values[name] += value
				}
			}
		}
	}
}

func (t Target) saveProfiles(ctx context.Context, directory string, s Schedule) {
	for next := time.Now(); poll.Sleep(ctx, time.Until(next)) == nil; {
		next = time.Now().Add(s.profileInterval)
		path := filepath.Join(directory, time.Now().Format("20060102-150405.pprof"))
		if profile, err := t.fetch(ctx, fmt.Sprint("/debug/pprof/profile?seconds=", s.profileDuration.Seconds()), s.profileDuration+requestTimeout); err == nil {
			_ = os.WriteFile(path, []byte(profile), 0o600) // The next sample reports a full disk.
		}
	}
}

func (t Target) fetch(ctx context.Context, path string, timeout time.Duration) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+t.HTTPAddress+path, nil)
	if err != nil {
		return "", err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s: %s", path, response.Status)
	}
	return string(body), err
}
