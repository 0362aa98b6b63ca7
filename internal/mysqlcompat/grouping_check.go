package mysqlcompat

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/transload/transload/internal/sqlerror"
)

// checkGrouping enforces ONLY_FULL_GROUP_BY in a bound plan: a grouped query may show and sort by only
// aggregates and what its groups determine.
func checkGrouping(ctx *sql.Context, root sql.Node) (err error) {
	isChecked := map[*plan.GroupBy]bool{}
	transform.InspectWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) bool {
		if group, outputs := findGroupedOutputs(node); group != nil && !isChecked[group] && err == nil {
			isChecked[group], err = true, checkGroupedOutputs(ctx, group, outputs)
		}
		if holder, ok := node.(sql.Expressioner); ok {
			for _, e := range holder.Expressions() {
				transform.InspectExpr(ctx, e, func(ctx *sql.Context, e sql.Expression) bool {
					if subquery, isSubquery := e.(*plan.Subquery); isSubquery && err == nil {
						err = checkGrouping(ctx, subquery.Query)
					}
					return false
				})
			}
		}
		return err == nil
	})
	return err
}

// findGroupedOutputs returns the select list and the sort keys of the query block whose last projection is node.
func findGroupedOutputs(node sql.Node) (*plan.GroupBy, []sql.Expression) {
	project, isProject := node.(*plan.Project)
	if !isProject {
		return nil, nil
	}
	outputs := slices.Clone(project.Projections)
	var sortKeys []sql.Expression
	for node = project.Child; ; node = node.Children()[0] {
		switch node := node.(type) {
		case *plan.GroupBy:
			if len(node.GroupByExprs) == 0 { // MySQL drops the ORDER BY of a single row.
				return node, outputs
			}
			return node, append(outputs, sortKeys...)
		case *plan.Sort:
			sortKeys = node.Expressions()
		case *plan.Having, *plan.Project:
		default:
			return nil, nil
		}
	}
}

// dependency says that rows that agree in the columns from also agree in the columns to.
type dependency struct{ from, to sql.ColSet }

// dependencies describes the input of a GROUP BY.
type dependencies struct {
	columns sql.ColSet
	list    []dependency
	// filtered holds the columns in the conditions above the current node that remove rows. They count as never NULL.
	filtered sql.ColSet
}

func (d *dependencies) addNode(ctx *sql.Context, node sql.Node) {
	switch node := node.(type) {
	case *plan.Filter:
		d.filtered = d.filtered.Union(ListColumns(ctx, node.Expression))
		d.addNode(ctx, node.Child)
		d.addEqualities(ctx, node.Expression, d.columns)
	case *plan.JoinNode:
		if node.Filter != nil && !node.Op.IsLeftOuter() {
			d.filtered = d.filtered.Union(ListColumns(ctx, node.Filter))
		}
		filtered := d.filtered
		d.addNode(ctx, node.Left())
		left := d.columns.Copy()
		if node.Filter != nil {
			d.filtered = d.filtered.Union(ListColumns(ctx, node.Filter))
		}
		d.addNode(ctx, node.Right())
		// MySQL turns an outer join into an inner one if a condition rejects its NULL rows. Any condition on them counts here.
		if determinable := d.columns; node.Op.IsLeftOuter() && !determinable.Difference(left).Intersects(filtered) {
			d.addEqualities(ctx, node.Filter, determinable.Difference(left))
		} else {
			d.addEqualities(ctx, node.Filter, determinable)
		}
	case plan.TableIdNode:
		d.columns = d.columns.Union(node.Columns())
		d.addKeys(ctx, node)
	default:
		for _, child := range node.Children() {
			d.addNode(ctx, child)
		}
	}
}

// addKeys adds the unique keys of a table. The keys of a derived table are not tracked: any of its columns counts as one.
func (d *dependencies) addKeys(ctx *sql.Context, node plan.TableIdNode) {
	columns := node.Columns()
	if alias, isAlias := node.(*plan.TableAlias); isAlias {
		node, _ = alias.Child.(plan.TableIdNode)
	}
	resolved, isTable := node.(*plan.ResolvedTable)
	if !isTable {
		columns.ForEach(func(id sql.ColumnId) { d.list = append(d.list, dependency{sql.NewColSet(id), columns}) })
		return
	}
	var indexes []sql.Index
	if table, hasIndexes := resolved.Table.(sql.IndexAddressable); hasIndexes {
		indexes, _ = table.GetIndexes(ctx) // Without its keys, the check is only stricter.
	}
	firstID, _ := columns.Next(1)
	schema := resolved.Schema(ctx)
	for _, index := range indexes {
		var key sql.ColSet
		isKey := index.IsUnique()
		for _, name := range index.Expressions() {
			position := schema.IndexOfColName(strings.TrimPrefix(name, index.Table()+"."))
			if isKey = isKey && position >= 0 && (!schema[position].Nullable || d.filtered.Contains(firstID+sql.ColumnId(position))); isKey {
				key.Add(firstID + sql.ColumnId(position))
			}
		}
		if isKey {
			d.list = append(d.list, dependency{key, columns})
		}
	}
}

// addEqualities adds that a column among determinable depends on a column or constant that condition equates it with.
func (d *dependencies) addEqualities(ctx *sql.Context, condition sql.Expression, determinable sql.ColSet) {
	for _, conjunct := range expression.SplitConjunction(ctx, condition) {
		equality, isEquality := conjunct.(*expression.Equals)
		for i := 0; isEquality && i < 2; i++ {
			target, isColumn := equality.Children()[i].(*expression.GetField)
			if !isColumn || !determinable.Contains(target.Id()) {
				continue
			}
			other := equality.Children()[1-i]
			if source, isColumn := other.(*expression.GetField); isColumn {
				d.list = append(d.list, dependency{sql.NewColSet(source.Id()).Intersection(d.columns), sql.NewColSet(target.Id())})
			} else if isConstant(other) {
				d.list = append(d.list, dependency{to: sql.NewColSet(target.Id())})
			}
		}
	}
}

func unwrapAlias(e sql.Expression) sql.Expression {
	if alias, isAlias := e.(*expression.Alias); isAlias {
		return unwrapAlias(alias.Child)
	}
	return e
}

func checkGroupedOutputs(ctx *sql.Context, group *plan.GroupBy, outputs []sql.Expression) error {
	var input dependencies
	if input.addNode(ctx, group.Child); isRollup(group) {
		input.list = nil // No key determines a column of a super-aggregate row.
	}
	var determined sql.ColSet
	var keyTexts []string
	for _, key := range group.GroupByExprs {
		if field, isColumn := unwrapAlias(key).(*expression.GetField); isColumn {
			determined.Add(field.Id())
		}
		keyTexts = append(keyTexts, strings.ToLower(unwrapAlias(key).String()))
	}
	for previousCount := -1; determined.Len() > previousCount; {
		previousCount = determined.Len()
		for _, current := range input.list {
			if current.from.SubsetOf(determined) {
				determined.UnionWith(current.to)
			}
		}
	}
	undetermined := input.columns.Difference(determined)
	for i, output := range outputs {
		var offender sql.Expression
		sql.Inspect(ctx, output, func(_ *sql.Context, e sql.Expression) bool {
			if e == nil || slices.Contains(keyTexts, strings.ToLower(e.String())) {
				return false
			}
			switch e := e.(type) {
			case *call:
				return e.name != "any_value"
			case *expression.GetField:
				if undetermined.Contains(e.Id()) {
					offender = e
				}
			case *plan.Subquery:
				if e.Correlated().Intersects(undetermined) {
					offender = e
				}
			}
			return true
		})
		switch {
		case offender == nil:
		case len(group.GroupByExprs) == 0:
			return sqlerror.New(1140, "In aggregated query without GROUP BY, expression #%d of SELECT list contains nonaggregated column '%s'; "+
				"this is incompatible with sql_mode=only_full_group_by", i+1, offender)
		default:
			return sqlerror.New(1055, "Expression #%d is not in GROUP BY clause and contains nonaggregated column '%s' which is not functionally "+
				"dependent on columns in GROUP BY clause; this is incompatible with sql_mode=only_full_group_by", i+1, offender)
		}
	}
	return nil
}
