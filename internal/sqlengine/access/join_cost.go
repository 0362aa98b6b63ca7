package access

import (
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/memo"
)

// Relative costs of joins, in rows of a scan of the primary index.
const (
	lookupCost = 8
	hashCost   = 1.5
	// unknownJoinSelectivity applies to a join that no index or hash table can serve.
	unknownJoinSelectivity = 0.1
)

// EstimateCost implements memo.Coster. The stock one knows nothing of rows per key, and so prefers to scan a large table
// once over looking up a few of its rows. The memo adds the costs of the inputs, which for a table are zero.
func (p *Planner) EstimateCost(ctx *sql.Context, relation memo.RelExpr, _ sql.StatsProvider) (float64, error) {
	join, isJoin := relation.(memo.JoinRel)
	if !isJoin {
		return 0, nil
	}
	estimator := joinEstimator{planner: p, rowCounts: map[*memo.ExprGroup]float64{}}
	base := join.JoinPrivate()
	left, right := estimator.estimateGroup(base.Left), estimator.estimateGroup(base.Right)
	cost := left * (1 + right)
	switch join := join.(type) {
	case *memo.MergeJoin, *memo.RangeHeapJoin, *memo.ConcatJoin:
		// These order or deduplicate values by go-mysql-server's comparison, which differs from MySQL's.
		cost = math.MaxFloat32 * math.MaxFloat32
	case *memo.HashJoin:
		cost = left + hashCost*right + lookupCost
	case *memo.LookupJoin:
		rowCount, _, isSecondary := estimator.estimateLookup(join)
		if isSecondary {
			rowCount *= secondaryRowCost
		}
		// As in MySQL, a lookup is preferred even in a small table, which also locks the fewest rows.
		cost = left * min(1+lookupCost+rowCount, 1+right/2)
	default:
		if _, isRightJoin := base.Right.First.(memo.JoinRel); isRightJoin {
			cost += (left - 1) * base.Right.Cost
		}
	}
	return cost, estimator.err
}

type joinEstimator struct {
	planner   *Planner
	rowCounts map[*memo.ExprGroup]float64
	err       error
}

// estimateGroup returns the number of rows of a group of equivalent expressions, at least 1.
func (e *joinEstimator) estimateGroup(group *memo.ExprGroup) float64 {
	if rowCount, ok := e.rowCounts[group]; ok {
		return rowCount
	}
	// The entry ends the recursion in a group that contains a projection of itself.
	e.rowCounts[group] = math.MaxFloat32
	rowCount := math.MaxFloat32
	for relation := group.First; relation != nil; relation = relation.Next() {
		rowCount = min(rowCount, e.estimateRelation(relation))
	}
	e.rowCounts[group] = max(rowCount, 1)
	return e.rowCounts[group]
}

func (e *joinEstimator) estimateRelation(relation memo.RelExpr) float64 {
	join, isJoin := relation.(memo.JoinRel)
	if children := relation.Children(); !isJoin && len(children) == 1 {
		return e.estimateGroup(children[0])
	} else if !isJoin {
		return float64(relation.Group().RelProps.GetStats().RowCount())
	}
	base := join.JoinPrivate()
	left, right := e.estimateGroup(base.Left), e.estimateGroup(base.Right)
	matchCount := right
	switch join := join.(type) {
	case *memo.LookupJoin:
		rowCount, tableRowCount, _ := e.estimateLookup(join)
		matchCount = rowCount * min(right/tableRowCount, 1)
	case *memo.HashJoin:
		matchCount = max(right/left, 1)
	default:
		if len(base.Filter) > 0 {
			matchCount = max(right*unknownJoinSelectivity, 1)
		}
	}
	switch {
	case base.Op.IsPartial():
		return left
	case base.Op.IsLeftOuter():
		return left * max(matchCount, 1)
	}
	return left * matchCount
}

// estimateLookup returns the rows that one lookup reads, and the rows of the whole table.
func (e *joinEstimator) estimateLookup(join *memo.LookupJoin) (rowCount, tableRowCount float64, isSecondary bool) {
	used, ok := join.Lookup.Table.Index().(*index)
	if !ok {
		return 1, 1, false
	}
	table, partCount := used.table.Definition, len(join.Lookup.Table.Expressions())
	total, err := e.planner.EstimateRowCount(table)
	if rowCount = 1; err == nil && (!used.IsUnique() || partCount < len(used.definition.Parts)) {
		rowCount, err = e.planner.estimateRowsPerKey(table, used.definition, partCount)
	}
	if err != nil {
		e.err = err
	}
	return max(rowCount, 1), float64(max(total, 1)), used.definition != table.Primary
}
