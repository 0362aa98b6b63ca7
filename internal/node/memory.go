package node

import "runtime/debug"

const (
	// executableMemory covers the resident pages of the program's file, about 45 MiB, which Go's limit does not count.
	executableMemory = 64 << 20
	// fixedHeapMemory covers the runtime's own structures and the objects that live as long as the process. Without this deduction,
	// a small budget leaves so little room for garbage that collections run continuously; see journal/query-speed.md.
	fixedHeapMemory = 64 << 20
	// The block cache and the memtables are on the Go heap, so collections need not start before its limit nears.
	garbageCollectionPercent = 400
)

// memoryShares divides Config.MemoryBudget, in bytes. What the other shares leave of runtime is for connections,
// transactions in transit, and garbage.
type memoryShares struct {
	runtime, storage, logCache, statements, plans, uncommittedChanges int64
	// clients bounds statements, uncommitted changes, user variables and prepared statements together.
	clients int64
}

func divideMemory(budget int64) memoryShares {
	// The heap passes its limit briefly while a collection runs.
	runtime := budget - executableMemory - budget/64
	return memoryShares{runtime: runtime, storage: (runtime - fixedHeapMemory) / 2, logCache: runtime / 32, statements: budget / 4,
		plans: budget / 16, uncommittedChanges: budget / 16, clients: min(budget/2, runtime-fixedHeapMemory)}
}

func (s memoryShares) limitRuntime() {
	debug.SetMemoryLimit(s.runtime)
	debug.SetGCPercent(garbageCollectionPercent)
}
