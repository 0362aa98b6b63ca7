package mysqlcompat

import (
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/transload/transload/internal/mysqlcompat/sqlvalue"
	"github.com/transload/transload/internal/sqlerror"
)

const (
	// memoryGrantSize is the unit in which a statement draws from the pool. Its first unit is free, so that large
	// statements cannot make small ones fail.
	memoryGrantSize = 256 << 10
	// valueOverhead covers an interface value and its boxed header.
	valueOverhead = 32
	// EntryOverhead covers a slice header or map entry that refers to a buffered row.
	EntryOverhead = 64
)

// MemoryPool bounds the rows that all statements of a node buffer for sorting, grouping and joining.
type MemoryPool struct {
	Limit int64
	used  atomic.Int64
}

// MemoryAccount is one statement's share of a MemoryPool.
type MemoryAccount struct {
	Pool          *MemoryPool
	used, granted int64
}

// Reserve accounts for byteCount more bytes, or fails with error 3170.
func (a *MemoryAccount) Reserve(byteCount int) error {
	a.used += int64(byteCount)
	missing := a.used - a.granted - memoryGrantSize
	if missing <= 0 {
		return nil
	}
	grant := missing + memoryGrantSize
	a.granted += grant
	if a.Pool.used.Add(grant) > a.Pool.Limit {
		return sqlerror.New(3170, "Memory capacity of %d bytes for sorting, grouping and joining exceeded. "+
			"Add an index or a LIMIT, or raise the node's memory budget", a.Pool.Limit)
	}
	return nil
}

// Release returns bytes for reuse by the same statement.
func (a *MemoryAccount) Release(byteCount int) { a.used -= int64(byteCount) }

// Reset returns everything to the pool at the end of a statement.
func (a *MemoryAccount) Reset() {
	if a.granted != 0 {
		a.Pool.used.Add(-a.granted)
	}
	a.used, a.granted = 0, 0
}

// reservation is the part of a MemoryAccount that one iterator holds.
type reservation struct{ byteCount int }

func (r *reservation) grow(ctx *sql.Context, byteCount int) error {
	r.byteCount += byteCount
	return GetState(ctx).Memory.Reserve(byteCount)
}

func (r *reservation) release(ctx *sql.Context) {
	GetState(ctx).Memory.Release(r.byteCount)
	r.byteCount = 0
}

// Sizer is a value that knows the memory that it retains.
type Sizer interface{ Size() int }

// EstimateRowSize returns the approximate memory that row retains.
func EstimateRowSize(row sql.Row) int {
	size := EntryOverhead + valueOverhead*len(row)
	for _, value := range row {
		switch value := value.(type) {
		case string:
			size += len(value)
		case sqlvalue.Decimal, sqlvalue.ScaledDecimal:
			size += valueOverhead
		case Sizer:
			size += value.Size()
		}
	}
	return size
}
