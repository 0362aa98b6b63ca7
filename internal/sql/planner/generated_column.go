package planner

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/indexkey"
	"github.com/transload/transload/internal/sql/plan"
)

// findGeneratedColumn returns an indexed generated column of the table whose expression is e, or nil. The result keeps the type of e, and
// so compares alike.
func (r *restriction) findGeneratedColumn(e plan.Expression) *plan.Column {
	call, isCall := expression.GetInlined(e).(*expression.Call)
	if !isCall || r.indexes == nil || expression.IsConstant(call) || !slices.ContainsFunc(r.Table.Columns, func(column catalog.Column) bool { return column.Generated != nil }) {
		return nil
	}
	column, isKnown := r.builder.generatedColumns[generatedColumnKey{r.Scan, call}]
	if isKnown {
		return column
	}
	matcher := indexkey.Matcher{Table: r.Table, Settings: &r.builder.ctx.Settings, FindColumnIndex: r.FindColumnIndex}
	for columnIndex := range r.Table.Columns {
		if column == nil && r.Table.Columns[columnIndex].Generated != nil && !r.IsComputedOnRead(columnIndex) &&
			slices.ContainsFunc(r.indexes, func(index *catalog.Index) bool { return hasPart(index.Parts, columnIndex) }) && matcher.ComputesColumn(columnIndex, call) {
			column = &plan.Column{ID: r.Output[columnIndex].ID, ValueType: e.Type()}
		}
	}
	if r.builder.generatedColumns == nil {
		r.builder.generatedColumns = map[generatedColumnKey]*plan.Column{}
	}
	r.builder.generatedColumns[generatedColumnKey{r.Scan, call}] = column
	return column
}

// canSearchGeneratedColumn reports whether a term may search column in place of its expression. A write outside strict mode may have
// stored a truncated value, or the implicit default for NULL. MySQL misses such a row only in a comparison with a constant.
func (r *restriction) canSearchGeneratedColumn(column *plan.Column, comparison expression.Comparison, operand plan.Expression) bool {
	switch comparison {
	case expression.Equal, expression.NotEqual, expression.Less, expression.LessOrEqual, expression.Greater, expression.GreaterOrEqual:
		return expression.IsConstant(operand)
	case expression.NullSafeEqual:
		return operand == plan.Expression(expression.Null) && r.Table.Columns[r.FindColumnIndex(column.ID)].Nullable
	}
	return false
}

type generatedColumnKey struct {
	scan *plan.Scan
	call *expression.Call
}
