package stream

import (
	"context"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
)

// stagedIndexError is the error of a search in an index that the load has staged. The transaction is resolved again after Filter.MergeIndex.
type stagedIndexError struct {
	table *catalog.Table
	index *catalog.Index
}

func (e *stagedIndexError) Error() string {
	return "index " + catalog.QuoteIdentifier(e.index.Name) + " of " + e.table.QualifiedName() + " must be merged"
}

func (r *resolver) mergeSearchedIndex(ctx context.Context, staged *stagedIndexError) error {
	if err := r.drain(ctx); err != nil {
		return err
	}
	if err := r.options.Filter.MergeIndex(ctx, staged.index, true); err != nil {
		return err
	}
	return r.resetPending(ctx)
}

// mergeReadIndexes merges the staged indexes that work, which may be nil, can read or change.
func (r *resolver) mergeReadIndexes(ctx context.Context, work *ddl.Work) error {
	if work == nil || r.options.Filter == nil {
		return nil
	}
	tables := work.ListOldTables()
	for _, foreignKey := range work.ForeignKeys {
		if parent := r.epoch.State().Catalog.Table(foreignKey.ReferencedDatabase, foreignKey.ReferencedTable); parent != nil {
			tables = append(tables, parent)
		}
	}
	for _, table := range tables {
		for _, index := range table.Indexes {
			if err := r.options.Filter.MergeIndex(ctx, index, false); err != nil {
				return err
			}
		}
	}
	return nil
}
