package planner

import (
	"slices"

	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// analyze records the facts of a bound tree of which outputs are read, and counts the references to its columns.
func (b *Builder) analyze(root plan.Node, outputs expression.ColumnSet) {
	b.countOutputs(outputs)
	b.analyzeNode(root)
}

func (b *Builder) countOutputs(outputs expression.ColumnSet) {
	for _, id := range outputs {
		b.referenceCounts[id]++
	}
}

// analyzeNode visits the readers of a column before the node that defines it, so it skips the expressions of unread columns.
func (b *Builder) analyzeNode(node plan.Node) {
	expressions, inputs := plan.ListExpressions(node), plan.ListInputs(node)
	_, isFilter := node.(*plan.Filter)
	_, isJoin := node.(*plan.Join)
	if isFilter || isJoin {
		b.Properties.RecordConditions(expressions)
	} else {
		b.Properties.Record(expressions...)
	}
	_, isDerived := node.(*plan.Derived)
	if isJoin || isDerived || isFilter && expression.HasUnknownLockGuard(expressions) || slices.ContainsFunc(expressions, expression.HasSubquery) {
		b.hasUnknownLockGuard = true
	}
	if limit, isLimit := node.(*plan.Limit); isLimit {
		b.Properties.RecordLimit(limit.Count)
	}
	plan.RecordWindowFunctions(&b.Properties, node)
	switch node := node.(type) {
	case *plan.Project:
		for _, item := range slices.Backward(node.Items) {
			if b.isComputed(item) {
				b.countReferences(item.Value)
			}
		}
	case *plan.SetOperation, *plan.Recursion:
		for _, input := range inputs {
			b.countReferences(expression.ToExpressions(input.Columns())...)
		}
	case *plan.Group:
		b.countReferences(expressions...)
		for _, key := range node.Keys {
			b.referenceCounts[key.Column.ID]++
		}
	case *plan.Derived:
		if b.isReusable(node) {
			b.reusableTables[node.Shared] = true
		}
		if b.isSharedByReferences(node) {
			b.recordSharedUse(node)
			b.countReferences(expression.ToExpressions(node.Columns())...)
		}
	default:
		b.countReferences(expressions...)
	}
	for _, input := range slices.Backward(inputs) {
		recursion, isRecursion := node.(*plan.Recursion)
		b.analyzeInput(input, isRecursion && input == recursion.Step)
	}
}

// analyzeInput is analyzeNode for a node that, if isRepeated, is evaluated several times for each evaluation of its reader.
func (b *Builder) analyzeInput(node plan.Node, isRepeated bool) {
	if isRepeated {
		b.repetitionDepth++
		defer func() { b.repetitionDepth-- }()
	}
	b.analyzeNode(node)
}

// isComputed reports whether the statement may have to evaluate item.
func (b *Builder) isComputed(item plan.Definition) bool {
	return !item.IsPassThrough() && (b.referenceCounts[item.Column.ID] > 0 || isAlwaysComputed(item))
}

// isAlwaysComputed reports whether item must be evaluated even if nothing reads it.
func isAlwaysComputed(item plan.Definition) bool {
	return !item.Column.IsMergedCall && expression.IsVolatile(item.Value)
}

func (b *Builder) countReferences(expressions ...plan.Expression) {
	for _, e := range expressions {
		switch e := e.(type) {
		case *plan.Column:
			b.referenceCounts[e.ID]++
		case *expression.Exists:
			b.analyzeInput(e.Query.Plan, len(e.Query.Outer) > 0)
		case *expression.Subquery:
			b.countOutputs(expression.NewColumnSet(e.Columns...))
			b.analyzeInput(e.Plan, len(e.Outer) > 0)
		default:
			b.countReferences(e.Operands()...)
		}
	}
}

// skipProjections returns the first node from node down that is not a Project with nothing to compute.
func (b *Builder) skipProjections(node plan.Node) plan.Node {
	for {
		project, isProject := node.(*plan.Project)
		if !isProject || slices.ContainsFunc(project.Items, b.isComputed) {
			return node
		}
		node = project.Input
	}
}
