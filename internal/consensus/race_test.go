//go:build race

package consensus

// The race detector's check of one large buffer cannot be preempted. At 8 MiB it blocks the garbage collector, and so every
// goroutine that allocates, for longer than the election timeout. See journal/check-after-26026d2.md.
const slowLinkChunkSize = 4 << 10
