package planner

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// newSort returns the operator of sort for input. If each span of a scan is in the order of sort, as for a IN (1, 2) ORDER BY id
// LIMIT 5, the scan returns only as many rows of each as counts allows.
func (b *Builder) newSort(sort *plan.Sort, input executor.Operator, saved expression.ColumnSet, counts []plan.Expression) executor.Operator {
	table, isTable := b.matchTable(sort.Input)
	if scan, isScan := input.(*executor.Scan); isScan && isTable && counts != nil && table.StoredRow == nil && isRestartable(sort) {
		r, order := b.newRestriction(table), listOrderColumns(sort.Keys)
		for i := range scan.Passes {
			r.limitSpans(&scan.Passes[i], order, counts)
		}
	}
	return &executor.Sort{Input: input, Keys: mapKeys(sort.Keys, b.compile), Saved: saved, Counts: counts}
}

func (r *restriction) limitSpans(pass *executor.Pass, order []orderColumn, counts []plan.Expression) {
	if pass.Index.Kind != catalog.IndexOrdered || pass.Condition.IsEmpty() || pass.Sample != nil || pass.SkipsFirstPart {
		return
	}
	// A reverse scan would change the order of rows with equal sort keys.
	isTotalOrder := !r.Table.HasRowID() && isTrueForAll(r.Table.Primary.Parts, func(part catalog.IndexPart) bool {
		return slices.ContainsFunc(order, func(column orderColumn) bool { return r.FindColumnIndex(column.id) == part.Column })
	})
	for partCount := 1; partCount <= len(pass.Index.Parts); partCount++ {
		if matches, isReverse := r.matchOrder(&catalog.Index{Parts: pass.Index.Parts[partCount:]}, order); matches && (!isReverse || isTotalOrder) {
			pass.IsReverse, pass.SpanLimit = isReverse, &executor.SpanLimit{PartCount: partCount, Counts: counts}
			return
		}
	}
}
