package offload

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// CapacityProbeDuration spans two periods of a Linux CPU quota.
const CapacityProbeDuration = 200 * time.Millisecond

// MeasureCapacity occupies every processor for CapacityProbeDuration, and returns the bytes per second that this process could hash
// if it did nothing else. That is the speed of a processor times the processor time that the process gets, so its other work does not lower it.
func MeasureCapacity() float64 {
	startTime, startUsage := time.Now(), readClock(unix.CLOCK_PROCESS_CPUTIME_ID)
	var byteCount, threadUsage atomic.Int64
	var threads sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		threads.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			block, startUsage := make([]byte, 64<<10), readClock(unix.CLOCK_THREAD_CPUTIME_ID)
			for isOver := false; !isOver; isOver = time.Since(startTime) >= CapacityProbeDuration {
				block[0] = byte(xxhash.Sum64(block))
				byteCount.Add(int64(len(block)))
			}
			threadUsage.Add(readClock(unix.CLOCK_THREAD_CPUTIME_ID) - startUsage)
		})
	}
	threads.Wait()
	probeShare := float64(max(1, threadUsage.Load())) / float64(max(1, readClock(unix.CLOCK_PROCESS_CPUTIME_ID)-startUsage))
	return float64(byteCount.Load()) / time.Since(startTime).Seconds() / probeShare
}

// readClock returns nanoseconds.
func readClock(clockID int32) int64 {
	var value unix.Timespec
	_ = unix.ClockGettime(clockID, &value) // The arguments are valid.
	return value.Nano()
}
