package planner

import (
	"slices"

	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// precomputeArguments lets the workers of a long scan directly below group compute the numeric arguments of its aggregates.
func (b *Builder) precomputeArguments(group *executor.Group) {
	input := group.Input
	if project, isProject := input.(*executor.Project); isProject {
		input = project.Input
	}
	scan, isScan := input.(*executor.Scan)
	for i := 0; isScan && i < len(group.Aggregates); i++ {
		aggregation := &group.Aggregates[i]
		if len(aggregation.Function.Arguments) != 1 {
			continue
		}
		call, isCall := aggregation.Function.Arguments[0].(*expression.Call)
		if !isCall || !call.Type().IsNumber() {
			continue
		}
		columns := expression.ListColumns(call)
		if !expression.IsConcurrencySafe(call, columns) || !isTrueForAll(columns, func(id expression.ColumnID) bool { return slices.Contains(scan.Decoded, id) }) {
			continue
		}
		if scan.Precomputed == nil {
			scan.HasPrecomputed = b.NewColumn(sqlvalue.TypeBoolean).ID
		}
		column := b.NewColumn(call.Type())
		scan.Precomputed = append(scan.Precomputed, plan.Definition{Column: column, Value: call})
		aggregation.Precomputed, aggregation.HasPrecomputed = column, scan.HasPrecomputed
	}
}
