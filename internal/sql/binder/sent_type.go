package binder

import (
	"cmp"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// A temporary table of MySQL keeps each computed integer, YEAR and BIT as an INT or BIGINT, and a result set describes that column.
// Drivers choose between a number, a date, a Boolean and bytes by this description.

// setSentTypes sets sentType for the items of b that MySQL stores whichever plan it selects.
func (b *block) setSentTypes(isMaterialized bool) {
	storesGroups, hasWindows := b.storesGroups(), len(b.windowCalls) > 0
	for _, selected := range b.items {
		t := selected.value.Type()
		isComputed := selected.column == nil || selected.column.merge == mergedExpression
		if !isComputed || !t.Kind.IsInteger() && t.Kind != catalog.KindYear && t.Kind != catalog.KindBit {
			continue
		}
		index := slices.IndexFunc(b.aggregates, func(aggregation plan.Aggregation) bool { return aggregation.Column == selected.value })
		isStored := hasWindows || b.isDistinct && !b.isGrouped() || storesGroups && !selected.reads(b.aggregateColumns)
		switch {
		case index >= 0: // MIN and MAX of a column have the column's type.
			arguments := b.aggregates[index].Function.Arguments
			if storesGroups && t.Kind != catalog.KindBigInt && !arguments[0].Type().IsColumn {
				selected.sentType = newStoredInteger(t)
				selected.sentType.Kind = catalog.KindBigInt
			}
		case isMaterialized || isStored && !expression.IsConstant(selected.value):
			selected.sentType = newStoredInteger(t)
			selected.sentType.Kind = cmp.Or(getStoredDatePartKind(selected.value), selected.sentType.Kind)
		}
	}
}

var (
	shortDateParts = []string{"quarter", "month", "day", "dayofmonth", "dayofyear", "dayofweek", "weekday", "weekofyear", "to_days"}
	longDateUnits  = []sqlvalue.Datum{"day_minute", "day_second", "day_microsecond", "hour_microsecond", "minute_microsecond"}
)

// getStoredDatePartKind returns 0 unless e is a date function whose length in MySQL differs from that of its type.
func getStoredDatePartKind(e plan.Expression) catalog.Kind {
	switch {
	case isCallOf(e, "microsecond"), isCallOf(e, "extract") && slices.Contains(longDateUnits, e.Operands()[1].(*expression.Constant).Value.Datum):
		return catalog.KindBigInt
	case isCallOf(e, shortDateParts...), isCallOf(e, "extract"):
		return catalog.KindInt
	default:
		return 0
	}
}

// storesGroups reports whether MySQL groups the rows of b in a temporary table, because no index can give them in order.
func (b *block) storesGroups() bool {
	group := plan.Group{Aggregates: b.aggregates, IsBigResult: b.isBigResult}
	return b.hasGroupBy && !b.hasRollup && !group.IsSortedInMySQL() && !slices.ContainsFunc(b.groupedColumns, func(key *column) bool {
		return key.Origin.Table != nil && slices.ContainsFunc(key.Origin.Table.ListUserIndexes(), func(index *catalog.Index) bool {
			return index.HasColumn(key.Origin.Index)
		})
	})
}

func newStoredInteger(t *sqlvalue.Type) *sqlvalue.Type {
	stored := sqlvalue.NewInteger(t.Precision, t.Unsigned)
	if stored.Length = t.Length; t.Length <= sqlvalue.MaxStoredIntLength {
		stored.Kind = catalog.KindInt
	}
	return stored
}
