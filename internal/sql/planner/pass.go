package planner

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/executor/keyrange"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/rowcodec"
)

// findCoverage returns nil if a snapshot read of index needs the rows.
func (r *restriction) findCoverage(index *catalog.Index) *executor.Coverage {
	table := r.Table
	if index == table.Primary || r.Options.TakesLocks() || r.StoredRow != nil || r.readsComputedColumn() {
		return nil
	}
	found := &executor.Coverage{PrimaryParts: rowcodec.ListDecodableParts(table, table.Primary)}
	isCovered := func(ordinal int) bool {
		return found.Assumed.FindEquality(ordinal) != nil || hasPart(found.IndexParts, ordinal) || hasPart(found.PrimaryParts, ordinal)
	}
	for assumedCount := 0; ; assumedCount++ {
		found.IndexParts = rowcodec.ListDecodableParts(table, &catalog.Index{Parts: index.Parts[assumedCount:]})
		if isTrueForAll(r.readIndexes, isCovered) {
			return found
		}
		if assumedCount == len(index.Parts) {
			return nil
		}
		part := index.Parts[assumedCount]
		equality := r.FindEquality(part.Column)
		if equality == nil || part.PrefixLength != 0 || len(found.IndexParts) == 0 && !r.isOnlyCompared(part.Column) {
			return nil
		}
		found.Assumed.Terms = append(found.Assumed.Terms, *equality)
	}
}

// isOnlyCompared reports whether the column at position is a string that nothing but its equality reads.
func (r *restriction) isOnlyCompared(columnIndex int) bool {
	id, kind := r.Output[columnIndex].ID, r.Table.Columns[columnIndex].Type.Kind
	return (kind.IsString() || kind == catalog.KindEnum) && !r.outputs.Contains(id) && r.countReads(id) == 1
}

// extendIndex returns index with the parts of the primary key, which end each of its keys, if a condition can use them.
func (r *restriction) extendIndex(index *catalog.Index) *catalog.Index {
	primary := r.Table.Primary
	if index.Unique || index.Kind != catalog.IndexOrdered || r.Table.HasRowID() || !r.Restricts(primary.Parts[0].Column) {
		return index
	}
	return plan.Modify(index, func(extended *catalog.Index) { extended.Parts = slices.Concat(index.Parts, primary.Parts) })
}

func (r *restriction) newPass(c candidate) executor.Pass {
	created := executor.Pass{Index: c.index, Searched: r.extendIndex(c.index), IsReverse: c.givesOrder && c.isReverse, Coverage: r.findCoverage(c.index),
		Repeated: r.findRepeatedParts(c.index)}
	if c.isRestricted {
		created.Condition = r.Conjunction
	}
	return created
}

// findUnion returns a candidate with one pass for each branch of an OR whose branches need different indexes. It has no passes
// if there is no such OR.
func (r *restriction) findUnion() (cheapest candidate) {
	const maxBranchCount = 32
	for _, branches := range r.Disjunctions {
		either := keyrange.Conjunction{Disjunctions: [][]keyrange.Conjunction{branches}}
		if len(branches) > maxBranchCount || slices.ContainsFunc(r.indexes, func(index *catalog.Index) bool { return either.Restricts(index.Parts[0].Column) }) {
			continue
		}
		sum := candidate{isRestricted: true}
		for i := 0; i < len(branches) && len(sum.passes) == i; i++ {
			branch := plan.Modify(r, func(branch *restriction) { branch.Conjunction = branches[i] })
			if selected := branch.findCheapestIndex(); selected.isRestricted {
				sum.passes = append(sum.passes, executor.Pass{Index: selected.index, Searched: branch.extendIndex(selected.index), Condition: branches[i]})
				sum.rowCount, sum.passCost = sum.rowCount+selected.rowCount, sum.passCost+executor.LookupCost+selected.rowCount*executor.SecondaryRowCost
			}
		}
		if len(sum.passes) == len(branches) && (cheapest.passes == nil || sum.passCost < cheapest.passCost) {
			cheapest = sum
		}
	}
	return cheapest
}

// findSkipScan returns the cheapest candidate that searches the second part of an index under each value of the first one. It has no
// passes if there is none, or if the read takes locks.
func (r *restriction) findSkipScan() (cheapest candidate) {
	// Equal strings can have different prefixes, which a scan of the table, as in MySQL, does not miss.
	isPrefix := func(part catalog.IndexPart) bool { return part.PrefixLength != 0 }
	for _, index := range r.indexes {
		if r.Options.TakesLocks() || index.Kind != catalog.IndexOrdered || len(index.Parts) < 2 || slices.ContainsFunc(index.Parts, isPrefix) ||
			r.Restricts(index.Parts[0].Column) || r.FindEquality(index.Parts[1].Column) == nil {
			continue
		}
		valueCount := max(r.estimateTableRows()/r.estimateRowsPerKey(index, 1), 1)
		c := r.newCandidate(index)
		c.isRestricted, c.rowCount = true, valueCount*r.estimateRowsPerKey(index, 2)
		c.passCost = c.getScanCost() + valueCount*2*seekCost
		c.passes = []executor.Pass{r.newPass(c)}
		if c.passes[0].SkipsFirstPart = true; cheapest.passes == nil || c.passCost < cheapest.passCost {
			cheapest = c
		}
	}
	return cheapest
}
