package planner

import (
	"math"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
)

// seekCost is the cost of skipping to the next group, in rows of a scan of the primary index.
const seekCost = 16

// sampling says that the node above needs, of each group, only one row, and those with the extreme values of some columns.
type sampling struct {
	groupColumns []expression.ColumnID
	// extremes has a descending column for MAX, and an ascending one for MIN.
	extremes []orderColumn
}

// findSamples returns passes that read what above.sampling needs at a lower cost than a scan of all matching rows, or nil.
func (r *restriction) findSamples(above request) (passes []executor.Pass) {
	var groupIndexes []int
	for _, id := range above.sampling.groupColumns {
		groupIndexes = append(groupIndexes, r.FindColumnIndex(id))
	}
	extremes := above.sampling.extremes
	if slices.Contains(groupIndexes, -1) || !isTrueForAll(groupIndexes, r.canSearchColumn) || extremes != nil && !r.containsColumns(extremes) {
		return nil
	}
	for i := range max(len(extremes), 1) {
		index, isMaximum := -1, false
		if extremes != nil {
			index, isMaximum = r.FindColumnIndex(extremes[i].id), extremes[i].isDescending
		}
		found := r.findSample(above, groupIndexes, index, isMaximum)
		if found == nil {
			return nil
		}
		passes = append(passes, *found)
	}
	return passes
}

func (r *restriction) findSample(above request, groupIndexes []int, extremeIndex int, isMaximum bool) (best *executor.Pass) {
	bestGain, isBestRisky := 0.0, false
	for _, index := range r.indexes {
		partCount, isReverse, matches := r.matchGroups(index, groupIndexes, extremeIndex, isMaximum)
		if !matches || !r.canSearchColumn(extremeIndex) || math.IsInf(bestGain, 1) {
			continue
		}
		c := r.newCandidate(index)
		if gain, isRisky := r.estimateSampleGain(above, c, partCount); gain > bestGain {
			found := r.newPass(c)
			found.IsReverse, found.Sample = isReverse, &executor.Sample{Leading: *index, ExtremeIndex: extremeIndex}
			found.Sample.Leading.Parts = index.Parts[:partCount]
			best, bestGain, isBestRisky = &found, gain, isRisky
		}
	}
	above.acceptRisk(isBestRisky)
	return best
}

// estimateSampleGain returns the cost that a sample of c saves over the cheapest scan of all matching rows.
func (r *restriction) estimateSampleGain(above request, c candidate, partCount int) (gain float64, isRisky bool) {
	// One group, whose index serves all equalities, needs no estimate.
	if partCount == c.equalityCount && len(r.Terms) == partCount && len(r.Lists)+len(r.Disjunctions) == 0 {
		return math.Inf(1), false
	}
	candidates := append(r.listCandidates(nil), c)
	matchCount := r.estimateCandidates(candidates)
	c, groupCount := candidates[len(candidates)-1], 1.0
	if partCount > c.equalityCount {
		groupCount = max(c.rowCount/r.estimateRowsPerKey(c.index, partCount), 1)
	}
	if partCount == c.equalityCount+1 && r.CountValues(c.index.Parts[c.equalityCount].Column) > 0 {
		groupCount = min(groupCount, float64(r.CountValues(c.index.Parts[c.equalityCount].Column)))
	}
	safeCost := findMinimum(candidates, candidate.getScanCost).getScanCost()
	cost, isRisky := above.weighRisk(groupCount*seekCost+c.getScanCost()*min(groupCount/matchCount, 1), c.getScanCost()*(1-matchCount/c.rowCount), safeCost)
	// As in MySQL, a locking MIN or MAX stops at its first row, because a scan would lock all the others.
	if cost >= safeCost && partCount == c.equalityCount && above.sampling.extremes != nil && c.rowCount <= matchCount && !r.builder.isPlainRead() {
		return math.SmallestNonzeroFloat64, false
	}
	return safeCost - cost, isRisky
}

// matchGroups reports whether the first partCount parts of index determine groupColumns, and the next one is extremeColumn.
func (r *restriction) matchGroups(index *catalog.Index, groupColumns []int, extremeColumn int, isMaximum bool) (partCount int, isReverse, matches bool) {
	parts := index.Parts
	for partCount < len(parts) && parts[partCount].PrefixLength == 0 &&
		(slices.Contains(groupColumns, parts[partCount].Column) || r.FindEquality(parts[partCount].Column) != nil) {
		partCount++
	}
	isLeading := func(column int) bool {
		return slices.ContainsFunc(parts[:partCount], func(part catalog.IndexPart) bool { return part.Column == column })
	}
	switch {
	case index.Kind != catalog.IndexOrdered, slices.ContainsFunc(groupColumns, func(column int) bool { return !isLeading(column) }):
		return 0, false, false
	case extremeColumn < 0 || isLeading(extremeColumn):
		return partCount, false, true
	}
	if parts = slices.Concat(parts, r.Table.Primary.Parts); partCount == len(parts) {
		return 0, false, false
	}
	next := parts[partCount]
	return partCount, isMaximum != next.Descending, next.Column == extremeColumn && next.PrefixLength == 0
}
