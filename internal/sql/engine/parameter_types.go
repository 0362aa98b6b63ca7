package engine

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// deriveParameterTypes returns Statement.ParameterTypes for query. bound has NULL for each placeholder.
func (s *Session) deriveParameterTypes(ctx *expression.Context, query *ast.Query, bound *binder.Statement) []wire.Type {
	contexts := deriveParameterContexts(bound)
	types := contexts.ListDeclaredTypes(query.ParameterCount)
	// The type of id + ? + ? depends on its first placeholder. A function that refuses an integer leaves the first result.
	if !query.IsBulkInsert && slices.Contains(types, wire.TypeVarChar) && contexts.HasIntegerOperand() {
		if rebound, err := s.bindWithParameterType(ctx, query, sqlvalue.TypeSigned); err == nil {
			return deriveParameterContexts(rebound).ListDeclaredTypes(query.ParameterCount)
		}
	}
	return types
}

// deriveParameterContexts modifies the expressions of bound, which must not be planned afterward.
func deriveParameterContexts(bound *binder.Statement) expression.ParameterContexts {
	var properties expression.Properties
	var recordExpression func(plan.Expression)
	recordTree := func(root plan.Node) {
		if root != nil {
			for _, e := range plan.ListTreeExpressions(root) {
				recordExpression(e)
			}
			plan.VisitNodes(root, func(node plan.Node) { plan.RecordWindowFunctions(&properties, node) })
		}
	}
	recordExpression = func(e plan.Expression) {
		if e != nil {
			properties.RecordPlaceholders(e)
			plan.VisitSubqueries(e, recordTree)
		}
	}
	recordAssignments := func(table *catalog.Table, assignments ...plan.Assignment) {
		for _, assignment := range assignments {
			recordExpression(assignment.Value)
			properties.RecordAssignment(assignment.Value, &table.Columns[assignment.ColumnIndex].Type)
		}
	}
	switch write := bound.Write.(type) {
	case *plan.Insert:
		for _, row := range write.Rows {
			for i, value := range row {
				recordAssignments(write.Table, plan.Assignment{ColumnIndex: write.ColumnIndexes[i], Value: value})
			}
		}
		if recordTree(write.Query); write.Upsert != nil {
			recordAssignments(write.Table, write.Upsert.Assignments...)
		}
	case *plan.Change:
		recordTree(write.Input)
		for _, target := range write.Targets {
			recordAssignments(target.Scan.Table, target.Assignments...)
		}
	default:
		recordTree(bound.Query)
	}
	return properties.Contexts
}
