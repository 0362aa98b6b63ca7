package expression

import (
	"context"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/memorybudget"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/base/tempfile"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

const (
	// memoryGrantSize is the unit in which a statement draws from the pool. Its first unit is free, so that large
	// statements cannot make small ones fail.
	memoryGrantSize = 256 << 10
	// ValueOverhead covers an interface value and its boxed header.
	ValueOverhead = 32
	// EntryOverhead covers a slice header or map entry that refers to a buffered row.
	EntryOverhead = 64
	// spillDivisor bounds the share of the pool that an operator keeps if it can spill, which leaves room for those that cannot.
	spillDivisor = 8
	// minChargedValueSize is the size from which a value is charged while an expression holds it.
	minChargedValueSize = 1 << 10
	// A statement that waits for memory tries again after each memoryPollInterval, until memoryWaitTimeout.
	memoryPollInterval, memoryWaitTimeout = 10 * time.Millisecond, 5 * time.Minute
)

// MemoryPool bounds the rows, values and plans that all statements of a node hold.
type MemoryPool struct {
	Limit int64
	// SpillDirectory takes the temporary files of operators. If it is empty, nothing spills.
	SpillDirectory string
	SpillQuota     tempfile.Quota
	Share          memorybudget.Share
}

// MemoryAccount is one statement's share of a MemoryPool. granted is the peak of used, and returns to the pool at Reset.
type MemoryAccount struct {
	Pool          *MemoryPool
	used, granted int64
}

// Reserve accounts for byteCount more bytes, or fails with error 3170 and accounts for nothing.
func (a *MemoryAccount) Reserve(byteCount int) error {
	if missing := a.used + int64(byteCount) - a.granted - memoryGrantSize; missing > 0 {
		grant := missing + memoryGrantSize
		if !a.Pool.Share.TryAdd(grant, a.Pool.Limit) {
			return sqlerror.New(sqlerror.CapacityExceeded, "Memory capacity of %d bytes for running statements exceeded. "+
				"Add an index or a LIMIT, use shorter statements or values, or raise the node's memory budget", a.Pool.Limit)
		}
		a.granted += grant
	}
	a.used += int64(byteCount)
	return nil
}

// ReserveOrWait is Reserve that waits for other statements to end. It leaves a quarter of the pool to them, unless they use
// little. An account that already holds a grant does not wait, so waiting statements never wait for each other's memory.
func (a *MemoryAccount) ReserveOrWait(ctx context.Context, byteCount int) error {
	deadline, limit := time.Now().Add(memoryWaitTimeout), a.Pool.Limit
	for a.granted == 0 && a.used+int64(byteCount) <= limit && time.Now().Before(deadline) {
		if used := a.Pool.Share.Used(); (used <= limit/spillDivisor || used+int64(byteCount) <= limit-limit/4) && a.Reserve(byteCount) == nil {
			return nil
		}
		if err := poll.Sleep(ctx, memoryPollInterval); err != nil {
			return err
		}
	}
	return a.Reserve(byteCount)
}

// Release returns bytes for reuse by the same statement.
func (a *MemoryAccount) Release(byteCount int) { a.used -= int64(byteCount) }

// Check is Reserve for bytes that become garbage before the statement allocates more.
func (a *MemoryAccount) Check(byteCount int) error {
	err := a.Reserve(byteCount)
	if err == nil {
		a.Release(byteCount)
	}
	return err
}

// Reset returns everything to the pool at the end of a statement.
func (a *MemoryAccount) Reset() {
	if a.granted != 0 {
		a.Pool.Share.Add(-a.granted)
	}
	a.used, a.granted = 0, 0
}

// Reservation is the part of a MemoryAccount that one operator holds.
type Reservation struct{ byteCount int }

// Grow is MemoryAccount.Reserve.
func (r *Reservation) Grow(ctx *Context, byteCount int) error {
	err := ctx.Memory.Reserve(byteCount)
	if err == nil {
		r.byteCount += byteCount
	}
	return err
}

// GrowOrSpill is Grow for an operator that can continue on disk. If it reports true, it has reserved nothing.
func (r *Reservation) GrowOrSpill(ctx *Context, byteCount int) (mustSpill bool, err error) {
	pool := ctx.Memory.Pool
	if pool.SpillDirectory == "" {
		return false, r.Grow(ctx, byteCount)
	}
	return int64(r.byteCount+byteCount) > pool.GetSpillThreshold() || r.Grow(ctx, byteCount) != nil, nil
}

// GrowOrSpillLate is GrowOrSpill for an operator with random access, which is several times slower on disk. It stays in memory
// until its statement holds half of the pool.
func (r *Reservation) GrowOrSpillLate(ctx *Context, byteCount int) (mustSpill bool, err error) {
	if ctx.Memory.used+int64(byteCount) <= ctx.Memory.Pool.Limit/2 && r.Grow(ctx, byteCount) == nil {
		return false, nil
	}
	return r.GrowOrSpill(ctx, byteCount)
}

// SpilledHashTable maps keys to rows in temporary files. Its methods return an error of visit unwrapped.
type SpilledHashTable interface {
	// AddRow retains neither key nor row.
	AddRow(ctx *Context, key []byte, row Row) error
	// FinishWriting follows the last AddRow, and precedes the first visit.
	FinishWriting(ctx *Context) error
	// VisitMatches passes at least the rows of key, in the order in which they were added.
	VisitMatches(ctx *Context, key []byte, visit func(Row) error) error
	VisitRows(ctx *Context, visit func(Row) error) error
	Close(ctx *Context)
}

// HoldValue charges a computed value if it is large.
func (r *Reservation) HoldValue(ctx *Context, value sqlvalue.Datum) error {
	if size := EstimateContentSize(value); size >= minChargedValueSize {
		return r.Grow(ctx, size)
	}
	return nil
}

// Release returns all bytes to the account.
func (r *Reservation) Release(ctx *Context) {
	if r.byteCount != 0 {
		ctx.Memory.Release(r.byteCount)
		r.byteCount = 0
	}
}

// Sizer is a value that knows the memory that it retains.
type Sizer interface{ Size() int }

// EstimateRowSize returns the approximate memory that row retains.
func EstimateRowSize(row Row) int {
	size := EntryOverhead + ValueOverhead*len(row)
	for _, value := range row {
		size += EstimateContentSize(value)
	}
	return size
}

// EstimateContentSize returns the approximate memory that value retains beyond ValueOverhead.
func EstimateContentSize(value sqlvalue.Datum) int {
	switch value := value.(type) {
	case nil, int64, uint64, float64, sqlvalue.DateTime:
		return 0
	case string:
		return len(value)
	case sqlvalue.Decimal, sqlvalue.ScaledDecimal:
		return 2 * ValueOverhead
	case []any:
		return EstimateRowSize(value)
	case Sizer:
		return value.Size()
	}
	return 0
}

// cloneContent copies a value that may be a part of a larger one, so that it retains only what EstimateContentSize counts.
func cloneContent(value sqlvalue.Datum) sqlvalue.Datum {
	switch value := value.(type) {
	case string:
		return strings.Clone(value)
	case *sqlvalue.JSON:
		return value.Detach()
	}
	return value
}

// GetSpillThreshold returns the memory that an operator keeps if it can spill.
func (p *MemoryPool) GetSpillThreshold() int64 { return p.Limit / spillDivisor }

// Size returns the reserved bytes.
func (r *Reservation) Size() int { return r.byteCount }
