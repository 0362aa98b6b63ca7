// Package memorybudget bounds the memory that the clients of a node hold together. Each kind of use also has a limit of its own,
// and those limits add up to more than the node has.
package memorybudget

import (
	"sync/atomic"
)

const (
	// statementReserveDivisor sets the part of a Budget that idle sessions cannot take from running statements.
	statementReserveDivisor = 8
	// guaranteedDivisor sets the part of a Budget that a Share gets although others have used it up.
	guaranteedDivisor = 64
)

// Budget is the common limit of several Shares.
type Budget struct {
	limit int64
	used  atomic.Int64
}

// New returns a Budget of limit bytes.
func New(limit int64) *Budget { return &Budget{limit: limit} }

// Share counts the bytes of one kind of use. It is safe for concurrent use once its fields are set.
type Share struct {
	// Budget is nil for a Share that has only its own limit.
	Budget *Budget
	// IsTransient means that the memory is released when its statement ends.
	IsTransient bool

	used atomic.Int64
}

// Used returns the counted bytes.
func (s *Share) Used() int64 { return s.used.Load() }

// Add counts byteCount, which may be negative, regardless of the limits.
func (s *Share) Add(byteCount int64) { s.add(byteCount) }

func (s *Share) add(byteCount int64) (used int64, isWithinBudget bool) {
	used = s.used.Add(byteCount)
	if s.Budget == nil {
		return used, true
	}
	limit := s.Budget.limit
	if !s.IsTransient {
		limit -= limit / statementReserveDivisor
	}
	return used, s.Budget.used.Add(byteCount) <= limit || used <= s.Budget.limit/guaranteedDivisor
}

// TryAdd counts byteCount unless s would exceed limit, or all shares their Budget.
func (s *Share) TryAdd(byteCount, limit int64) bool {
	if used, isWithinBudget := s.add(byteCount); used > limit || !isWithinBudget {
		s.Add(-byteCount)
		return false
	}
	return true
}
