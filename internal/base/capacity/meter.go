// Package capacity estimates how much work the processors of this process could do, in a unit that is comparable between machines.
package capacity

import (
	"cmp"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/transload/transload/internal/base/compression"
)

// windowLength is the number of readings that an Estimate covers.
const windowLength = 20

// Estimate is zero until a Meter has a full window.
type Estimate struct {
	// Capacity is how often the processors could compress referenceText in a second, without the time that a hypervisor withholds.
	Capacity uint64
	// Utilization is the share of that time that the process has used.
	Utilization float64
}

// Meter holds recent readings. The zero value is ready. It is not safe for concurrent use.
type Meter struct {
	readings              []reading
	referenceText, buffer []byte
}

type reading struct {
	readTime time.Time
	// processSeconds is the processor time of this process. busySeconds and stolenSeconds are those of the machine.
	processSeconds, busySeconds, stolenSeconds float64
	compressionDuration                        time.Duration
}

// Measure adds a reading, which takes under a millisecond, and returns the estimate for the window.
func (m *Meter) Measure() Estimate {
	m.readings = append(m.readings[max(0, len(m.readings)-windowLength):], m.takeReading())
	if len(m.readings) <= windowLength {
		return Estimate{}
	}
	return computeEstimate(m.readings, runtime.GOMAXPROCS(0))
}

func (m *Meter) takeReading() reading {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
	taken := reading{readTime: time.Now(), processSeconds: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()}
	if filesystem, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := filesystem.Stat() // Without it no time counts as stolen.
		times := stat.CPUTotal
		taken.busySeconds, taken.stolenSeconds = times.User+times.Nice+times.System+times.IRQ+times.SoftIRQ, times.Steal
	}
	for number := int64(1); len(m.referenceText) < 16<<10; number++ {
		m.referenceText = strconv.AppendInt(m.referenceText, number*number%9973, 10)
	}
	m.buffer = compression.AppendBlock(m.buffer[:0], m.referenceText) // The first pass fills the caches.
	startTime := time.Now()
	m.buffer = compression.AppendBlock(m.buffer[:0], m.referenceText)
	taken.compressionDuration = time.Since(startTime)
	return taken
}

// computeEstimate uses the fastest compression, which the load of the process affects least.
func computeEstimate(readings []reading, processorCount int) Estimate {
	first, last := readings[0], readings[len(readings)-1]
	fastest := slices.MinFunc(readings, func(a, b reading) int { return cmp.Compare(a.compressionDuration, b.compressionDuration) })
	availableCount := float64(processorCount)
	if busySeconds, stolenSeconds := last.busySeconds-first.busySeconds, last.stolenSeconds-first.stolenSeconds; busySeconds > 0 && stolenSeconds > 0 {
		availableCount *= busySeconds / (busySeconds + stolenSeconds)
	}
	return Estimate{
		Capacity:    uint64(availableCount / max(fastest.compressionDuration, time.Microsecond).Seconds()),
		Utilization: (last.processSeconds - first.processSeconds) / last.readTime.Sub(first.readTime).Seconds() / availableCount,
	}
}
