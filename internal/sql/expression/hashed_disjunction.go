package expression

import (
	"slices"

	"github.com/transload/transload/internal/sql/builtin"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// A long OR that equates the same expressions with constants in each alternative comes from an IN list of rows, from the values of LIST
// partitions, or from a framework that writes out composite keys. A hash table of the constants selects the alternatives that may not be
// false, and those are evaluated as usual. So a key may be too coarse, but equal values must have equal keys. An alternative of another
// form, or with a constant that warns, is a candidate for every row.

const (
	minHashedAlternativeCount = 16
	// linearSearchCount is the number of evaluations that together cost about as much as the hash table.
	linearSearchCount = 16
	// maxKeyPartCount is the number of bits in a nullMask.
	maxKeyPartCount = 64
)

// nullMask has a bit for each key part whose tested value is NULL, so that = cannot be false for it.
type nullMask uint64

// equality is one term of an alternative.
type equality struct {
	tested, constant Expression
	isNullSafe       bool
}

// keyPart is an expression that all hashed alternatives test.
type keyPart struct {
	tested     Expression
	isNullSafe bool
	// comparison is nil as long as all constants are NULL.
	comparison *sqlvalue.Comparison
}

// alternativeIndex is the state of one OR during a statement.
type alternativeIndex struct {
	evaluationCount int
	parts           []keyPart
	// constants has the converted constants of each hashed alternative, and nil for those in unhashed.
	constants []Row
	unhashed  []int
	tables    map[nullMask]map[string][]int
	values    Row
	key       []byte
}

// alternativeIndexes has an index for each copy of a call, by the address of its first operand.
type alternativeIndexes map[*Expression]*alternativeIndex

// newHashedDisjunction returns the shortcut of function, an OR that searchLinearly also evaluates.
func newHashedDisjunction(function *builtin.Function, searchLinearly shortcut) shortcut {
	return func(ctx *Context, alternatives []Expression) (sqlvalue.Datum, bool, error) {
		indexes, isCached := ctx.FindDerived(function).(alternativeIndexes)
		if !isCached {
			indexes = alternativeIndexes{}
			ctx.StoreDerived(function, indexes)
		}
		index := indexes[&alternatives[0]]
		if index == nil {
			index = new(alternativeIndex)
			indexes[&alternatives[0]] = index
		}
		if index.evaluationCount++; index.evaluationCount == linearSearchCount {
			index.addAlternatives(ctx, alternatives)
			ctx.StoreDerived(function, indexes) // A constant that warns clears the cache.
		}
		if index.parts == nil || !index.convertTestedValues(ctx) {
			return searchLinearly(ctx, alternatives)
		}
		result, err := index.search(ctx, alternatives)
		return result, true, err
	}
}

// appendEqualities reports false unless condition is a conjunction of equalities with constants.
func appendEqualities(dst []equality, condition Expression) (_ []equality, isMatched bool) {
	call, isCall := condition.(*Call)
	if !isCall {
		return dst, false
	}
	switch operands := call.Operands(); call.Name {
	case "and":
		isMatched = true
		for i := 0; i < len(operands) && isMatched; i++ {
			dst, isMatched = appendEqualities(dst, operands[i])
		}
		return dst, isMatched
	case string(Equal), string(NullSafeEqual), RowCallPrefix + string(Equal):
		width := len(operands) / 2
		for i := range width {
			term := equality{operands[i], operands[width+i], call.Name == string(NullSafeEqual)}
			if width == 1 && IsConstant(term.tested) {
				term.tested, term.constant = term.constant, term.tested
			}
			if !term.isHashable() {
				return dst, false
			}
			dst = append(dst, term)
		}
		return dst, true
	}
	return dst, false
}

// isHashable excludes the operands whose comparison depends on more than their types, and text beside a number, which a row compares as text.
func (e equality) isHashable() bool {
	testedClass, constantType := e.tested.Type().Class(), e.constant.Type()
	_, isColumn := GetInlined(e.tested).(*Column)
	return IsConstant(e.constant) && IsKnownBeforeExecution(e.constant) && !IsConstant(e.tested) && IsMovable(e.tested) &&
		ComparesAlikeInRow(e.tested, e.constant) && !isJSON(e.tested) && !isJSON(e.constant) && (isColumn || testedClass != sqlvalue.ClassDateTime) &&
		(testedClass != sqlvalue.ClassString || constantType.Class() == sqlvalue.ClassString || constantType.Kind == sqlvalue.KindNull)
}

// isSameComputation reports whether two movable expressions have the same value for each row.
func isSameComputation(a, b Expression) bool {
	if a, b = GetInlined(a), GetInlined(b); a == b {
		return true
	}
	switch a := a.(type) {
	case *Column:
		other, isColumn := b.(*Column)
		return isColumn && a.ID == other.ID
	case *Constant:
		other, isConstant := b.(*Constant)
		return isConstant && a.Text == other.Text && a.Type().Kind.IsInteger() && a.Value.Datum == other.Value.Datum
	case *Call:
		other, isCall := b.(*Call)
		return isCall && a.Name == other.Name && a.Type().Class() == sqlvalue.ClassInteger && slices.EqualFunc(a.Operands(), other.Operands(), isSameComputation)
	}
	return false
}

// addAlternatives takes the key parts from the first alternative that consists of equalities.
func (x *alternativeIndex) addAlternatives(ctx *Context, alternatives []Expression) {
	x.constants, x.tables = make([]Row, len(alternatives)), map[nullMask]map[string][]int{}
	var terms []equality
	for i, alternative := range alternatives {
		var isMatched bool
		if terms, isMatched = appendEqualities(terms[:0], alternative); isMatched && x.parts == nil && len(terms) <= maxKeyPartCount {
			for _, term := range terms {
				x.parts = append(x.parts, keyPart{tested: term.tested, isNullSafe: term.isNullSafe})
			}
		}
		if isMatched && len(terms) == len(x.parts) {
			x.constants[i] = x.convertConstants(ctx, terms)
		}
		if x.constants[i] == nil {
			x.unhashed = append(x.unhashed, i)
		}
	}
	if len(alternatives)-len(x.unhashed) < minHashedAlternativeCount {
		x.parts, x.constants, x.unhashed = nil, nil, nil
	}
}

// convertConstants returns nil unless terms test the key parts, in the same types as the alternatives before.
func (x *alternativeIndex) convertConstants(ctx *Context, terms []equality) (constants Row) {
	for i, term := range terms {
		part := &x.parts[i]
		if part.isNullSafe != term.isNullSafe || !isSameComputation(part.tested, term.tested) {
			return nil
		}
		var isClean bool
		if constants, isClean = TryEvaluate(ctx, constants, term.constant); !isClean || constants[i] == nil && !term.isNullSafe {
			return nil
		} else if constants[i] == nil {
			continue
		}
		comparator, err := NewComparator(ctx, string(Equal), term.tested, term.constant)
		var operand builtin.Operand
		if err != nil || !ctx.Try(func(dryRun *sqlvalue.Context) {
			operand = comparator.exact.Prepare(dryRun, sqlvalue.Value{Type: comparator.right, Datum: constants[i]})
		}) || operand.Datum == nil || !operand.Comparison.IsExact() {
			return nil
		}
		if part.comparison == nil {
			part.comparison = operand.Comparison
		}
		if expected, actual := part.comparison.Type, operand.Comparison.Type; expected.Class() != actual.Class() || expected.Collation != actual.Collation {
			return nil
		}
		constants[i] = operand.Datum
	}
	return constants
}

// convertTestedValues sets x.values for the current row. It reports false instead of a warning or error.
func (x *alternativeIndex) convertTestedValues(ctx *Context) (isClean bool) {
	x.values = x.values[:0]
	for i, part := range x.parts {
		if column, isColumn := part.tested.(*Column); isColumn {
			x.values = append(x.values, ctx.Registers[column.ID])
		} else if x.values, isClean = TryEvaluate(ctx, x.values, part.tested); !isClean {
			return false
		}
		if x.values[i] == nil {
			continue
		}
		if part.comparison == nil || !ctx.Try(func(dryRun *sqlvalue.Context) {
			x.values[i] = part.comparison.Convert(dryRun, sqlvalue.Value{Type: part.tested.Type(), Datum: x.values[i]})
		}) || x.values[i] == nil {
			return false
		}
	}
	return true
}

func (x *alternativeIndex) encodeKey(ctx *Context, values Row, omitted nullMask) []byte {
	x.key = x.key[:0]
	for i, part := range x.parts {
		if omitted&(1<<i) == 0 {
			value := sqlvalue.Value{Type: sqlvalue.TypeNull}
			if values[i] != nil {
				value = sqlvalue.Value{Type: part.comparison.Type, Datum: values[i]}
			}
			x.key = ctx.AppendKey(x.key, value)
		}
	}
	return x.key
}

// getTable returns the hashed alternatives by their keys without the parts in omitted.
func (x *alternativeIndex) getTable(ctx *Context, omitted nullMask) map[string][]int {
	const maxTableCount = 8
	if x.tables[omitted] == nil {
		if len(x.tables) == maxTableCount {
			clear(x.tables)
		}
		table := make(map[string][]int, len(x.constants))
		for i, constants := range x.constants {
			if constants != nil {
				key := string(x.encodeKey(ctx, constants, omitted))
				table[key] = append(table[key], i)
			}
		}
		x.tables[omitted] = table
	}
	return x.tables[omitted]
}

// search evaluates the candidates for x.values in the order of alternatives.
func (x *alternativeIndex) search(ctx *Context, alternatives []Expression) (sqlvalue.Datum, error) {
	var omitted nullMask
	for i, part := range x.parts {
		if x.values[i] == nil && !part.isNullSafe {
			omitted |= 1 << i
		}
	}
	table := x.getTable(ctx, omitted)
	hashed, unhashed, result := table[string(x.encodeKey(ctx, x.values, omitted))], x.unhashed, falseDatum
	for len(hashed)+len(unhashed) > 0 {
		next := &hashed
		if len(hashed) == 0 || len(unhashed) > 0 && unhashed[0] < hashed[0] {
			next = &unhashed
		}
		datum, err := alternatives[(*next)[0]].Eval(ctx)
		if err != nil || datum != nil && datum != falseDatum {
			return sqlvalue.NewBoolean(true), err
		}
		if *next = (*next)[1:]; datum == nil {
			if result = nil; omitted != 0 { // No hashed alternative can be true.
				hashed = nil
			}
		}
	}
	return result, nil
}
