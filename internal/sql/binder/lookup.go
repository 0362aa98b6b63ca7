package binder

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// MySQL stores the operand of an index lookup in the type of the column, so a lookup can find other rows than a scan: it keeps all digits
// of a BIGINT above 2^53, and it rounds fractional seconds. This file predicts the lookups from the schema and writes their effects into
// the conditions, so that the result does not depend on the plan that is selected here.

// lookupScope holds the conjuncts of a clause, and the tables in which they can cause an index lookup.
type lookupScope struct {
	*scope
	tables     []*table
	conditions []plan.Expression
}

// findColumn returns the column of tables that e is, or nil.
func (l lookupScope) findColumn(e plan.Expression) *column {
	for _, t := range l.tables {
		if index := slices.IndexFunc(t.columns, func(c *column) bool { return c.value == e }); index >= 0 && t.columns[index].Origin.Table != nil {
			return t.columns[index]
		}
	}
	return nil
}

// isLookupValue reports whether MySQL knows the value of e before it reads a row.
func isLookupValue(e plan.Expression) bool {
	return len(expression.ListColumns(e)) == 0 && !expression.IsVolatile(e) && !expression.Contains(e, func(e plan.Expression) bool {
		function, isFunction := e.(*expression.Function)
		return isFunction && function.Definition.IsStored && !function.Definition.IsDeterministic
	})
}

// matchRestriction returns the column that condition compares with lookup values, and its index among the operands. The column may be nil.
func (l lookupScope) matchRestriction(condition plan.Expression) (_ *column, operandIndex int) {
	if _, left, right, isComparison := expression.MatchComparison(condition); isComparison {
		if isLookupValue(left) {
			return l.findColumn(right), 1
		} else if isLookupValue(right) {
			return l.findColumn(left), 0
		}
	} else if operands := condition.Operands(); isCallOf(condition, ast.OperatorIn, ast.OperatorBetween) &&
		!slices.ContainsFunc(operands[1:], func(e plan.Expression) bool { return !isLookupValue(e) }) {
		return l.findColumn(operands[0]), 0
	}
	return nil, 0
}

func isCallOf(e plan.Expression, names ...string) bool {
	call, isCall := e.(*expression.Call)
	return isCall && slices.Contains(names, call.Name)
}

// isRestricted reports whether one of the named operators compares part, of an index on the table of key, with lookup values.
func (l lookupScope) isRestricted(key *column, part catalog.IndexPart, operators ...string) bool {
	return part.Expression == "" && slices.ContainsFunc(l.conditions, func(condition plan.Expression) bool {
		if !isCallOf(condition, operators...) {
			return false
		}
		restricted, _ := l.matchRestriction(condition)
		return restricted != nil && restricted.table == key.table && restricted.Origin == Origin{key.Origin.Table, part.Column}
	})
}

// countRestrictedParts returns the length of the longest prefix of parts that satisfies isRestricted.
func (l lookupScope) countRestrictedParts(key *column, parts []catalog.IndexPart, operators ...string) (count int) {
	for count < len(parts) && l.isRestricted(key, parts[count], operators...) {
		count++
	}
	return count
}

// listUsableIndexes returns the visible indexes that the hints permit, of the stored table that c shows a column of.
func (c *column) listUsableIndexes() []*catalog.Index {
	return slices.DeleteFunc(slices.Clone(c.Origin.Table.ListUserIndexes()), func(index *catalog.Index) bool {
		return index.Invisible || c.definition != nil && !c.table.getScan().CanUseIndex(index)
	})
}

func (c *column) isIndexPart(part catalog.IndexPart) bool {
	return part.Expression == "" && part.Column == c.Origin.Index
}

// isSearchable reports whether an index has key after parts that the conditions restrict to single values.
func (l lookupScope) isSearchable(key *column) bool {
	return slices.ContainsFunc(key.listUsableIndexes(), func(index *catalog.Index) bool {
		partIndex := slices.IndexFunc(index.Parts, key.isIndexPart)
		return partIndex >= 0 && l.countRestrictedParts(key, index.Parts[:partIndex], ast.OperatorEqual, ast.OperatorNullSafeEqual, ast.OperatorIn) == partIndex
	})
}

// isJoinedByLookup reports whether an index has key after parts that the conditions restrict to single values, or equate with columns of other tables.
func (l lookupScope) isJoinedByLookup(key *column) bool {
	conditions := slices.Concat(l.conditions, l.block.innerJoinConditions)
	isUnknown := func(part catalog.IndexPart) bool {
		return !l.isRestricted(key, part, ast.OperatorEqual, ast.OperatorNullSafeEqual) && !slices.ContainsFunc(conditions, func(condition plan.Expression) bool {
			comparison, left, right, isComparison := expression.MatchComparison(condition)
			searchesPart := func(e, probe plan.Expression) bool {
				c := l.findColumn(e)
				return c != nil && c.table == key.table && c.Origin.Table == key.Origin.Table && c.isIndexPart(part) && !key.isReadBy(probe)
			}
			return isComparison && comparison.IsEquality() && (searchesPart(left, right) || searchesPart(right, left))
		})
	}
	return slices.ContainsFunc(key.listUsableIndexes(), func(index *catalog.Index) bool {
		partIndex := slices.IndexFunc(index.Parts, key.isIndexPart)
		return partIndex > 0 && !slices.ContainsFunc(index.Parts[:partIndex], isUnknown)
	})
}

// isReadBy reports whether e reads any column of the table of c.
func (c *column) isReadBy(e plan.Expression) bool {
	return expression.ListColumns(e).Intersects(expression.NewColumnSet(c.table.node.Columns()...))
}

// isReadByOtherUniqueKey reports whether the conditions give a whole unique key without key, so that MySQL searches no other index of its table.
func (l lookupScope) isReadByOtherUniqueKey(key *column) bool {
	indexes := key.listUsableIndexes()
	first := slices.IndexFunc(indexes, func(index *catalog.Index) bool {
		return index.Unique && l.countRestrictedParts(key, index.Parts, ast.OperatorEqual) == len(index.Parts)
	})
	return first >= 0 && !slices.ContainsFunc(indexes[first].Parts, key.isIndexPart)
}

// listEquatedColumns returns key and the columns of its kind that the conditions and inner joins equate with it, also indirectly.
// MySQL compares each of them with a value that one of them equals.
func (l lookupScope) listEquatedColumns(key *column) []*column {
	equated, conditions := []*column{key}, slices.Concat(l.conditions, l.block.innerJoinConditions)
	for i := 0; i < len(equated); i++ {
		for _, condition := range conditions {
			if side := slices.Index(condition.Operands(), equated[i].value); side >= 0 && isCallOf(condition, ast.OperatorEqual) {
				if other := l.findColumn(condition.Operands()[1-side]); other != nil && other.Type.Kind == key.Type.Kind && !slices.Contains(equated, other) {
					equated = append(equated, other)
				}
			}
		}
	}
	return equated
}

// isSearchedBy reports whether MySQL uses restriction, which compares key with lookup values, to search an index.
func (l lookupScope) isSearchedBy(key *column, restriction *expression.Call) bool {
	columns, isEquality := []*column{key}, isCallOf(restriction, ast.OperatorEqual, ast.OperatorNullSafeEqual)
	if isEquality {
		columns = l.listEquatedColumns(key)
	}
	return slices.ContainsFunc(columns, func(c *column) bool {
		return (l.isSearchable(c) || isEquality && l.isJoinedByLookup(c)) && !l.isReadByOtherUniqueKey(c)
	})
}

// addLookupConditions adds an exact comparison for each of conditions that compares an indexed BIGINT column of tables as a DOUBLE.
func (s *scope) addLookupConditions(conditions []plan.Expression, tables []*table) []plan.Expression {
	l := lookupScope{s, tables, conditions}
	for _, condition := range l.conditions {
		if exact := l.deriveExactJoin(condition); exact != nil {
			conditions = append(conditions, exact)
		} else if expression.Contains(condition, l.comparesBigIntAsDouble) {
			if exact := l.deriveExactRange(condition); exact != nil {
				conditions = append(conditions, exact)
			}
		}
	}
	return conditions
}

// deriveExactJoin returns nil unless condition equates an indexed BIGINT column with text or a DOUBLE from other tables.
func (l lookupScope) deriveExactJoin(condition plan.Expression) plan.Expression {
	comparison, key, text, isComparison := expression.MatchComparison(condition)
	if !isComparison || !comparison.IsEquality() {
		return nil
	}
	if isTextOrDouble(key.Type()) {
		key, text = text, key
	}
	// The added condition evaluates text a second time.
	if key.Type().Kind != catalog.KindBigInt || !isTextOrDouble(text.Type()) || expression.IsVolatile(text) {
		return nil
	}
	found := l.findColumn(key)
	if found == nil || len(expression.ListColumns(text)) == 0 || found.isReadBy(text) || !found.isIndexedBigInt() && !l.isJoinedByLookup(found) {
		return nil
	}
	return l.newCall(string(comparison), key, convertText(text, exactNumberType, false))
}

func isComparedAsDouble(e plan.Expression) bool {
	t := e.Type()
	return t.Kind.IsString() && !t.IsBitLiteral || t.Class() == sqlvalue.ClassDouble
}

// comparesBigIntAsDouble reports whether e compares a BIGINT column with a string or DOUBLE that builtin.Comparator does not convert to an integer.
func (l lookupScope) comparesBigIntAsDouble(e plan.Expression) bool {
	operands := e.Operands()
	if !slices.ContainsFunc(operands, isComparedAsDouble) {
		return false
	}
	if key, _ := l.matchRestriction(e); key == nil || key.Type.Kind != catalog.KindBigInt {
		return false
	}
	isVariable := func(e plan.Expression) bool { return isComparedAsDouble(e) && !expression.IsConstant(e) }
	return slices.ContainsFunc(operands, isVariable) ||
		isCallOf(e, ast.OperatorIn) && slices.ContainsFunc(operands[1:], func(member plan.Expression) bool { return !isComparedAsDouble(member) })
}

// deriveExactRange returns the index ranges of condition as a condition that compares each BIGINT exactly, or nil if condition needs a scan.
func (l lookupScope) deriveExactRange(condition plan.Expression) plan.Expression {
	call, isCall := condition.(*expression.Call)
	if !isCall {
		return nil
	}
	if isCallOf(call, ast.OperatorAnd, ast.OperatorOr) {
		return l.deriveExactJunction(call)
	}
	key, _ := l.matchRestriction(call)
	if key == nil || !l.isSearchedBy(key, call) || expression.HasSubquery(call) {
		return nil
	}
	if !l.comparesBigIntAsDouble(call) {
		return call
	}
	// A strict write fails for an invalid bound even if its range is empty, but not for an invalid key that finds no row.
	warns := !l.block.isQuery && l.ctx.DerivesParameterTypes() && !isCallOf(call, ast.OperatorEqual, ast.OperatorNullSafeEqual, ast.OperatorIn)
	operands := slices.Clone(call.Operands())
	for i, operand := range operands {
		if isComparedAsDouble(operand) {
			operands[i] = expression.NewCached(convertText(operand, exactNumberType, warns)) // A later assignment does not move the range.
		}
	}
	return l.newCall(call.Name, operands...)
}

// deriveExactJunction is deriveExactRange for AND and OR.
func (l lookupScope) deriveExactJunction(junction *expression.Call) plan.Expression {
	if junction.Name == ast.OperatorAnd {
		l.conditions = slices.Concat(junction.Operands(), l.conditions)
	}
	var terms []plan.Expression
	for _, operand := range junction.Operands() {
		if exact := l.deriveExactRange(operand); exact != nil {
			terms = append(terms, exact)
		} else if junction.Name == ast.OperatorOr {
			return nil
		}
	}
	switch len(terms) {
	case 0:
		return nil
	case 1:
		return terms[0]
	default:
		return l.newCall(junction.Name, terms...)
	}
}

// addStorableTextConditions adds, for each equality on an indexed utf8mb3 column, the condition that the column can store the value. Otherwise
// MySQL's UPDATE or DELETE finds an empty range and changes nothing, whichever index it would have read.
func (s *scope) addStorableTextConditions(conditions []plan.Expression, tables []*table) []plan.Expression {
	l := lookupScope{s, tables, conditions}
	for _, condition := range l.conditions {
		key, keyIndex := l.matchRestriction(condition)
		if key == nil || !isCallOf(condition, ast.OperatorEqual) || !key.Type.Kind.IsText() || key.Type.Collation.CharsetName() != "utf8mb3" {
			continue
		}
		value := condition.Operands()[1-keyIndex]
		if t := value.Type(); t.Kind.IsText() && t.Collation.CharsetName() == "utf8mb3" && expression.IsMovable(value) && l.isSearchable(key) {
			conditions = append(conditions, must(expression.NewFunction(wellFormedTest, value)))
		}
	}
	return conditions
}

var wellFormedTest = &expression.FunctionDefinition{Name: "is_well_formed", MaximumCount: 1, Type: sqlvalue.TypeBoolean, IsStable: true,
	Evaluate: func(_ *expression.Context, arguments []sqlvalue.Value) (sqlvalue.Datum, error) {
		text, _ := arguments[0].Datum.(string)
		return sqlvalue.GetValidLength(text, arguments[0].Type.Collation) == len(text), nil
	}}

// roundLookupTimes makes each equality among conditions round its value to the fractional seconds of its column, if MySQL finds the rows in
// an index and does not test them again.
func (s *scope) roundLookupTimes(conditions []plan.Expression, tables []*table) {
	l := lookupScope{s, tables, conditions}
	for i, condition := range conditions {
		if !isCallOf(condition, ast.OperatorEqual) {
			continue
		}
		key, keyIndex := l.matchRestriction(condition)
		if key == nil || !key.Type.Kind.IsTemporal() || key.Type.Kind == catalog.KindDate {
			continue
		}
		operands := slices.Clone(condition.Operands())
		value := &operands[1-keyIndex]
		variable, isParameter := (*value).(*expression.Parameter)
		isVariable := isParameter && variable.IsProgramVariable()
		if isVariable && !s.ctx.FoldsComparedConstants() { // MySQL 5.7 tests the condition again.
			continue
		}
		// The mark also tells builtin.Comparator to convert a text variable to a TIME.
		if (min((*value).Type().Scale, sqlvalue.MaxTemporalScale) > key.Type.Scale || isVariable && variable.Type().Kind.IsText()) &&
			!slices.ContainsFunc(l.listEquatedColumns(key), func(c *column) bool { return !l.isReadByEqualityLookup(c, *value) }) {
			*value = expression.RoundToColumn(*value, key.Type)
			conditions[i] = s.newCall(ast.OperatorEqual, operands...)
		}
	}
}

// isReadByEqualityLookup reports whether MySQL has the access type "ref" on key, which must equal value. It tests the conditions again
// on the one row of a unique key, and on the rows of a range.
func (l lookupScope) isReadByEqualityLookup(key *column, value plan.Expression) (isFound bool) {
	l.conditions = append(slices.Clip(l.conditions), l.newCall(ast.OperatorEqual, key.value, value))
	for _, index := range key.listUsableIndexes() {
		parts := slices.Concat(index.Parts, key.Origin.Table.Primary.Parts)
		count := l.countRestrictedParts(key, parts, ast.OperatorEqual)
		if count >= len(index.Parts) && index.Unique {
			return false
		}
		isRange := count < len(parts) && l.isRestricted(key, parts[count],
			ast.OperatorLess, ast.OperatorLessOrEqual, ast.OperatorGreater, ast.OperatorGreaterOrEqual, ast.OperatorIn, ast.OperatorBetween)
		isFound = isFound || !isRange && slices.ContainsFunc(parts[:count], key.isIndexPart)
	}
	return isFound
}

// dropUniqueRowDateChecks lets each equality among the conditions of a query accept a variable that is no date, if a unique key selects the row
// of its column. MySQL reads that row before it rebuilds the equalities.
func (s *scope) dropUniqueRowDateChecks(conditions []plan.Expression, tables []*table) {
	l := lookupScope{s, tables, conditions}
	for _, condition := range conditions {
		if call, isCall := condition.(*expression.Call); isCall && call.Function.HasEqualityChecks() {
			if key, _ := l.matchRestriction(call); key != nil && l.isReadByOtherUniqueKey(key) {
				call.Function.DropEqualityChecks()
			}
		}
	}
}
