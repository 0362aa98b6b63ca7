package planner

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// needsJoinedRow reports whether condition, which reads only input, must be tested after the join. It can fail, and applications rely
// on the join to exclude the rows for which it does. A condition that a functional index may serve stays with its table.
func needsJoinedRow(condition plan.Expression, input plan.Node) bool {
	if !containsFallibleCall(condition) || !expression.ListColumns(condition).IsSubsetOf(plan.ListDefinedColumns(input)) {
		return false
	}
	hasFunctionalIndex := false
	plan.VisitNodes(input, func(node plan.Node) {
		scan, isScan := node.(*plan.Scan)
		hasFunctionalIndex = hasFunctionalIndex || isScan && slices.ContainsFunc(scan.Table.Indexes, (*catalog.Index).HasComputedKey)
	})
	return !hasFunctionalIndex
}

// newPrefilter returns condition, except that a row for which it fails passes. The condition itself then decides after the join.
func newPrefilter(condition plan.Expression) plan.Expression {
	prefilter, _ := expression.NewFunction(&expression.FunctionDefinition{Name: "prefilter", MaximumCount: 1, Type: sqlvalue.TypeBoolean, IsStable: true,
		EvaluateLazily: func(ctx *expression.Context, conditions []plan.Expression) (sqlvalue.Datum, error) {
			isTrue, err := expression.TestConditions(ctx, conditions)
			if sqlerror.HasNumber(err, sqlerror.DataOutOfRange) || sqlerror.HasNumber(err, sqlerror.InvalidJSONTextInParameter) {
				isTrue, err = true, nil
			}
			return sqlvalue.NewBoolean(isTrue), err
		}}, condition) // The count of arguments is right.
	return prefilter
}

var jsonReaders = strings.Fields("json_extract json_value json_contains json_contains_path json_overlaps json_search json_keys json_length json_depth json_type")

func containsFallibleCall(e plan.Expression) bool { return expression.Contains(e, isFallible) }

// isFallible reports whether e parses a text column as JSON, or subtracts from an unsigned column.
func isFallible(e plan.Expression) bool {
	call, isCall := e.(*expression.Call)
	if !isCall || len(call.Operands()) == 0 || len(expression.ListColumns(e)) == 0 {
		return false
	}
	return slices.Contains(jsonReaders, call.Name) && isColumn(call.Operands()[0]) && call.Operands()[0].Type().Class() == sqlvalue.ClassString ||
		call.Name == "-" && call.Type().Class() == sqlvalue.ClassInteger && call.Type().Unsigned
}
