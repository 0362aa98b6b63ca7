package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
)

// Costs are in rows of a scan of the primary index.
const (
	sortedRowCost = 1
	// fullScanPenalty makes a small table prefer a range, which locks fewer rows.
	fullScanPenalty = 100
	// A plan that stops early is risky if it may cost maxRiskFactor times as much as the best one that does not.
	maxRiskFactor = 4
	// speculationShare is the budget of a risky plan, relative to the cost of its fallback.
	speculationShare = 0.25
	// A probe reads probedRowFactor rows for each one of the LIMIT, if that costs at most maxProbeShare of its fallback.
	probedRowFactor, maxProbeShare = 4, 0.05
)

// candidate is an index that could serve a table reference.
type candidate struct {
	index *catalog.Index
	// equalityCount is the number of leading parts that have a single value.
	equalityCount          int
	isRestricted, isUnique bool
	givesOrder, isReverse  bool
	// fetchesRows is true for a secondary index that lacks some of the columns.
	fetchesRows bool
	rowCount    float64
	// measured is nil unless rowCount comes from the values of this execution.
	measured *measuredRange
	// A union of several indexes, which has no index, and a skip scan have their passes and cost.
	passes   []executor.Pass
	passCost float64
}

func (c candidate) getScanCost() float64 {
	if c.passes != nil {
		return c.passCost
	}
	if c.fetchesRows {
		return c.rowCount * executor.SecondaryRowCost
	}
	return c.rowCount
}

func findMinimum[T any](items []T, getCost func(T) float64) T {
	return slices.MinFunc(items, func(a, b T) int { return cmp.Compare(getCost(a), getCost(b)) })
}

// findCheapest returns the candidate that reads all matching rows at the lowest cost.
func (r *restriction) findCheapest() candidate {
	return findMinimum(r.appendMultiRangeCandidates([]candidate{r.findCheapestIndex()}, nil), candidate.getScanCost)
}

// appendMultiRangeCandidates adds functional indexes, a union and, if no index is restricted, a skip scan. A full-text search replaces all.
func (r *restriction) appendMultiRangeCandidates(candidates []candidate, order []orderColumn) []candidate {
	if candidates[0].isUnique {
		return candidates
	}
	if search, isFound := r.findSearchCandidate(); isFound {
		return []candidate{search}
	}
	candidates = append(candidates, r.listFunctionalCandidates(order)...)
	found := r.findUnion()
	if found.passes == nil && !slices.ContainsFunc(candidates, func(c candidate) bool { return c.isRestricted }) {
		found = r.findSkipScan()
	}
	if found.passes != nil {
		candidates = append(candidates, found)
	}
	return candidates
}

func (r *restriction) findCheapestIndex() candidate {
	candidates := r.listCandidates(nil)
	r.estimateCandidates(candidates)
	if first := candidates[0]; first.equalityCount > 0 && len(candidates) == 2 && !candidates[1].isRestricted {
		return first
	}
	return findMinimum(candidates, candidate.getScanCost)
}

func (r *restriction) newCandidate(index *catalog.Index) candidate {
	c := candidate{index: index, isRestricted: r.Restricts(index.Parts[0].Column), isUnique: index.Unique,
		fetchesRows: index != r.Table.Primary && r.findCoverage(index) == nil}
	if c.fetchesRows { // A pass fetches only one of the rows that it repeats.
		repeated := r.findRepeatedParts(index)
		c.fetchesRows = repeated == nil || index.Unique || r.estimateRowsPerKey(index, len(repeated.Parts)) < 2*executor.SecondaryRowCost
	}
	for _, part := range index.Parts {
		equality := r.FindEquality(part.Column)
		if c.isUnique = c.isUnique && equality != nil && equality.Comparison == expression.Equal; equality == nil {
			break
		}
		c.equalityCount++
	}
	return c
}

func (r *restriction) listCandidates(order []orderColumn) (candidates []candidate) {
	primary := r.Table.Primary
	for _, index := range r.indexes {
		givesOrder, isReverse := r.matchOrder(index, order)
		if !givesOrder && !r.Restricts(index.Parts[0].Column) && len(r.readIndexes) > 0 {
			continue
		}
		c := r.newCandidate(index)
		if c.givesOrder, c.isReverse = givesOrder, isReverse; c.isUnique {
			c.givesOrder = r.containsColumns(order)
			return []candidate{c}
		}
		// Rows that are only counted are counted in a secondary index, which is smaller.
		if len(r.readIndexes) == 0 && index != primary && index.Kind == catalog.IndexOrdered && !c.fetchesRows {
			return []candidate{c}
		}
		if c.isRestricted || c.givesOrder {
			candidates = append(candidates, c)
		}
	}
	// FORCE INDEX and USE INDEX rule out the full scan, unless their indexes are useless.
	if len(candidates) == 0 || r.Options.OnlyIndexes == nil && candidates[0].index != primary {
		candidates = append(candidates, candidate{index: primary})
	}
	return candidates
}

func (r *restriction) containsColumns(order []orderColumn) bool {
	return order != nil && isTrueForAll(order, func(column orderColumn) bool { return r.columns.Contains(column.id) })
}

// weighRisk returns the cost by which to compare a plan that stops early, after expectedCost if the matching rows are spread evenly
// and after worstCost if they come last. safeCost is that of the best plan that reads them all.
func (r request) weighRisk(expectedCost, worstCost, safeCost float64) (cost float64, isRisky bool) {
	switch {
	case worstCost <= safeCost, worstCost <= maxRiskFactor*safeCost && r.sampling == nil: // A sample cannot read ahead in parallel.
		return expectedCost, false
	case r.isSpeculative == nil:
		return max(expectedCost, math.Sqrt(expectedCost*worstCost)), true
	default: // The plan is useless unless it is expected to end within its budget.
		return expectedCost / speculationShare, true
	}
}

// acceptRisk asks for a fallback, if one is offered and the chosen plan is risky.
func (r request) acceptRisk(isRisky bool) {
	if isRisky && r.isSpeculative != nil {
		*r.isSpeculative = true
	}
}

// selectCandidate returns the cheapest way to read the rows that above needs.
func (r *restriction) selectCandidate(above request) candidate {
	candidates := r.appendMultiRangeCandidates(r.listCandidates(above.order), above.order)
	// An equality on the only useful index beats the full scan in all but degenerate cases, and needs no estimate.
	restricted, others := partition(candidates, func(c candidate) bool { return c.isRestricted })
	if len(candidates) == 1 {
		return candidates[0]
	} else if len(restricted) == 1 && restricted[0].equalityCount > 0 && (restricted[0].givesOrder || isTrueForAll(others, func(c candidate) bool { return !c.givesOrder })) {
		return restricted[0]
	}
	matchCount := r.estimateCandidates(candidates)
	getOverhead := func(c candidate) (cost float64) {
		if !c.isRestricted && c.index == r.Table.Primary {
			cost = fullScanPenalty
		}
		if above.order != nil && !c.givesOrder {
			cost += matchCount * sortedRowCost
		}
		return cost - float64(c.equalityCount)/100
	}
	getFullCost := func(c candidate) float64 { return c.getScanCost() + getOverhead(c) }
	safeCost := getFullCost(findMinimum(candidates, getFullCost))
	weigh := func(c candidate) (float64, bool) {
		if !c.givesOrder || above.limit == 0 || above.limit >= matchCount {
			return getFullCost(c), false
		}
		return above.weighRisk(c.getScanCost()*above.limit/matchCount+getOverhead(c), c.getScanCost()*(1-matchCount/c.rowCount), safeCost)
	}
	best := findMinimum(candidates, func(c candidate) float64 { cost, _ := weigh(c); return cost })
	_, isRisky := weigh(best)
	above.acceptRisk(isRisky)
	return best
}

// matchOrder reports whether a scan of index, in the direction returned, yields rows in the requested order.
func (r *restriction) matchOrder(index *catalog.Index, order []orderColumn) (matches, isReverse bool) {
	if !r.containsColumns(order) {
		return false, false
	}
	parts := index.Parts
	if primary := r.Table.Primary; index != primary {
		parts = slices.Concat(parts, primary.Parts)
	}
	var matched []int
	for _, requested := range order {
		column := r.FindColumnIndex(requested.id)
		if r.FindEquality(column) != nil || slices.Contains(matched, column) {
			continue
		}
		for len(parts) > 0 && (r.FindEquality(parts[0].Column) != nil || slices.Contains(matched, parts[0].Column)) {
			parts = parts[1:]
		}
		if len(parts) == 0 {
			// The primary key has been used up, so no two rows are equal so far.
			return !r.Table.HasRowID(), isReverse
		}
		needsReverse := requested.isDescending != parts[0].Descending
		if parts[0].Column != column || !r.canSearchColumn(column) || parts[0].PrefixLength != 0 || len(matched) > 0 && needsReverse != isReverse {
			return false, false
		}
		isReverse, matched = needsReverse, append(matched, column)
	}
	return true, isReverse
}
