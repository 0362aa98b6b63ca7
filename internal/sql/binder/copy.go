package binder

import (
	"fmt"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// rejectTextConversion refuses a value that MySQL may store through its text, if that gives another result than its type does.
func rejectTextConversion(value plan.Expression, target *catalog.Column) {
	from, to := value.Type().Kind, target.Type.Kind
	if !from.IsTemporal() && from != catalog.KindJSON {
		return
	}
	switch value := value.(type) {
	case *expression.Constant, *expression.Parameter:
		return
	case *expression.Subquery:
		rejectIf(from == catalog.KindDate && to == catalog.KindTime, "storing the DATE of a subquery in a TIME column without CAST")
	case *expression.Call:
		if !expression.ReturnsOperand(value) {
			return
		}
	}
	if expression.IsStoredAsText(value, &target.Type) || from.IsTemporal() && to.IsNumeric() || to.IsTemporal() && from != to && (from == catalog.KindJSON || from == catalog.KindTime) {
		reject(fmt.Sprintf("storing this computed %s in the %s column '%s' without CAST", from, to, target.Name))
	}
}

// convertCopiedValue returns what MySQL stores in target if value is a column of a table. Between these types, that differs from what
// it stores for a subquery or variable with the same value, so package sqlvalue refuses the conversion.
func (b *binder) convertCopiedValue(value plan.Expression, target *catalog.Column) plan.Expression {
	switch from, to := value.Type().Kind, target.Type.Kind; {
	case from.IsTemporal() && (to.IsInteger() || to == catalog.KindBit || to == catalog.KindYear):
		if b.ctx.Mode.TimeTruncateFractional {
			value = b.newCall("truncate", b.newCall("+", value, newInteger(0)), newInteger(0))
		}
		if value = b.newCall("cast as signed", value); from == catalog.KindDate {
			return b.newCall("*", value, newInteger(1_000_000)) // The number has the digits of midnight.
		}
	case from.IsTemporal() && to == catalog.KindDecimal:
		return b.newCall("+", value, newInteger(0))
	case from.IsTemporal() && to.IsNumeric(), from == catalog.KindFloat && to.IsString() && to != catalog.KindText && to != catalog.KindBlob:
		return b.newCall("cast as double", value)
	case from == catalog.KindDouble && value.Type().Scale != sqlvalue.VariableScale && to.IsString() && to != catalog.KindText && to != catalog.KindBlob:
		return b.newCall("cast as double", value) // The text has no trailing zeros.
	case (from == catalog.KindFloat || from == catalog.KindBit) && (to == catalog.KindText || to == catalog.KindBlob):
		return b.newCall("concat", value)
	}
	return value
}

// convertStoredParameter returns what MySQL stores in target for value. A temporal placeholder loses its fraction in a string column.
func (b *binder) convertStoredParameter(value plan.Expression, target *catalog.Column) plan.Expression {
	if parameter, isParameter := value.(*expression.Parameter); isParameter && parameter.IsPlaceholder &&
		value.Type().Kind.IsTemporal() && value.Type().Scale > 0 && target.Type.Kind.IsString() {
		return b.newCall("left", value, b.newCall("-", b.newCall("char_length", value), newInteger(int64(len(".")+value.Type().Scale))))
	}
	return value
}

// restoreSelectedFields returns the column of source at index, or adds one with the result of restoreStoredFields to its select list.
func (b *binder) restoreSelectedFields(source relation, index int, target *catalog.Column) *plan.Column {
	project, isProject := source.node.(*plan.Project)
	if !isProject || source.block.isGrouped() || len(source.block.windowCalls) > 0 {
		return source.node.Columns()[index]
	}
	selected := project.Items[index]
	restored := restoreStoredFields(selected.Value, target)
	if restored == selected.Value || expression.IsVolatile(restored) || expression.HasSubquery(restored) {
		return selected.Column
	}
	b.selectedTruncations = slices.DeleteFunc(b.selectedTruncations, func(e plan.Expression) bool { return e == selected.Value })
	added := b.Allocator.NewColumn(selected.Column.Name, restored.Type())
	project.Items = append(project.Items, plan.Definition{Column: added, Value: restored})
	return added
}

// convertCopiedColumns applies convertCopiedValue to the result of a query. It appends the original columns, for an upsert to read.
func (b *binder) convertCopiedColumns(source relation, targets []*column) plan.Node {
	originals := expression.ToExpressions(source.node.Columns())
	values := slices.Clone(originals[:len(targets)])
	for i, target := range targets {
		switch {
		case source.block == nil || source.block.hasRollup:
			rejectTextConversion(values[i], target.definition)
		case source.columns[i].Origin.Table == nil:
			rejectTextConversion(source.block.items[i].value, target.definition)
			values[i] = b.restoreSelectedFields(source, i, target.definition)
		default:
			values[i] = b.convertCopiedValue(values[i], target.definition)
		}
	}
	b.rejectStoredTruncations(source, targets)
	if slices.Equal(values, originals[:len(targets)]) {
		return source.node
	}
	return b.Allocator.NewProject(source.node, append(values, originals...))
}
