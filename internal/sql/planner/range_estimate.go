package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/executor/keyrange"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// rangeKey identifies the spans of an index within one statement.
type rangeKey struct {
	indexID uint32
	// first and last are operands of the terms on its columns, of which there are termCount.
	first, last plan.Expression
	termCount   int
}

// estimateCandidates sets the row count of each candidate, and returns the smallest.
func (r *restriction) estimateCandidates(candidates []candidate) float64 {
	for i := range candidates {
		candidates[i].rowCount = max(r.estimateCandidate(&candidates[i]), 1)
	}
	return findMinimum(candidates, func(c candidate) float64 { return c.rowCount }).rowCount
}

func (r *restriction) estimateCandidate(c *candidate) float64 {
	const unknownRangeSelectivity = 0.25 / executor.SecondaryRowCost
	switch {
	case c.passes != nil:
		return c.rowCount
	case c.isUnique:
		return 1
	case !c.isRestricted:
		return r.estimateTableRows()
	}
	valueCount := float64(r.CountValues(c.index.Parts[0].Column))
	if valueCount > 0 && c.index.Unique && len(c.index.Parts) == 1 && !r.Table.Columns[c.index.Parts[0].Column].Nullable {
		return valueCount
	}
	rowCount, isKnown := r.estimateKnownRange(c.index, r.extendIndex(c.index))
	if !isKnown { // The unknown operand may be one of the primary key.
		rowCount, isKnown = r.estimateKnownRange(c.index, c.index)
	}
	switch memberRowCount := r.estimateMemberRows(c.index); {
	case isKnown:
		return min(rowCount, memberRowCount)
	case !math.IsInf(memberRowCount, 1):
		return memberRowCount
	case c.equalityCount > 0:
		return r.estimateRowsPerKey(c.index, c.equalityCount)
	case valueCount > 0:
		return r.estimateRowsPerKey(c.index, 1) * valueCount
	}
	hasRange := false
	r.VisitTerms(func(term *keyrange.Term) {
		hasRange = hasRange || term.ColumnIndex == c.index.Parts[0].Column && term.Comparison != expression.NotEqual && term.Comparison != keyrange.IsNotNull
	})
	if hasRange {
		return r.estimateTableRows() * unknownRangeSelectivity
	}
	return r.estimateTableRows()
}

func (r *restriction) estimateTableRows() float64 {
	rowCount, err := r.builder.statistics.EstimateRowCount(r.Table)
	return r.builder.useStatistic(float64(rowCount), err)
}

func (r *restriction) estimateRowsPerKey(index *catalog.Index, partCount int) float64 {
	return r.builder.useStatistic(r.builder.statistics.estimateRowsPerKey(r.Table, index, partCount))
}

func (b *Builder) useStatistic(rowCount float64, err error) float64 {
	b.UsedStatistics = true
	b.fail(err)
	return max(rowCount, 1)
}

// estimateKnownRange measures the spans over the parts of searched if their operands are known, and assumes that each execution has a similar count.
// So a rare value does not run with the plan of a common one.
func (r *restriction) estimateKnownRange(index, searched *catalog.Index) (_ float64, isKnown bool) {
	b, key := r.builder, rangeKey{indexID: index.ID}
	operands := slices.Repeat([]plan.Expression{expression.Null}, len(r.operands))
	r.VisitTerms(func(term *keyrange.Term) {
		if operand := r.operands[term.Operand]; hasPart(searched.Parts, term.ColumnIndex) {
			operands[term.Operand], key = operand, rangeKey{index.ID, cmp.Or(key.first, operand), operand, key.termCount + 1}
			if term.Comparison == keyrange.In { // The members are unknown, so the count is an upper bound.
				operands[term.Operand] = expression.Null
			}
			if term.Comparison == keyrange.LikeWithEscape {
				operands[term.Operand+1] = r.operands[term.Operand+1]
			}
		}
	})
	if rowCount, isMeasured := b.ranges[key]; isMeasured || !isTrueForAll(operands, expression.IsKnownBeforeExecution) {
		return rowCount, isMeasured
	}
	values, isClean := expression.TryEvaluate(b.ctx, nil, operands...)
	if !isClean {
		return 0, false
	}
	statistics, table, condition := b.statistics, r.Table, r.Conjunction
	measure := func(ctx *expression.Context, values expression.Row) (float64, error) {
		builder := keyrange.Builder{Context: ctx, Table: table, Index: searched, Operands: values}
		return statistics.estimateRanges(table, index, builder.Build(nil, &condition))
	}
	rowCount := b.useStatistic(measure(b.ctx, values))
	if b.ranges[key] = rowCount; !isTrueForAll(operands, isLiteral) {
		b.Assumptions = append(b.Assumptions, func(ctx *expression.Context) bool {
			values, isClean := expression.TryEvaluate(ctx, nil, operands...)
			if !isClean {
				return false
			}
			current, err := measure(ctx, values)
			return err == nil && haveSimilarSize(current, rowCount)
		})
	}
	return rowCount, true
}
