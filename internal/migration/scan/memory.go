package scan

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"

	"golang.org/x/sync/semaphore"
)

// rowCopyCount is the number of times that a piece holds its current row: in the packet, encoded, and in
// the buffers that build, compress and write an sstable block.
const rowCopyCount = 6

// getMemoryBudget returns the quarter of the process's memory limit that reading may use.
func getMemoryBudget() int64 { return debug.SetMemoryLimit(-1) / 4 }

// GetDefaultConnectionCount returns the number of connections that read the source in parallel.
// A connection is idle while its chunk replicates, so there are more of them than busy cores.
func GetDefaultConnectionCount() int {
	const bytesPerConnection = 16 << 20
	return min(max(2*runtime.GOMAXPROCS(0), 4), 16, CountAffordableBuffers(bytesPerConnection))
}

// CountAffordableBuffers returns how many buffers of bufferBytes fit the memory budget, and at least one.
func CountAffordableBuffers(bufferBytes int64) int {
	return int(max(1, min(getMemoryBudget()/bufferBytes, math.MaxInt32)))
}

// rowMemory lowers the number of pieces in process when their rows are large.
type rowMemory struct {
	budget    int64
	available *semaphore.Weighted
}

func newRowMemory(budget int64) rowMemory { return rowMemory{budget, semaphore.NewWeighted(budget)} }

// use waits until the budget has room for rows of rowBytes, and calls process. A row that exceeds the budget is processed alone.
func (m rowMemory) use(ctx context.Context, rowBytes float64, process func() error) error {
	weight := min(int64(rowCopyCount*rowBytes), m.budget)
	if m.available.Acquire(ctx, weight) != nil {
		return context.Cause(ctx)
	}
	defer m.available.Release(weight)
	return process()
}
