// Package executor holds the operators that run a plan: scans through a transaction, joins, sorting, grouping, windows and set
// operations. An operator is immutable and keeps its state in the call of Run, so any number of sessions may run it at once.
//
// Rows are pushed: an operator sets the registers of its columns and calls its consumer. One that buffers rows has a set Saved of
// the columns that later operators read.
package executor

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/rowcodec"
)

// Operator produces rows.
type Operator = expression.Operator

// State is what the scans of one statement share.
type State struct {
	Transaction *txn.Transaction
	// DefaultLock applies to tables without a locking clause.
	DefaultLock txn.LockMode
	// ExclusiveTables replaces DefaultLock with txn.LockExclusive for some tables.
	ExclusiveTables []*catalog.Table
	// Writes is true if no row reaches the client before the statement ends.
	Writes bool
	// DirectRow is the current row of the scan of Query.Direct.
	DirectRow rowcodec.Row

	// budget is the cost that scans may still have within a Speculation, or 0 outside one.
	budget    int
	idleScans []*scanRun
}

// Session is implemented by the session of every context that reaches this package.
type Session interface {
	AccessState() *State
	// EstimateRowCount returns the recent size of a table that is not temporary.
	EstimateRowCount(table *catalog.Table) (uint64, error)
	// ComputeVirtualColumn evaluates the column at position on row, in which its inputs are valid.
	ComputeVirtualColumn(ctx *expression.Context, table *catalog.Table, columnIndex int, row rowcodec.Row) (rowcodec.Value, error)
}

func getState(ctx *expression.Context) *State { return ctx.Session.(Session).AccessState() }

// LocksPlainReads reports whether the isolation level makes tables without a locking clause take locks.
func LocksPlainReads(ctx *expression.Context) bool {
	transaction := getState(ctx).Transaction
	return transaction != nil && transaction.LocksPlainReads()
}

func (s *State) getReadOptions(source *plan.Scan) txn.ReadOptions {
	table := &source.Options
	options := txn.ReadOptions{Lock: s.DefaultLock, ForWrite: s.Writes}
	switch {
	case table.Exclusive:
		options.Lock = txn.LockExclusive
	case table.Shared:
		options.Lock = txn.LockShared
	case slices.Contains(s.ExclusiveTables, source.Table):
		options.Lock = txn.LockExclusive
	}
	switch {
	case table.NoWait:
		options.Wait = txn.NoWait
	case table.SkipLocked:
		options.Wait = txn.SkipLocked
	}
	return options
}
