package plan

import "slices"

// IsSortedInMySQL reports whether MySQL sorts the rows of g, because it cannot keep the aggregates in a temporary table.
func (g *Group) IsSortedInMySQL() bool {
	return g.RollupLevel != nil || g.IsBigResult || slices.ContainsFunc(g.Aggregates, func(aggregation Aggregation) bool {
		return aggregation.Function.IsDistinct || aggregation.Function.Function.RetainsValues
	})
}
