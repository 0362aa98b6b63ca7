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

// measuredRange is the number of rows in the spans of a rangeKey.
type measuredRange struct {
	rowCount float64
	// hasSimilarSize measures the spans of another execution. It is nil if they are the same in each, and once it is an assumption.
	hasSimilarSize func(ctx *expression.Context) bool
}

// assumeSimilarSize keeps a rare value from running with the plan of a common one. measured may be nil.
func (b *Builder) assumeSimilarSize(measured *measuredRange) {
	if measured != nil && measured.hasSimilarSize != nil {
		b.Assumptions, measured.hasSimilarSize = append(b.Assumptions, measured.hasSimilarSize), nil
	}
}

// estimateCandidates sets the row count of each candidate, and returns the smallest.
func (r *restriction) estimateCandidates(candidates []candidate) float64 {
	for i := range candidates {
		candidates[i].rowCount = max(r.estimateCandidate(&candidates[i]), 1)
	}
	cheapest := findMinimum(candidates, candidate.getScanCost)
	for _, c := range candidates {
		if !cheapest.makesSizeIrrelevant(c) {
			r.builder.assumeSimilarSize(c.measured)
		}
	}
	return findMinimum(candidates, func(c candidate) float64 { return c.rowCount }).rowCount
}

// makesSizeIrrelevant reports whether c is preferred to other, and costs less than measuring other at each execution could save.
func (c candidate) makesSizeIrrelevant(other candidate) bool {
	return c.getScanCost() <= diveKeyCount && other.getScanCost() > maxRiskFactor*c.getScanCost() && other.rowCount > c.rowCount &&
		c.isRestricted && (c.givesOrder || !other.givesOrder)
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
	if c.measured = r.measureRange(c.index, r.extendIndex(c.index)); c.measured == nil { // The unknown operand may be one of the primary key.
		c.measured = r.measureRange(c.index, c.index)
	}
	switch memberRowCount := r.estimateMemberRows(c.index); {
	case c.measured != nil:
		return min(c.measured.rowCount, memberRowCount)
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
	return r.builder.useStatistic(float64(rowCount)+r.builder.estimateUncommittedRows(r.Table), err)
}

func (r *restriction) estimateRowsPerKey(index *catalog.Index, partCount int) float64 {
	return r.builder.useStatistic(r.builder.statistics.estimateRowsPerKey(r.Table, index, partCount))
}

func (b *Builder) useStatistic(rowCount float64, err error) float64 {
	b.UsedStatistics = true
	b.fail(err)
	return max(rowCount, 1)
}

// measureRange measures the spans over the parts of searched. It returns nil if their operands are unknown, or the stored data lacks their rows.
func (r *restriction) measureRange(index, searched *catalog.Index) *measuredRange {
	b, key := r.builder, rangeKey{indexID: index.ID}
	if b.hasUnstoredRows(r.Table) {
		return nil
	}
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
	if measured := b.ranges[key]; measured != nil || !isTrueForAll(operands, expression.IsKnownBeforeExecution) {
		return measured
	}
	values, isClean := expression.TryEvaluate(b.ctx, nil, operands...)
	if !isClean {
		return nil
	}
	statistics, table, condition := b.statistics, r.Table, r.Conjunction
	measure := func(ctx *expression.Context, values expression.Row) (float64, error) {
		builder := keyrange.Builder{Context: ctx, Table: table, Index: searched, Operands: values}
		return statistics.estimateRanges(table, index, builder.Build(nil, &condition))
	}
	rowCount := b.useStatistic(measure(b.ctx, values))
	measured := &measuredRange{rowCount: rowCount}
	if b.ranges[key] = measured; !isTrueForAll(operands, isLiteral) {
		measured.hasSimilarSize = func(ctx *expression.Context) bool {
			values, isClean := expression.TryEvaluate(ctx, nil, operands...)
			if !isClean {
				return false
			}
			current, err := measure(ctx, values)
			return err == nil && haveSimilarSize(current, rowCount)
		}
	}
	return measured
}
