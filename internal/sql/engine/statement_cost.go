package engine

import "time"

// StatementCost is what the slow log and the digest table report beyond a statement's duration and result.
type StatementCost struct {
	ExaminedRowCount uint64
	// LockWaitDuration covers row and gap locks.
	LockWaitDuration time.Duration
}

// Add adds other to c.
func (c *StatementCost) Add(other StatementCost) {
	c.ExaminedRowCount += other.ExaminedRowCount
	c.LockWaitDuration += other.LockWaitDuration
}

// TakeCost returns the cost of the statements since the last call, including their triggers and routines.
func (s *Session) TakeCost() StatementCost {
	cost := StatementCost{s.values.ExaminedRowCount, s.GetLockSession().TakeLockWaitDuration()}
	s.values.ExaminedRowCount = 0
	return cost
}
