package builtin

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/sqlvalue"
)

var comparisonDefinitions = map[string]definition{
	"=":   defineComparison(func(order int) bool { return order == 0 }),
	"<>":  defineComparison(func(order int) bool { return order != 0 }),
	"<":   defineComparison(func(order int) bool { return order < 0 }),
	"<=":  defineComparison(func(order int) bool { return order <= 0 }),
	">":   defineComparison(func(order int) bool { return order > 0 }),
	">=":  defineComparison(func(order int) bool { return order >= 0 }),
	"<=>": {2, 2, bindNullSafeEqual},
	// The arguments are the elements of the left row, followed by those of the right one. "row =" is for members of IN.
	"row =":    {4, anyCount, bindRowComparison},
	"row <":    {4, anyCount, bindRowComparison},
	"row <=":   {4, anyCount, bindRowComparison},
	"row >":    {4, anyCount, bindRowComparison},
	"row >=":   {4, anyCount, bindRowComparison},
	"between":  {3, 3, bindBetween},
	"in":       {2, anyCount, bindIn},
	"like":     {2, 3, bindLike},
	"interval": {2, anyCount, bindInterval},
	"greatest": {2, anyCount, func(b *binder) *Function { return bindExtreme(b, true) }},
	"least":    {2, anyCount, func(b *binder) *Function { return bindExtreme(b, false) }},
	"strcmp": {2, 2, func(b *binder) *Function {
		collation := catalog.CollationBinary
		if !slices.ContainsFunc(b.types, (*sqlvalue.Type).IsNumber) {
			collation = b.mergeCollations(true, b.types...).Collation
			b.recordCollation(collation)
		}
		if slices.ContainsFunc(b.types, func(t *sqlvalue.Type) bool { return t.Kind.IsTemporal() || t.Class() == sqlvalue.ClassDouble }) {
			return b.reject("STRCMP of a date, time or floating-point number")
		}
		// MySQL converts the constant to the column's type first, as for a comparison operator.
		for i, t := range b.types {
			if t.IsColumn && (t.Kind == catalog.KindBigInt || t.Kind == catalog.KindYear) && b.arguments[1-i].IsConstant {
				return b.reject("STRCMP of a constant and a BIGINT or YEAR column")
			}
		}
		steps := []step{{0, func(c *Call, index int) { c.ToString(c.get(index), collation) }}, asIs(1)}
		return newOrdered(sqlvalue.TypeBoolean, steps, func(c *Call) datum {
			return int64(min(max(sqlvalue.CompareStrings(c.ToString(c.get(0), collation), c.ToString(c.get(1), collation), collation), -1), 1))
		})
	}},
}

func defineComparison(accepts func(order int) bool) definition {
	return definition{2, 2, func(b *binder) *Function {
		comparator := b.newOperatorComparator(0, 1)
		function := newLazy(sqlvalue.TypeBoolean, func(c *Call) datum {
			if order, isKnown := comparator.compareArguments(c, 0, 1); isKnown {
				return sqlvalue.NewBoolean(accepts(order))
			}
			return nil
		})
		function.rejectsInvalidDates = true
		return function
	}}
}

func bindNullSafeEqual(b *binder) *Function {
	comparator := b.newOperatorComparator(0, 1)
	function := newLazy(sqlvalue.TypeBoolean, func(c *Call) datum {
		if order, isKnown := comparator.compareArguments(c, 0, 1); isKnown {
			return sqlvalue.NewBoolean(order == 0)
		}
		if !c.get(0).IsNull() || c.HasFailed() {
			return sqlvalue.NewBoolean(false)
		}
		if b.types[0].Class() == sqlvalue.ClassDateTime && b.types[1].InvalidDateMayBeNull {
			comparator.general.Convert(&c.Context, c.get(1)) // This refuses a string that is no date.
		}
		return sqlvalue.NewBoolean(c.isNull(1))
	})
	function.rejectsInvalidDates = true
	return function
}

func (b *binder) rejectJSON() {
	if slices.ContainsFunc(b.types, func(t *sqlvalue.Type) bool { return t.Class() == sqlvalue.ClassJSON }) {
		b.Reject("JSON values in %s", b.name)
	}
}

// constantList is the list of an IN whose members are constant and compare in one type.
type constantList struct {
	comparison *sqlvalue.Comparison
	sorted     []datum
	hasNull    bool
}

func bindIn(b *binder) *Function {
	const minSortedCount = 4
	if b.types[0].Class() != sqlvalue.ClassJSON {
		b.rejectJSON()
	}
	indexes := b.listMemberIndexes()
	comparators := b.newListComparators(indexes)
	b.rejectMixedTemporalList()
	isConstant := len(indexes) >= minSortedCount && !b.arguments[0].IsConstant &&
		!slices.ContainsFunc(b.arguments[1:], func(argument Argument) bool { return !argument.IsConstant })
	// MySQL sorts a list of constants that compare in one type before it evaluates the first argument. It evaluates the
	// members of any other list even if that argument is NULL, unless they compare as strings.
	isSorted := b.types[0].Class() != sqlvalue.ClassJSON && !slices.ContainsFunc(indexes, func(i int) bool {
		return !b.arguments[i].IsConstant || !b.arguments[i].isNullLiteral() && comparators[i-1].general.Type.Class() != comparators[0].general.Type.Class()
	})
	isResolvable := !slices.ContainsFunc(b.arguments[1:], func(a Argument) bool { return !a.isResolvable() })
	var stepsAfterNull []step
	for i, comparator := range comparators {
		member := step{i + 1, func(c *Call, index int) { comparator.convertArgument(c, index, 0, 1) }}
		class := comparator.general.Type.Class()
		if isSorted && class == sqlvalue.ClassString && !b.arguments[i+1].IsComputed {
			continue
		}
		if isSorted && isResolvable {
			b.checkConstants(member)
		} else if isSorted && b.arguments[i+1].IsComputed || isSorted && b.types[i+1].Class() == sqlvalue.ClassString || !isSorted && !b.arguments[0].isNullLiteral() && class != sqlvalue.ClassString && class != sqlvalue.ClassJSON {
			stepsAfterNull = append(stepsAfterNull, member)
		}
	}
	return newLazy(sqlvalue.TypeBoolean, func(c *Call) datum {
		left := c.get(0)
		if left.IsNull() {
			return c.runSteps(stepsAfterNull)
		}
		var list *constantList
		if isConstant {
			list = deriveOnce(c, 1, func() *constantList { return sortConstants(c, comparators) })
		}
		isFound, hasNull := false, list != nil && list.hasNull
		if list != nil && list.comparison.Type.Class() == sqlvalue.ClassDateTime && c.isInvalidExtremeDate(0) {
			return nil
		} else if list != nil {
			_, isFound = slices.BinarySearchFunc(list.sorted, list.comparison.Convert(&c.Context, left), func(a, b datum) int {
				return list.comparison.Compare(&c.Context, a, b)
			})
		}
		for i := 0; list == nil && i < len(comparators) && !isFound; i++ {
			order, isKnown := comparators[i].compareMember(c, i+1)
			isFound, hasNull = isKnown && order == 0, hasNull || !isKnown
		}
		if !isFound && hasNull {
			return nil
		}
		return sqlvalue.NewBoolean(isFound)
	})
}

// rejectMixedTemporalList refuses the lists of IN in which MySQL does not convert a constant to the type of the tested column, as = does.
func (b *binder) rejectMixedTemporalList() {
	column, members := b.types[0], b.types[1:]
	needsConversion := func(t *sqlvalue.Type) bool {
		if column.Kind == catalog.KindTime {
			return t.Kind.IsString()
		}
		return t.IsNumber()
	}
	if column.IsColumn && column.Kind.IsTemporal() && column.Kind != catalog.KindDate && slices.ContainsFunc(members, needsConversion) &&
		slices.ContainsFunc(members, func(t *sqlvalue.Type) bool { return !needsConversion(t) }) {
		b.Reject("IN of a %s column and a list of mixed types", column.Kind)
	}
	if column.Kind == catalog.KindTime && slices.ContainsFunc(b.arguments[1:], func(member Argument) bool {
		return member.Type.Kind == catalog.KindTime && member.Type.Scale != column.Scale && !member.IsParameter
	}) {
		b.Reject("IN of TIME values with different counts of fractional digits") // MySQL may compare their text.
	}
}

// sortConstants returns nil if the members do not all compare in one type.
func sortConstants(c *Call, comparators []*Comparator) *constantList {
	list := &constantList{}
	for i, comparator := range comparators {
		switch member := comparator.prepareConstant(c, i+1); {
		case member.Datum == nil:
			list.hasNull = true
		case list.comparison != nil && (member.Comparison.Type.Class() != list.comparison.Type.Class() ||
			member.Comparison.Type.Collation != list.comparison.Type.Collation) || !member.Comparison.IsExact():
			return nil
		default:
			list.comparison, list.sorted = member.Comparison, append(list.sorted, member.Datum)
		}
	}
	if list.comparison == nil {
		return nil
	}
	slices.SortFunc(list.sorted, func(a, b datum) int { return list.comparison.Compare(&c.Context, a, b) })
	return list
}

// bindExtreme binds GREATEST, which prefers the last of equal values, or LEAST, which prefers the first.
func bindExtreme(b *binder, isGreatest bool) *Function {
	b.rejectJSON()
	resultType := b.mergeTypes(b.types...).WithDigitText(true).With(markQuietAsDouble)
	resultType.HasMixedSources = resultType.HasMixedSources || b.hasOnlyLabels()
	comparedType := resultType
	var dateTypes []*sqlvalue.Type
	for _, t := range b.types {
		if t.Kind.IsTemporal() && !resultType.Kind.IsTemporal() {
			if dateTypes = append(dateTypes, t); t.Kind == catalog.KindTime || slices.ContainsFunc(b.types, (*sqlvalue.Type).IsNumber) {
				return b.reject("%s of a temporal value and a value of another type", b.name)
			}
			comparedType, resultType.HasMixedSources = b.mergeTypes(dateTypes...), true
		}
	}
	b.recordComparedType(comparedType)
	return newLazy(resultType, func(c *Call) datum {
		var best datum
		for i := range c.count() {
			v := c.get(i)
			if v.IsNull() {
				return nil
			}
			if len(dateTypes) > 0 && !v.Type.Kind.IsTemporal() {
				if parsed, isValid := c.ParseTemporal(v, false, c.GetDateRules()); !isValid || parsed.Scale > comparedType.Scale ||
					parsed.HasTime && comparedType.Kind == catalog.KindDate {
					return c.Reject("%s of a date and a string of another form", b.name)
				}
			}
			if candidate := c.Coerce(v, comparedType); i == 0 || (c.Compare(comparedType, candidate, best) >= 0) == isGreatest {
				best = candidate
			}
		}
		return c.Coerce(value{Type: comparedType, Datum: best}, resultType)
	})
}

// bindInterval returns the count of the arguments after the first that precede the first greater one.
func bindInterval(b *binder) *Function {
	const minSortedCount = 9
	isSorted := len(b.arguments) >= minSortedCount && !slices.ContainsFunc(b.arguments[1:], func(a Argument) bool { return !a.IsConstant })
	for i := 0; i < len(b.arguments) && b.arguments[i].isResolvable(); i++ { // The arguments are a row for MySQL.
		b.checkConstants(asIs(i))
	}
	return newLazy(sqlvalue.NewInteger(2, false), func(c *Call) datum {
		if c.get(0).IsNull() {
			return int64(-1)
		}
		for i := 2; isSorted && i < c.count(); i++ {
			if c.getDouble(i) < c.getDouble(i-1) { // MySQL bisects such a list.
				return c.Reject("INTERVAL with %d or more constants that do not ascend", minSortedCount-1)
			}
		}
		number := c.getDouble(0)
		for i := 1; i < c.count(); i++ {
			switch {
			case c.get(i).IsNull():
			case isExactNumber(b.types[0]) && isExactNumber(b.types[i]):
				if c.getDecimal(i).Cmp(c.getDecimal(0)) > 0 {
					return int64(i - 1)
				}
			case c.getDouble(i) > number:
				return int64(i - 1)
			}
		}
		return int64(c.count() - 1)
	})
}
