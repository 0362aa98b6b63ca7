package binder

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// A temporary table of MySQL gives some values another type than their expression has.

// convertStoredValues converts the sort keys of b, and its items if it is a table that MySQL does not merge.
func (b *block) convertStoredValues(statement *binder, use queryUse) {
	convertKeys := func(keys []expression.SortKey) {
		for i := range keys {
			keys[i].Value = b.restoreLabels(keys[i].Value)
		}
	}
	convertKeys(b.order)
	for _, call := range b.windowCalls {
		convertKeys(call.OrderBy)
	}
	isMaterialized := use.isTable && (!b.isMergeable || !use.mayMerge)
	b.setSentTypes(isMaterialized)
	for _, selected := range b.items {
		_, isColumn := selected.value.(*plan.Column)
		switch {
		case selected.computed == nil && (isMaterialized || b.isDistinct && !use.isPredicate) && mayBeMalformedASCII(selected.value):
			selected.value = newWellFormedPrefix(selected.value)
		case !isMaterialized || selected.computed != nil:
		case !isColumn && selected.value.Type().Kind == catalog.KindBit:
			selected.value = statement.newCall("|", selected.value, newInteger(0))
		default:
			selected.value = b.restoreLabels(selected.value)
		}
	}
}

// mayBeMalformedASCII reports whether value is ascii text with a conversion of a binary string, which keeps the bytes above 127.
func mayBeMalformedASCII(value plan.Expression) bool {
	return value.Type().Kind.IsText() && value.Type().Collation.CharsetName() == "ascii" && expression.Contains(value, func(e plan.Expression) bool {
		return isCallOf(e, "convert using", "cast as char") && e.Operands()[0].Type().IsBinaryString()
	})
}

// restoreLabels converts value from text to the type of its argument, if it is MIN or MAX of an ENUM or SET.
func (b *block) restoreLabels(value plan.Expression) plan.Expression {
	index := slices.IndexFunc(b.aggregates, func(aggregation plan.Aggregation) bool { return aggregation.Column == value })
	if index < 0 {
		return value
	}
	aggregate := b.aggregates[index].Function
	if aggregate.Name != "min" && aggregate.Name != "max" || !aggregate.Arguments[0].Type().Kind.HasLabels() {
		return value
	}
	t := aggregate.Arguments[0].Type()
	return must(expression.NewFunction(&expression.FunctionDefinition{Name: "to_" + t.Kind.String(), MaximumCount: 1, Type: t, IsStable: true,
		Evaluate: func(_ *expression.Context, arguments []sqlvalue.Value) (sqlvalue.Datum, error) {
			if text, hasValue := arguments[0].Datum.(string); hasValue {
				return parseLabels(t, text), nil
			}
			return nil, nil
		}}, value))
}

// parseLabels returns the value of the ENUM or SET type t whose text is exactly text.
func parseLabels(t *sqlvalue.Type, text string) (members uint64) {
	if t.Kind == catalog.KindEnum {
		return uint64(slices.Index(t.Labels, text) + 1)
	}
	comma, _ := sqlvalue.Transcode(",", t.Collation, catalog.CollationDefault)
	for label := range strings.SplitSeq(text, comma) {
		if index := slices.Index(t.Labels, label); index >= 0 {
			members |= 1 << index
		}
	}
	return members
}
