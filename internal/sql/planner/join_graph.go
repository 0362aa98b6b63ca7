package planner

import (
	"slices"

	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// joinGraph is a tree of joins as a list of inputs. Any left-deep order of them is equivalent to the tree, if each input comes after
// its prerequisites, and the first one is inner.
type joinGraph struct {
	builder *Builder
	inputs  []*joinInput
	// conditions filter the result. Each applies as soon as its columns are available.
	conditions []joinCondition
	// residual holds the volatile conditions, which apply last.
	residual []plan.Expression
	// columns unites the columns of all inputs.
	columns expression.ColumnSet
	// isSearched replaces the greedy order and the fixed selectivities with searchOrder and samples.
	isSearched bool
}

type joinInput struct {
	node plan.Node
	// The input defines columns, and reads outer from other inputs or enclosing queries.
	columns, outer expression.ColumnSet
	// Only an input that is not inner has conditions of its own.
	kind       plan.JoinKind
	conditions []joinCondition
	isVolatile bool
	// isChanging and readOrder are set if a table of node has the option of that name.
	isChanging bool
	readOrder  int
	// predecessors has the columns of the inputs that hints put before this one.
	predecessors expression.ColumnSet
	// lookups caches the result of planLookup for each set of columns that the conditions read.
	lookups map[string]lookup
}

type joinCondition struct {
	expression plan.Expression
	columns    expression.ColumnSet
}

func newJoinConditions(expressions ...plan.Expression) []joinCondition {
	conditions := make([]joinCondition, len(expressions))
	for i, e := range expressions {
		conditions[i] = joinCondition{e, expression.ListColumns(e)}
	}
	return conditions
}

func listExpressions(conditions []joinCondition) []plan.Expression {
	expressions := make([]plan.Expression, len(conditions))
	for i, condition := range conditions {
		expressions[i] = condition.expression
	}
	return expressions
}

func (b *Builder) isJoin(node plan.Node) bool {
	switch node := b.skipProjections(node).(type) {
	case *plan.Filter:
		return b.isJoin(node.Input)
	case *plan.Join:
		return true
	}
	return false
}

func (b *Builder) newJoinGraph(root plan.Node) *joinGraph {
	g := &joinGraph{builder: b}
	g.addNode(root)
	// A condition that rejects the NULL row of an outer join makes it an inner one, whose conditions may do so in turn.
	for _, input := range slices.Backward(g.inputs) {
		if input.kind == plan.LeftJoin && slices.ContainsFunc(g.conditions, func(c joinCondition) bool { return RejectsNulls(c.expression, input.columns) }) {
			g.addConditions(listExpressions(input.conditions))
			input.kind, input.conditions = plan.InnerJoin, nil
		}
	}
	g.addImpliedConditions()
	unread := g.columns
	for _, input := range g.listOrderedInputs() {
		if input.kind == plan.InnerJoin {
			g.propagateConstants(input, unread)
		}
		unread = unread.Difference(input.columns)
	}
	for _, input := range g.inputs {
		var local []joinCondition
		local, g.conditions = partition(g.conditions, func(c joinCondition) bool { return input.kind == plan.InnerJoin && g.isLocal(c, input) })
		if local != nil {
			input.node = b.pushConditions(input.node, listExpressions(local))
			input.outer = plan.ListOuterColumns(input.node)
		}
	}
	return g
}

// listOrderedInputs returns the inputs that have a readOrder, in that order.
func (g *joinGraph) listOrderedInputs() (ordered []*joinInput) {
	for _, input := range g.inputs {
		if input.readOrder > 0 {
			ordered = append(ordered, input)
		}
	}
	slices.SortFunc(ordered, func(a, b *joinInput) int { return a.readOrder - b.readOrder })
	return ordered
}

// isLocal reports whether input is the only one that condition reads.
func (g *joinGraph) isLocal(condition joinCondition, input *joinInput) bool {
	return condition.columns.Intersects(input.columns) && condition.columns.Intersection(g.columns).IsSubsetOf(input.columns)
}

func (g *joinGraph) addNode(node plan.Node) {
	switch node := g.builder.skipProjections(node).(type) {
	case *plan.Filter:
		if _, isTable := g.builder.matchTable(node); !isTable && !g.builder.isJoin(node) {
			g.addInput(node, plan.InnerJoin, nil)
			return
		}
		g.addNode(node.Input)
		g.addConditions(node.Conditions)
	case *plan.Join:
		if g.addNode(node.Left); node.Kind == plan.InnerJoin {
			g.addNode(node.Right)
			g.addConditions(node.Conditions)
		} else {
			g.addInput(node.Right, node.Kind, node.Conditions)
		}
	default:
		g.addInput(node, plan.InnerJoin, nil)
	}
}

func (g *joinGraph) addInput(node plan.Node, kind plan.JoinKind, conditions []plan.Expression) {
	input := &joinInput{node: node, columns: plan.ListDefinedColumns(node), outer: plan.ListOuterColumns(node), kind: kind,
		conditions: newJoinConditions(conditions...), isVolatile: plan.IsVolatile(node), lookups: map[string]lookup{}}
	plan.VisitNodes(node, func(node plan.Node) {
		if scan, isScan := node.(*plan.Scan); isScan {
			input.isChanging, input.readOrder = input.isChanging || scan.Options.IsChanging, max(input.readOrder, scan.Options.ReadOrder)
			if scan.Options.Predecessors != nil && g.builder.isPlainRead() {
				input.predecessors = input.predecessors.Union(scan.Options.Predecessors.Difference(input.columns))
			}
		}
	})
	g.inputs, g.columns = append(g.inputs, input), g.columns.Union(input.columns)
}

func (g *joinGraph) addConditions(conditions []plan.Expression) {
	volatile, movable := partition(conditions, func(e plan.Expression) bool {
		return expression.IsVolatile(e) || slices.ContainsFunc(g.inputs, func(input *joinInput) bool { return needsJoinedRow(e, input.node) })
	})
	for _, e := range volatile {
		if expression.IsMovable(e) {
			movable = append(movable, newPrefilter(e))
		}
	}
	g.conditions, g.residual = append(g.conditions, newJoinConditions(movable...)...), append(g.residual, volatile...)
}

// needs reports whether the input must come after one of columns.
func (i *joinInput) needs(columns expression.ColumnSet) bool {
	return i.outer.Intersects(columns) || slices.ContainsFunc(i.conditions, func(c joinCondition) bool { return c.columns.Intersects(columns) })
}

// findHashKeys returns the equalities among conditions between the input that has columns and other inputs.
func (b *Builder) findHashKeys(columns expression.ColumnSet, conditions []joinCondition) (keys []executor.HashKey) {
	for _, condition := range conditions {
		operands := matchCall(condition.expression, string(expression.Equal))
		for side, own := range operands {
			other, ownColumns := operands[1-side], expression.ListColumns(own)
			if len(ownColumns) == 0 || !ownColumns.IsSubsetOf(columns) || expression.IsVolatile(own) || !isFixed(other, columns) {
				continue
			}
			if comparator, err := expression.NewComparator(b.ctx, string(expression.Equal), other, own); err == nil {
				keys = append(keys, executor.HashKey{Probe: other, Build: own, Comparator: comparator})
			}
		}
	}
	return keys
}

// convertSemiJoin returns the equivalent graph in which the distinct keys of a semi join are an inner input, which may come
// first. It returns nil if there is none.
func (g *joinGraph) convertSemiJoin(index int) *joinGraph {
	input := g.inputs[index]
	if input.kind != plan.SemiJoin || input.outer.Intersects(g.columns) {
		return nil
	}
	distinct := &plan.Distinct{Input: input.node}
	for _, key := range g.builder.findHashKeys(input.columns, input.conditions) {
		// Two keys that are distinct must not both equal one value, and two that are not must equal the same ones.
		probe, build := key.Probe.Type(), key.Build.Type()
		if column, isColumn := key.Build.(*plan.Column); isColumn &&
			(probe.Kind.IsInteger() && build.Kind.IsInteger() || probe.Kind.IsString() && build.Kind.IsString() && probe.Collation == build.Collation) {
			distinct.Keys = append(distinct.Keys, column)
		}
	}
	if len(distinct.Keys) == 0 || len(distinct.Keys) < len(input.conditions) {
		return nil
	}
	return plan.Modify(g, func(converted *joinGraph) {
		converted.inputs, converted.conditions = slices.Clone(g.inputs), slices.Concat(g.conditions, input.conditions)
		converted.inputs[index] = &joinInput{node: distinct, columns: input.columns, outer: input.outer}
	})
}
