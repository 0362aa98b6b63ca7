package stream

import (
	"context"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
)

// Coverage says how much of a table a running load has copied.
type Coverage int

// The values of Coverage.
const (
	// CoverageNone is also the coverage of a table, or of a primary index ID, that the load does not know.
	CoverageNone Coverage = iota
	CoveragePartial
	CoverageComplete
)

// Filter restricts the stream to the key ranges that a running load has copied. Changes to other
// keys are discarded, because a later snapshot contains them.
//
// One goroutine calls the methods.
type Filter interface {
	// Coverage returns CoveragePartial for a table without a key if the cluster has some of its rows. Contains is then false only for a nil key.
	Coverage(table *catalog.Table) Coverage
	// Contains reports whether the storage key of a row lies in a copied range.
	Contains(table *catalog.Table, key []byte) bool
	// HasStaleRows reports whether the primary index of table may have rows outside the copied ranges.
	HasStaleRows(table *catalog.Table) bool
	// IsFollowingDump is true from the end of a dump until the load has taken the source's definitions.
	IsFollowingDump() bool
	// GetSpool returns the Spool of the tables that are being copied beside the stream, or nil.
	GetSpool() *Spool
	// Invalidate deletes the rows and index entries of table and durably marks it as not copied.
	// The stream has no uncommitted change in flight during the call.
	Invalidate(ctx context.Context, table *catalog.Table) error
	// MergeIndex makes the entries of index readable, if the load has staged them. With isSearched they stay so.
	// The stream has no uncommitted change in flight during the call.
	MergeIndex(ctx context.Context, index *catalog.Index, isSearched bool) error
	// CanTransferRanges reports whether the copied ranges of work.Old are still valid after work has rewritten its rows.
	CanTransferRanges(work *ddl.Work) bool
	// TransferRanges returns the writes that record those ranges for work.New. They commit with the schema change.
	TransferRanges(work *ddl.Work) []logentry.RecordWrite
}
