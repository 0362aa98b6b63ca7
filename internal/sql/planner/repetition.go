package planner

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// findRepeatedParts returns the leading parts of a secondary index such that rows which agree in them are interchangeable for the
// statement, or nil.
func (r *restriction) findRepeatedParts(index *catalog.Index) *catalog.Index {
	if index == r.Table.Primary || index.Kind != catalog.IndexOrdered || r.Options.TakesLocks() || r.StoredRow != nil || r.readsComputedColumn() ||
		slices.ContainsFunc(r.conditions, expression.IsVolatile) {
		return nil
	}
	partCount := 0
	for _, columnIndex := range r.readIndexes {
		partIndex := slices.IndexFunc(index.Parts, func(part catalog.IndexPart) bool { return part.Column == columnIndex && part.PrefixLength == 0 })
		if partCount = max(partCount, partIndex+1); partIndex < 0 || !r.treatsEqualValuesAlike(r.Output[columnIndex]) {
			return nil
		}
	}
	if partCount > len(r.readIndexes) { // The scan decodes no other part.
		return nil
	}
	return plan.Modify(index, func(leading *catalog.Index) { leading.Parts = index.Parts[:partCount] })
}

// treatsEqualValuesAlike reports whether the statement cannot tell apart values of column that are equal, such as 'a' and 'A'.
func (r *restriction) treatsEqualValuesAlike(column *plan.Column) bool {
	var isAlike func(condition plan.Expression) bool
	isAlike = func(condition plan.Expression) bool {
		if operands := slices.Concat(matchCall(condition, "not"), matchCall(condition, "and"), matchCall(condition, "or")); len(operands) > 0 {
			return isTrueForAll(operands, isAlike)
		}
		compared := r.builder.matchOwnTypeComparison(condition)
		return compared != nil && compared.ID == column.ID || !expression.ListColumns(condition).Contains(column.ID)
	}
	if !column.ValueType.Kind.IsString() {
		return hasIdenticalEqualValues(column.ValueType)
	}
	return (!r.outputs.Contains(column.ID) || r.groupKeys.Contains(column.ID)) && isTrueForAll(r.conditions, isAlike)
}

// hasIdenticalEqualValues reports whether no function can tell apart two values of type t that sort as equal.
func hasIdenticalEqualValues(t *sqlvalue.Type) bool {
	return t.Kind.IsInteger() || t.Kind == catalog.KindDate || t.IsColumn && (t.Kind == catalog.KindDateTime || t.Kind == catalog.KindEnum)
}
