package binder

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// temporal_operand.go cannot restore the hidden fields of a JSON_VALUE everywhere that MySQL reads them. In those positions, a value
// that has such fields gets error 1235. A value without them has the same result either way.

// requireExactValue makes value fail instead of dropping a field, if it is a call that can drop one. MySQL reads the fraction rounded to scale.
func (b *binder) requireExactValue(value plan.Expression, scale int) {
	if !isCallOf(value, "json_value", "truncated temporal") || !value.Type().Kind.IsTemporal() || value.Type().Scale == sqlvalue.MaxTemporalScale ||
		b.isTableDefinition || b.ctx.IsIndexKey {
		return
	}
	call := value.(*expression.Call)
	untruncated := call.Operands()[0]
	if call.Name == "json_value" {
		untruncated = b.newCall("untruncated json_value", call.Operands()...)
	}
	// The plan of a view or derived table already has this pointer.
	*call = *b.newCall("exact temporal", untruncated, &expression.Constant{Value: sqlvalue.Value{Type: call.Type()}}, newInteger(int64(scale))).(*expression.Call)
}

// dateArithmeticNames are the functions that pass the hidden fields of an operand on to their result.
var dateArithmeticNames = []string{"+ interval", "- interval", "addtime", "subtime", "timediff", "convert_tz", "to_seconds", "time_format"}

// rejectHiddenFieldReads applies requireExactValue to the operands of the named function that are merged columns, and to a DATE whose time MySQL reads.
func (s *scope) rejectHiddenFieldReads(name string, operands []plan.Expression) {
	for index, operand := range operands {
		if expression.IsRow(operand) || !operand.Type().Kind.IsTemporal() {
			continue
		}
		isDate := operand.Type().Kind == catalog.KindDate
		if isDate && (name == "timediff" || name == "unix_timestamp") {
			s.requireExactValue(operand, sqlvalue.MaxTemporalScale)
		}
		if read := getTemporalRead(name, index); read != readStored && (!isDate || read < readFraction) || slices.Contains(dateArithmeticNames, name) {
			s.requireExactMergedColumn(operand)
		}
	}
}

// requireExactMergedColumn applies requireExactValue to the definition of value, if that is a column of a merged view or derived table
// that cannot supply the hidden fields.
func (s *scope) requireExactMergedColumn(value plan.Expression) {
	if c := s.findMergedColumn(value); c != nil && s.findUntruncatedValue(value, readDateAndTime) == nil {
		if source := c.findMergedSource(); source != nil {
			s.requireExactValue(source.value, sqlvalue.MaxTemporalScale)
		}
	}
}

// rejectStoredTruncations applies requireExactValue to the date arithmetic in source, if it may reach a temporal column without its hidden fields.
func (b *binder) rejectStoredTruncations(source relation, targets []*column) {
	scale := -1
	for index, target := range targets {
		if t := &target.definition.Type; t.Kind.IsTemporal() && source.columns[index].Origin.Table == nil {
			scale = max(scale, t.Scale)
		}
	}
	for _, truncated := range b.selectedTruncations {
		if scale >= 0 {
			b.requireExactValue(truncated, max(scale, truncated.Type().Scale))
		}
	}
}

// isTruncation is also true after requireExactValue, which must not keep a group key from matching its repetitions.
func isTruncation(e plan.Expression) bool { return isCallOf(e, "truncated temporal", "exact temporal") }

// listComparedOperands omits the scale that requireExactValue adds.
func listComparedOperands(e plan.Expression) []plan.Expression {
	if isTruncation(e) {
		return e.Operands()[:2]
	}
	return e.Operands()
}
