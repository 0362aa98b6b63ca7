//go:build repro

package repro

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var maxBusyPercent = flag.Float64("max-busy-percent", 70, "share of the CPU time above which only a quarter of -parallel scripts run")

const (
	// durationsPath has a line with the seconds and the path of each long script.
	durationsPath = "durations.txt"
	// sampleInterval is also the least time between two optional starts, so that each sample shows some load of the previous one.
	sampleInterval = 250 * time.Millisecond
)

var (
	clockPattern      = regexp.MustCompile(`\btime\.(monotonic|perf_counter|time)\(`)
	fixedPortsPattern = regexp.MustCompile(`\b(open_migration|unpack_standby|reserve_ports)\(|has_fixed_ports`)
)

type script struct {
	name, path string
	readsClock bool
	// usesFixedPorts is true if the script waits for the ports of fixtures.py. Such scripts start one after another.
	usesFixedPorts bool
}

// listScripts returns the scripts that match pattern, longest first.
func listScripts(pattern string) ([]script, error) {
	content, err := os.ReadFile(durationsPath)
	if err != nil {
		return nil, err
	}
	secondsByPath := map[string]int{}
	for line := range strings.Lines(string(content)) {
		var seconds int
		var path string
		if _, err := fmt.Sscan(line, &seconds, &path); err != nil {
			return nil, fmt.Errorf("%s: line %q: %w", durationsPath, line, err)
		}
		secondsByPath[path] = seconds
	}
	paths, err := filepath.Glob(pattern)
	if err != nil {
		return nil, err
	}
	var scripts []script
	for _, path := range paths {
		source, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		scripts = append(scripts, script{strings.TrimSuffix(filepath.Base(path), ".py"), path, clockPattern.Match(source), fixedPortsPattern.Match(source)})
	}
	slices.SortStableFunc(scripts, func(a, b script) int { return cmp.Compare(secondsByPath[b.path], secondsByPath[a.path]) })
	return scripts, nil
}

// scheduler fills the idle cores of the machine with scripts. It admits minCount of them at any load, and up to maxCount while
// the load is below maxBusyPercent. Scripts differ too much in their use of cores for one fixed count.
type scheduler struct {
	minCount, maxCount int
	maxBusyPercent     float64
	// measureBusyPercent takes sampleInterval.
	measureBusyPercent func() (float64, error)
	// turn has one element while a caller of waitForSlot is first in the queue.
	turn chan struct{}
	// slots has one element for each running script.
	slots chan struct{}
	// averageBusyPercent covers about the last second. Only the holder of turn uses it.
	averageBusyPercent float64
}

func newScheduler(maxCount int, maxBusyPercent float64, measureBusyPercent func() (float64, error)) *scheduler {
	return &scheduler{
		minCount: (maxCount + 3) / 4, maxCount: maxCount, maxBusyPercent: maxBusyPercent, measureBusyPercent: measureBusyPercent,
		turn: make(chan struct{}, 1), slots: make(chan struct{}, maxCount),
	}
}

var getScheduler = sync.OnceValue(func() *scheduler {
	return newScheduler(flag.Lookup("test.parallel").Value.(flag.Getter).Get().(int), *maxBusyPercent, measureBusyPercent)
})

// waitForSlot returns when another script may start. The caller calls release at its end.
func (s *scheduler) waitForSlot() (release func(), err error) {
	s.turn <- struct{}{}
	defer func() { <-s.turn }()
	for len(s.slots) >= s.minCount {
		busyPercent, err := s.measureBusyPercent()
		if err != nil {
			return nil, err
		}
		s.averageBusyPercent += (busyPercent - s.averageBusyPercent) / 4
		if len(s.slots) < s.maxCount && max(busyPercent, s.averageBusyPercent) < s.maxBusyPercent {
			break
		}
	}
	s.slots <- struct{}{}
	return func() { <-s.slots }, nil
}

// measureBusyPercent counts the time in which a core waits for the disk as busy.
func measureBusyPercent() (float64, error) {
	idleBefore, totalBefore, err := readCPUTicks()
	if err != nil {
		return 0, err
	}
	time.Sleep(sampleInterval)
	idleAfter, totalAfter, err := readCPUTicks()
	return 100 - 100*(idleAfter-idleBefore)/max(totalAfter-totalBefore, 1), err
}

// readCPUTicks sums the ticks of the cores that this process may use.
func readCPUTicks() (idle, total float64, err error) {
	var allowed unix.CPUSet
	content, err := os.ReadFile("/proc/stat")
	if err := errors.Join(err, unix.SchedGetaffinity(0, &allowed)); err != nil {
		return 0, 0, err
	}
	for line := range strings.Lines(string(content)) {
		var name string
		var user, nice, system, coreIdle, ioWait, interrupt, softInterrupt, steal float64
		_, scanError := fmt.Sscan(line, &name, &user, &nice, &system, &coreIdle, &ioWait, &interrupt, &softInterrupt, &steal)
		if index, err := strconv.Atoi(strings.TrimPrefix(name, "cpu")); err == nil && scanError == nil && allowed.IsSet(index) {
			idle, total = idle+coreIdle, total+user+nice+system+coreIdle+ioWait+interrupt+softInterrupt+steal
		}
	}
	return idle, total, nil
}

func TestCPUTicksAreRead(t *testing.T) {
	idle, total, err := readCPUTicks()
	require.NoError(t, err)
	require.Positive(t, idle)
	require.Greater(t, total, idle)
}

func TestSchedulerFollowsTheLoad(t *testing.T) {
	for name, test := range map[string]struct {
		otherPercent, scriptPercent float64
		expectedPeakCount           int
	}{
		"scripts that wait":    {0, 1, 16},
		"scripts that compute": {20, 10, 5},
		"saturated machine":    {100, 1, 4},
	} {
		synctest.Test(t, func(t *testing.T) {
			var s *scheduler
			s = newScheduler(16, 70, func() (float64, error) {
				time.Sleep(sampleInterval)
				return test.otherPercent + test.scriptPercent*float64(len(s.slots)), nil
			})
			var scripts sync.WaitGroup
			peakCount := 0
			for range 100 {
				release, err := s.waitForSlot()
				require.NoError(t, err)
				peakCount = max(peakCount, len(s.slots))
				scripts.Go(func() {
					time.Sleep(10*time.Second + time.Millisecond)
					release()
				})
			}
			scripts.Wait()
			require.Equal(t, test.expectedPeakCount, peakCount, name)
		})
	}
}
