package planner

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
)

// minUncommittedRowCount is the number of inserted rows from which a plan accounts for them. Statistics cover only committed rows.
const minUncommittedRowCount = 256

// maxUnmeasuredFraction is the largest ratio of inserted to stored rows at which a plan still measures ranges in the stored data.
const maxUnmeasuredFraction = 0.25

// countUncommittedRows returns the rows that the session's transaction has inserted into table, or 0 if they are few.
func countUncommittedRows(ctx *expression.Context, table *catalog.Table) int {
	if ctx.CountInsertedRows == nil {
		return 0
	}
	if count := ctx.CountInsertedRows(table.ID); count >= minUncommittedRowCount {
		return count
	}
	return 0
}

// estimateUncommittedRows is countUncommittedRows, and restricts the plan to transactions with a similar count.
func (b *Builder) estimateUncommittedRows(table *catalog.Table) float64 {
	count, isAssumed := b.uncommittedCounts[table.ID]
	if !isAssumed {
		count = countUncommittedRows(b.ctx, table)
		b.uncommittedCounts[table.ID] = count
		b.Assumptions = append(b.Assumptions, func(ctx *expression.Context) bool {
			current := countUncommittedRows(ctx, table)
			return current <= 4*count && count <= 4*current
		})
	}
	return float64(count)
}

// hasUnstoredRows reports whether a measurement of the stored data would miss many rows of table.
func (b *Builder) hasUnstoredRows(table *catalog.Table) bool {
	if table.IsTemporary() {
		return true
	}
	uncommittedCount := b.estimateUncommittedRows(table)
	if uncommittedCount == 0 {
		return false
	}
	storedCount, err := b.statistics.EstimateRowCount(table)
	return uncommittedCount > b.useStatistic(float64(storedCount), err)*maxUnmeasuredFraction
}
