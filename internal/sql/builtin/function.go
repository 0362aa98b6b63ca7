// Package builtin implements MySQL's operators, scalar functions and aggregates. Binding one to the
// types of its arguments fixes its result type, as MySQL does before it reads a row. A function or a
// case that is not implemented exactly is refused with error 1235.
package builtin

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"vitess.io/vitess/go/mysql/collations/charset"

	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

type (
	datum = sqlvalue.Datum
	value = sqlvalue.Value
)

// Argument is what is known about an argument before execution.
type Argument struct {
	Type *sqlvalue.Type
	// IsConstant says that the argument has one value during a statement, as a parameter has.
	IsConstant bool
	// Known is that value if it is known before execution, and otherwise nil. It only decides types.
	Known *sqlvalue.Value
	// IsComputed marks a constant that is worth evaluating only once.
	IsComputed bool
	// ReadsClock marks a value that depends on the statement's time, which MySQL does not evaluate before execution.
	ReadsClock bool
	// IsParameter marks a placeholder of a prepared statement.
	IsParameter bool
	// IsProgramVariable marks a variable of a stored program.
	IsProgramVariable bool
	// IsUserVariable is true for @name, whose coercibility does not depend on its value.
	IsUserVariable bool
	// MayChangeType marks a user variable that the statement assigns, or a CASE that may return one, or a TIME as a DATETIME.
	// Its evaluation sets Environment.Unconverted.
	MayChangeType bool
	// ReadsColumns marks a value that depends on the current row.
	ReadsColumns bool
	// IsVolatile marks a value that may differ between two evaluations for one row.
	IsVolatile bool
	// ReadsTables marks a value that depends on a subquery.
	ReadsTables bool
	// ReadsParameters marks a value that is computed from a placeholder.
	ReadsParameters bool
	// HasFromClause says that one of those subqueries has tables.
	HasFromClause bool
	// ReadsInvalidDate marks a known value that was computed from a date that sql_mode rejects.
	ReadsInvalidDate bool
	// FunctionName is empty unless the argument is the result of a function of this package.
	FunctionName string
}

// isComputedString reports whether the argument is a string that is neither a column, a literal nor a parameter.
func (a *Argument) isComputedString() bool {
	return a.Type.Class() == sqlvalue.ClassString && !a.Type.IsColumn && (!a.IsConstant || a.IsComputed)
}

// Function is an operator or function that is bound to its arguments. It is immutable.
type Function struct {
	// ReadsPartOfDocument says that the first argument may be a JSON document, whose tree the function does not keep.
	ReadsPartOfDocument bool
	Type                *sqlvalue.Type
	// IsVolatile says that equal arguments may give different results, as with RAND.
	IsVolatile bool
	// ReadsClock says that the function or one of its arguments depends on the statement's time, as NOW does.
	ReadsClock bool
	// MayChangeType is Argument.MayChangeType for the result.
	MayChangeType bool

	arguments  []Argument
	isConstant bool
	number     uint32
	// The result is NULL, without a call of evaluate, if one of the first strictCount arguments is NULL.
	strictCount int
	// rejectsInvalidDates makes it an error to compare a date with a constant that is not one.
	rejectsInvalidDates bool
	// hasNoBackslashEscapes is the mode NO_BACKSLASH_ESCAPES at the time of Bind.
	hasNoBackslashEscapes bool
	// isCondition is set by MarkCondition.
	isCondition bool
	// isNegated is set by MarkNegated.
	isNegated                      bool
	collations                     []catalog.Collation
	constantChecks, equalityChecks []step
	evaluate                       func(*Call) datum
}

// IsConstant reports whether the function has one value during a statement.
func (f *Function) IsConstant() bool { return f.isConstant }

// MarkCondition says that the function is part of a WHERE, ON or HAVING clause. It must be called before execution.
func (f *Function) MarkCondition() { f.isCondition = true }

// DependsOnCollation reports whether the function compares, searches or weighs text in collation, or returns its name.
func (f *Function) DependsOnCollation(collation catalog.Collation) bool {
	return slices.Contains(f.collations, collation)
}

// ListCollations returns the collations for which DependsOnCollation is true.
func (f *Function) ListCollations() []catalog.Collation { return f.collations }

// MarkNegated says that the function is the operand of an odd number of NOTs. It must be called before execution.
func (f *Function) MarkNegated() { f.isNegated = true }

// Arguments returns what the function was bound to.
func (f *Function) Arguments() []Argument { return f.arguments }

// newStrict returns a function that is NULL if any argument is.
func newStrict(resultType *sqlvalue.Type, evaluate func(*Call) datum) *Function {
	return &Function{Type: resultType, strictCount: anyCount, evaluate: evaluate}
}

// newCast returns a function that is NULL if its first argument is. The others only describe its type.
func newCast(resultType *sqlvalue.Type, evaluate func(*Call) datum) *Function {
	return &Function{Type: resultType, strictCount: 1, evaluate: evaluate}
}

// newLazy returns a function that evaluates only the arguments that it asks for.
func newLazy(resultType *sqlvalue.Type, evaluate func(*Call) datum) *Function {
	return &Function{Type: resultType, evaluate: evaluate}
}

const anyCount = math.MaxInt

type definition struct {
	minimumCount, maximumCount int
	bind                       func(*binder) *Function
}

var definitions = mergeDefinitions(
	arithmeticDefinitions, mathDefinitions, comparisonDefinitions, controlDefinitions, castDefinitions, stringDefinitions,
	searchDefinitions, encodingDefinitions, identifierDefinitions, regexpDefinitions, datePartDefinitions, dateArithmeticDefinitions,
	dateConversionDefinitions, dateFormatDefinitions, jsonQueryDefinitions, jsonUpdateDefinitions, jsonSearchDefinitions,
	networkDefinitions, encryptionDefinitions, stringSetDefinitions, spatialDefinitions,
)

func mergeDefinitions(groups ...map[string]definition) map[string]definition {
	merged := map[string]definition{}
	for _, group := range groups {
		maps.Copy(merged, group)
	}
	return merged
}

// operatorWords are the names of operators that are also identifiers.
var operatorWords = []string{"and", "between", "case", "collate", "div", "in", "like", "not", "or", "truth", "xor"}

// IsFunction reports whether a call of the lowercase name is that of a function of this package, as opposed to an operator.
func IsFunction(name string) bool {
	_, isDefined := definitions[name]
	return isDefined && name[0] >= 'a' && name[0] <= 'z' && !strings.Contains(name, " ") && !slices.Contains(operatorWords, name)
}

// Bind returns the named function for the given arguments. name must satisfy IsFunction, or be the symbol or
// the keywords of an operator.
func Bind(settings *sqlvalue.Settings, name string, arguments []Argument) (*Function, error) {
	found := definitions[name]
	if len(arguments) < found.minimumCount || len(arguments) > found.maximumCount {
		return nil, sqlerror.New(sqlerror.WrongArgumentCount, "Incorrect parameter count in the call to native function '%s'", name)
	}
	b := newBinder(settings, name, arguments)
	function := found.bind(b)
	if err := b.Err(); err != nil {
		return nil, err
	}
	function.arguments, function.constantChecks, function.number = arguments, b.constantChecks, lastFunctionNumber.Add(1)
	function.Type, function.equalityChecks = b.inheritPaddedScale(function.Type), b.equalityChecks
	function.hasNoBackslashEscapes, function.collations = settings.Mode.NoBackslashEscapes, b.collations
	function.isConstant = !function.IsVolatile && !slices.ContainsFunc(arguments, func(argument Argument) bool { return !argument.IsConstant })
	function.ReadsClock = function.ReadsClock || slices.ContainsFunc(arguments, func(argument Argument) bool { return argument.ReadsClock })
	return function, nil
}

// binder derives a function's result type. Its Context takes the first error, and drops warnings.
type binder struct {
	sqlvalue.Context
	name      string
	arguments []Argument
	types     []*sqlvalue.Type
	// constantChecks is filled by checkConstants. equalityChecks are the steps of Call.CheckEquality.
	constantChecks, equalityChecks []step
	collations                     []catalog.Collation
}

// inheritPaddedScale returns resultType, with HasPaddedScale if it is a DOUBLE with a fixed scale and an argument has that mark.
func (b *binder) inheritPaddedScale(resultType *sqlvalue.Type) *sqlvalue.Type {
	if !slices.ContainsFunc(b.types, func(t *sqlvalue.Type) bool { return t.HasPaddedScale }) ||
		resultType.Kind != catalog.KindDouble || resultType.Scale == sqlvalue.VariableScale {
		return resultType
	}
	return resultType.With(func(t *sqlvalue.Type) { t.HasPaddedScale = true })
}

// recordCollation adds collation to those that Function.DependsOnCollation reports.
func (b *binder) recordCollation(collation catalog.Collation) {
	if !slices.Contains(b.collations, collation) {
		b.collations = append(b.collations, collation)
	}
}

// recordComparedType records the collation of the type in which operands are compared, if that is a string.
func (b *binder) recordComparedType(t *sqlvalue.Type) {
	if t.Class() == sqlvalue.ClassString {
		b.recordCollation(t.Collation)
	}
}

func newBinder(settings *sqlvalue.Settings, name string, arguments []Argument) *binder {
	b := &binder{Context: sqlvalue.Context{Settings: *settings}, name: name, arguments: arguments}
	for _, argument := range arguments {
		b.types = append(b.types, argument.Type)
	}
	return b
}

// getKnownInteger reports false if the argument is missing, NULL or not known before execution.
func (b *binder) getKnownInteger(index int) (number int64, isKnown bool) {
	if index >= len(b.arguments) || b.arguments[index].Known == nil || b.arguments[index].Known.IsNull() || b.arguments[index].ReadsClock {
		return 0, false
	}
	return b.ToInteger(*b.arguments[index].Known).Saturate(), true
}

// getKnownText is like getKnownInteger.
func (b *binder) getKnownText(index int) (text string, isKnown bool) {
	if index >= len(b.arguments) || b.arguments[index].Known == nil || b.arguments[index].Known.IsNull() || b.arguments[index].ReadsClock {
		return "", false
	}
	return b.ToUTF8(*b.arguments[index].Known), true
}

// getKnownLength returns a known argument that counts characters, or else fallback.
func (b *binder) getKnownLength(index, fallback int) int {
	if length, isKnown := b.getKnownInteger(index); isKnown {
		return int(min(max(length, 0), math.MaxInt32))
	}
	return fallback
}

func (b *binder) mergeCollations(isComparison bool, types ...*sqlvalue.Type) sqlvalue.TextRule {
	rule, err := sqlvalue.MergeCollations(b.Collation, b.name, isComparison, types...)
	if b.FailWith(err); err != nil {
		return b.getConnectionRule()
	}
	b.checkConversions(rule.Collation, types)
	if rule.Collation == catalog.CollationBinary && slices.ContainsFunc(b.arguments, func(a Argument) bool {
		return a.IsComputed && a.Known != nil && a.Type.Kind.IsText() && slices.Contains(types, a.Type) && !sqlvalue.IsASCII(b.ToUTF8(*a.Known))
	}) { // MySQL computes such a constant again, on bytes instead of characters.
		b.Reject("%s of a binary string and constant text that is computed and not ASCII", b.name)
	}
	return rule
}

// checkConversions fails, as MySQL does, if the text of one of types may lack an equivalent in collation. Several arguments can share a type,
// so indexes, unless it is empty, selects among them.
func (b *binder) checkConversions(collation catalog.Collation, types []*sqlvalue.Type, indexes ...int) {
	if collation == 0 || collation == catalog.CollationBinary {
		return
	}
	for i, argument := range b.arguments {
		t := argument.Type
		if !slices.Contains(types, t) || len(indexes) > 0 && !slices.Contains(indexes, i) || t.Collation == 0 || t.Collation.Charset().Name() == collation.Charset().Name() {
			continue
		}
		if argument.IsComputed && t.Collation != catalog.CollationBinary {
			b.checkConstants(asIs(i))
		}
		if t.IsASCII || t.Collation == catalog.CollationBinary {
			continue
		}
		isKnown := argument.Known != nil && !argument.ReadsClock
		isConvertible := argument.IsConstant && !argument.ReadsClock || charset.IsUnicode(collation.Charset())
		if isKnown {
			text, _ := b.GetText(*argument.Known)
			_, isConvertible = sqlvalue.Transcode(text, collation, t.Collation)
		}
		if isConvertible && !isKnown && !charset.IsUnicode(collation.Charset()) { // The value of a literal in a cached plan.
			b.checkConstants(step{i, func(c *Call, index int) {
				if _, isExact := sqlvalue.Transcode(c.getBytes(index), collation, t.Collation); !isExact {
					c.FailWith(sqlvalue.NewCollationError(b.name, types))
				}
			}})
		} else if !isKnown && t.IsFromStoredFunction && (slices.Contains(comparisonOperators, b.name) || slices.Contains([]string{"in", "between", "like"}, b.name)) {
			continue // The comparison converts each value, and fails for one without an equivalent.
		} else if !isConvertible && !isKnown {
			b.Reject("%s of computed %s text and %s text", b.name, t.Collation.CharsetName(), collation.CharsetName())
		} else if !isConvertible {
			b.FailWith(sqlvalue.NewCollationError(b.name, types))
		}
	}
}

func (b *binder) mergeTypes(types ...*sqlvalue.Type) *sqlvalue.Type {
	merged, err := b.MergeTypes(b.name, types...)
	if b.FailWith(err); err != nil {
		return sqlvalue.TypeNull
	}
	b.checkConversions(merged.Collation, types)
	return merged
}

// getConnectionRule returns the collation of ASCII text that a function produces.
func (b *binder) getConnectionRule() sqlvalue.TextRule {
	return sqlvalue.TextRule{Collation: b.Collation, Coercibility: sqlvalue.CoercibilityLiteral, IsASCII: true}
}

func (b *binder) newASCIIType(length int) *sqlvalue.Type {
	if sqlvalue.IsWide(b.Collation) {
		b.Reject("%s with the connection character set %s", b.name, b.Collation.CharsetName())
	}
	return b.getConnectionRule().NewString(length)
}

// markNonASCII is for text that MySQL does not know to be ASCII, and so does not convert to a narrower character set.
func markNonASCII(t *sqlvalue.Type) { t.IsASCII = false }

func newBinaryType(length int) *sqlvalue.Type {
	return sqlvalue.NewString(catalog.CollationBinary, sqlvalue.CoercibilityLiteral, length)
}

// adviseDeprecated makes each execution of the statement warn of a deprecated feature. The function must have an argument.
func (b *binder) adviseDeprecated(feature, replacement string) {
	b.constantChecks = append(b.constantChecks, step{0, func(c *Call, _ int) {
		c.Advise(sqlerror.WarningDeprecatedSyntax, "'%s' is deprecated and will be removed in a future release. Please use %s instead", feature, replacement)
	}})
}

// reject ends a bind function with error 1235.
func (b *binder) reject(format string, arguments ...any) *Function {
	b.Reject(format, arguments...)
	return nil
}

// Operands gives a Call its arguments.
type Operands interface {
	// EvaluateOperand returns an argument, and reports an error to the call's Context.
	EvaluateOperand(index int) sqlvalue.Datum
	// CheckCancellation returns an error if the statement was killed or has timed out.
	CheckCancellation() error
	// String returns the SQL text of the call, for error messages.
	fmt.Stringer
}

// Call is one evaluation of a function. It may be reused for the next one.
type Call struct {
	*Environment
	function *Function
	operands Operands
	// values holds the arguments that were evaluated; the others have a nil Type.
	values []value
	// usedCount is above the index of every evaluated argument.
	usedCount int
	// stepCount counts the calls of shouldStop.
	stepCount uint
}

// Evaluate returns the function's result. The caller then checks environment.Err.
func (c *Call) Evaluate(environment *Environment, function *Function, operands Operands) sqlvalue.Datum {
	c.start(environment, function, operands)
	defer c.finish()
	for i := range min(function.strictCount, len(c.values)) {
		if c.get(i).IsNull() {
			return nil
		}
	}
	return function.evaluate(c)
}

// start prepares an evaluation, after which the caller must call finish.
func (c *Call) start(environment *Environment, function *Function, operands Operands) {
	c.Environment, c.function, c.operands = environment, function, operands
	c.values = slices.Grow(c.values[:0], len(function.arguments))[:len(function.arguments)]
}

func (c *Call) finish() {
	clear(c.values[:c.usedCount])
	c.usedCount = 0
}

// shouldStop reports whether the call has failed or its statement was canceled. A loop that may take quadratic time calls it in each step.
func (c *Call) shouldStop() bool {
	const stepsPerCheck = 256
	if c.stepCount++; c.stepCount%stepsPerCheck == 0 {
		c.FailWith(c.operands.CheckCancellation())
	}
	return c.HasFailed()
}

func (c *Call) count() int { return len(c.values) }

// get returns an argument. After an error, every argument that was not yet evaluated is NULL.
func (c *Call) get(index int) value {
	if c.values[index].Type == nil {
		c.usedCount = max(c.usedCount, index+1)
		c.values[index] = c.evaluateArgument(index)
	}
	return c.values[index]
}

func (c *Call) evaluateArgument(index int) value {
	result := value{Type: c.function.arguments[index].Type}
	switch {
	case c.HasFailed():
	case c.function.arguments[index].IsComputed && !c.function.IsConstant() && !c.function.arguments[index].MayChangeType:
		result.Datum = deriveKeyed(c, index, variantValue, func() datum { return c.operands.EvaluateOperand(index) })
	default:
		result.Datum = c.operands.EvaluateOperand(index)
		if c.function.arguments[index].MayChangeType && result.Datum != nil && result.Type.Class() != sqlvalue.ClassString &&
			(c.Unconverted.Type.Class() != result.Type.Class() || c.Unconverted.Type.Kind == catalog.KindBit ||
				c.function.arguments[index].IsUserVariable && c.Unconverted.Type.Unsigned != result.Type.Unsigned) {
			result.Type = result.Type.With(func(t *sqlvalue.Type) { t.Unconverted = new(c.Unconverted) })
		}
	}
	return result
}

func (c *Call) getDouble(index int) float64           { return c.ToDouble(c.get(index)) }
func (c *Call) getInteger(index int) sqlvalue.Integer { return c.ToInteger(c.get(index)) }
func (c *Call) getUTF8(index int) string              { return c.ToUTF8(c.get(index)) }

func (c *Call) getDecimal(index int) sqlvalue.Decimal {
	v := c.get(index)
	// Some string functions of MySQL ignore text after the number, and others fail in strict mode.
	if c.IsStrict && c.function.arguments[index].isComputedString() && !c.Try(func(dryRun *sqlvalue.Context) { dryRun.ToDecimal(v) }) {
		c.Reject("a DECIMAL from a computed string that is not a number in a strict write")
	}
	return c.ToDecimal(v)
}

// getInt returns an argument that counts or indexes, saturated so that sums of a few do not overflow.
func (c *Call) getInt(index int) int {
	return int(min(max(c.getInteger(index).Saturate(), -1<<60), 1<<60))
}

// getBytes returns the text of an argument in its own character set.
func (c *Call) getBytes(index int) string {
	text, _ := c.GetText(c.get(index))
	return text
}

// getText returns the text of an argument in the character set of the result.
func (c *Call) getText(index int) string { return c.ToString(c.get(index), c.function.Type.Collation) }

// fitsPacket reports whether a result of size bytes is allowed, and warns if not.
func (c *Call) fitsPacket(name string, size int) bool {
	if size > c.MaxPacketSize {
		c.Warn(sqlerror.WarningAllowedPacketOverflowed, "Result of %s() was larger than max_allowed_packet (%d) - truncated", name, c.MaxPacketSize)
	}
	return size <= c.MaxPacketSize && c.FitsMemory(size)
}

func (c *Call) failOutOfRange(typeName string) datum {
	return c.Fail(sqlerror.DataOutOfRange, "%s value is out of range in '%s'", typeName, c.operands)
}

func markVolatile(function *Function) *Function {
	function.IsVolatile = true
	return function
}

func markReadsClock(function *Function) *Function {
	function.ReadsClock = true
	return function
}
