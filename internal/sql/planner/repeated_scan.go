package planner

import (
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// A smaller table is scanned quickly enough, and the copy of a larger one could fill the disk.
const minRepeatedRowCount, maxRepeatedTableSize = 500, 4 << 30

// hashRepeatedScan returns scan, or a RepeatedScan if it is a full scan in a subquery that equates a column with an outer one.
func (r *restriction) hashRepeatedScan(scan *executor.Scan, conditions []plan.Expression) executor.Operator {
	b := r.builder
	if b.subqueryDepth == 0 || len(scan.Guards) > 0 || len(scan.Passes) != 1 || r.Table.IsTemporary() ||
		scan.Passes[0].Index != r.Table.Primary || !scan.Passes[0].Condition.IsEmpty() || scan.Passes[0].Sample != nil {
		return scan
	}
	// The scan tests these first, so both plans evaluate the other conditions for the same rows.
	equalities, _ := partition(conditions, func(e plan.Expression) bool {
		return isSimpleEquality(e) && !expression.ListColumns(e).IsSubsetOf(r.columns)
	})
	keys := b.findHashKeys(r.columns, newJoinConditions(equalities...))
	if keys == nil || !b.isPlainRead() || r.estimateTableRows() < minRepeatedRowCount {
		return scan
	}
	size, err := b.statistics.EstimateIndexSize(r.Table.Primary)
	if b.fail(err); size > maxRepeatedTableSize {
		return scan
	}
	all := plan.Modify(scan, func(s *executor.Scan) { s.Conditions, s.AfterLookup = nil, nil })
	saved := expression.ColumnSet(scan.Decoded[:scan.FilterColumnCount]).Union(scan.Decoded[scan.FilterColumnCount:])
	table := &executor.HashLookup{Input: all, Keys: keys, Saved: saved}
	return &executor.RepeatedScan{Scan: scan, Table: table, Hashed: &executor.Filter{Input: table, Conditions: scan.Conditions}}
}
