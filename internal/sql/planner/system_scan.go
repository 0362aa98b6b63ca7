package planner

import (
	"slices"

	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// buildSystemScan passes on those of conditions that read only the names of databases and tables. Frameworks query each of their
// tables in turn, which would otherwise take quadratic time.
func (b *Builder) buildSystemScan(scan *plan.SystemScan, conditions []plan.Expression, required expression.ColumnSet) executor.Operator {
	operator := &executor.SystemScan{Source: scan, IsUsed: make([]bool, len(scan.Output))}
	for i, output := range scan.Output {
		operator.IsUsed[i] = required.Contains(output.ID)
	}
	operator.Database, operator.Table = b.findRequiredName(scan, scan.DatabaseColumns, conditions), b.findRequiredName(scan, scan.TableColumns, conditions)
	names := expression.NewColumnSet(selectColumns(scan.Output, slices.Concat(scan.DatabaseColumns, scan.TableColumns))...)
	others := expression.NewColumnSet(scan.Output...).Difference(names)
	for _, condition := range conditions {
		if columns := expression.ListColumns(condition); columns.Intersects(names) && !columns.Intersects(others) && expression.IsMovable(condition) {
			operator.NameConditions = append(operator.NameConditions, condition)
		}
	}
	return operator
}

// findRequiredName returns text that one of the columns at columnIndexes must equal in its own collation, or nil.
func (b *Builder) findRequiredName(scan *plan.SystemScan, columnIndexes []int, conditions []plan.Expression) plan.Expression {
	names, own := expression.NewColumnSet(selectColumns(scan.Output, columnIndexes)...), expression.NewColumnSet(scan.Output...)
	for _, condition := range conditions {
		operands := matchCall(condition, string(expression.Equal))
		for side, value := range operands {
			column, isColumn := operands[1-side].(*plan.Column)
			if !isColumn || !names.Contains(column.ID) || !value.Type().Kind.IsText() || !isFixed(value, own) {
				continue
			}
			if comparison, err := b.ctx.NewComparison("", column.ValueType, value.Type()); err == nil && comparison.Type.Collation == column.ValueType.Collation {
				return b.compile(value)
			}
		}
	}
	return nil
}

// selectsOneTable reports whether filter reads the rows of a system table that describe a single table.
func (b *Builder) selectsOneTable(filter *plan.Filter) bool {
	scan, isSystemTable := filter.Input.(*plan.SystemScan)
	if !isSystemTable {
		return false
	}
	conditions, _ := partition(filter.Conditions, expression.IsMovable)
	return b.findRequiredName(scan, scan.DatabaseColumns, conditions) != nil && b.findRequiredName(scan, scan.TableColumns, conditions) != nil
}
