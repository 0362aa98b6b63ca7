package builtin

import (
	"math"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/decimal"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Aggregate is an aggregate function that is bound to its arguments. It is immutable.
type Aggregate struct {
	Type *sqlvalue.Type
	// AcceptsNull is false if rows in which an argument is NULL are skipped.
	AcceptsNull bool
	// RetainsValues says that an accumulator grows with the values added.
	RetainsValues  bool
	NewAccumulator func() Accumulator
}

// Accumulator computes an aggregate of one group. GetResult may be called between calls of Add.
type Accumulator interface {
	Add(c *sqlvalue.Context, arguments []sqlvalue.Value)
	GetResult(c *sqlvalue.Context) sqlvalue.Datum
}

type aggregateDefinition struct {
	minimumCount, maximumCount int
	bind                       func(*binder) *Aggregate
}

// The first argument of group_concat is its separator.
var aggregateDefinitions = map[string]aggregateDefinition{
	"count": {1, anyCount, func(*binder) *Aggregate {
		return &Aggregate{Type: sqlvalue.TypeSigned, NewAccumulator: func() Accumulator { return new(counter) }}
	}},
	"sum":            {1, 1, func(b *binder) *Aggregate { return bindSum(b, false) }},
	"avg":            {1, 1, func(b *binder) *Aggregate { return bindSum(b, true) }},
	"min":            {1, 1, func(b *binder) *Aggregate { return bindExtremeAggregate(b, -1) }},
	"max":            {1, 1, func(b *binder) *Aggregate { return bindExtremeAggregate(b, 1) }},
	"bit_and":        defineBitAggregate(math.MaxUint64, func(a, b uint64) uint64 { return a & b }),
	"bit_or":         defineBitAggregate(0, func(a, b uint64) uint64 { return a | b }),
	"bit_xor":        defineBitAggregate(0, func(a, b uint64) uint64 { return a ^ b }),
	"variance":       defineVariance(0, false),
	"var_pop":        defineVariance(0, false),
	"var_samp":       defineVariance(1, false),
	"std":            defineVariance(0, true),
	"stddev":         defineVariance(0, true),
	"stddev_pop":     defineVariance(0, true),
	"stddev_samp":    defineVariance(1, true),
	"group_concat":   {2, anyCount, bindGroupConcat},
	"json_arrayagg":  {1, 1, bindJSONAggregate},
	"json_objectagg": {2, 2, bindJSONAggregate},
}

// IsAggregate reports whether the lowercase name is that of an aggregate.
func IsAggregate(name string) bool {
	_, isDefined := aggregateDefinitions[name]
	return isDefined
}

// BindAggregate returns the named aggregate for the given arguments. name must satisfy IsAggregate.
func BindAggregate(settings *sqlvalue.Settings, name string, arguments []Argument) (*Aggregate, error) {
	found, b := aggregateDefinitions[name], newBinder(settings, name, arguments)
	if len(arguments) < found.minimumCount || len(arguments) > found.maximumCount {
		b.Fail(sqlerror.ParseError, "You have an error in your SQL syntax; %s has %d arguments", name, len(arguments))
		return nil, b.Err()
	}
	aggregate := found.bind(b)
	return aggregate, b.Err()
}

type counter int64

func (n *counter) Add(*sqlvalue.Context, []value)    { *n++ }
func (n *counter) GetResult(*sqlvalue.Context) datum { return int64(*n) }

func bindSum(b *binder, isAverage bool) *Aggregate {
	const addedDigitCount = 22
	t := b.types[0].AsNumber()
	precision, scale := t.Precision+addedDigitCount, t.Scale
	if isAverage {
		precision, scale = t.Precision+b.DivisionScaleIncrement, t.Scale+b.DivisionScaleIncrement
	}
	if t.Class() == sqlvalue.ClassDouble {
		return &Aggregate{Type: b.inheritPaddedScale(sqlvalue.NewDouble(scale)), NewAccumulator: func() Accumulator { return &doubleSum{isAverage: isAverage} }}
	}
	resultType := sqlvalue.NewDecimal(precision, scale)
	resultType.IsAverage = isAverage
	return &Aggregate{Type: resultType, NewAccumulator: func() Accumulator { return &exactSum{isAverage: isAverage} }}
}

type exactSum struct {
	// The sum is total plus pending, which takes integers until it would overflow.
	total          sqlvalue.Decimal
	pending, count int64
	isAverage      bool
}

func (s *exactSum) Add(c *sqlvalue.Context, arguments []value) {
	s.count++
	if number, isInteger := arguments[0].Datum.(int64); isInteger && (s.pending+number > s.pending) == (number > 0) {
		s.pending += number
	} else {
		s.total = s.total.Add(c.ToDecimal(arguments[0]))
	}
}

func (s *exactSum) GetResult(c *sqlvalue.Context) datum {
	switch total := s.total.Add(decimal.NewFromInt(s.pending)); {
	case s.count == 0:
		return nil
	case s.isAverage:
		return divideDecimals(c, total, decimal.NewFromInt(s.count))
	default:
		return total
	}
}

type doubleSum struct {
	total, count float64
	isAverage    bool
}

func (s *doubleSum) Add(c *sqlvalue.Context, arguments []value) {
	s.total, s.count = s.total+c.ToDouble(arguments[0]), s.count+1
}

func (s *doubleSum) GetResult(c *sqlvalue.Context) datum {
	switch {
	case s.count == 0:
		return nil
	case math.IsInf(s.total, 0) || math.IsNaN(s.total):
		return c.Fail(sqlerror.DataOutOfRange, "DOUBLE value is out of range in a sum")
	case s.isAverage:
		return s.total / s.count
	default:
		return s.total
	}
}

// bindExtremeAggregate compares ENUM and SET as text, unlike ORDER BY.
func bindExtremeAggregate(b *binder, sign int) *Aggregate {
	resultType := b.types[0].AsStored().With(func(t *sqlvalue.Type) {
		t.HasMixedSources = t.HasMixedSources || t.Kind == catalog.KindFloat
		t.ShowsDigits = false
		t.IsColumn, t.IsBitLiteral, t.ZeroFill, t.ShowsOwnScale, t.IsBoolean, t.IsRegexpResult = false, false, false, false, false, false
		t.ReadsDateFromInteger, t.InvalidDateMayBeNull = false, t.Kind.IsString()
	})
	if resultType.Coercibility == sqlvalue.CoercibilityNone {
		b.FailWith(sqlvalue.NewCollationError(b.name, []*sqlvalue.Type{resultType, resultType}))
	}
	if resultType.Kind.HasLabels() {
		resultType = b.mergeTypes(resultType)
	}
	return &Aggregate{Type: resultType, NewAccumulator: func() Accumulator { return &extreme{resultType: resultType, sign: sign} }}
}

type extreme struct {
	resultType *sqlvalue.Type
	sign       int
	best       datum
}

func (e *extreme) Add(c *sqlvalue.Context, arguments []value) {
	candidate := arguments[0].Datum
	if e.resultType.ZeroMayBeNull && candidate == sqlvalue.DateTime(0) {
		c.Reject("MIN or MAX of a zero date from FROM_DAYS")
	}
	if arguments[0].Type.Kind.HasLabels() {
		candidate = c.Coerce(arguments[0], e.resultType)
	}
	if e.best == nil || c.Compare(e.resultType, candidate, e.best)*e.sign > 0 {
		e.best = candidate
	}
}

func (e *extreme) GetResult(*sqlvalue.Context) datum { return e.best }

type bitAccumulator struct {
	bits  uint64
	apply func(a, b uint64) uint64
}

func (a *bitAccumulator) Add(c *sqlvalue.Context, arguments []value) {
	a.bits = a.apply(a.bits, c.ToInteger(arguments[0]).Bits)
}

func (a *bitAccumulator) GetResult(*sqlvalue.Context) datum { return a.bits }

func defineBitAggregate(identity uint64, apply func(a, b uint64) uint64) aggregateDefinition {
	return aggregateDefinition{1, 1, func(b *binder) *Aggregate {
		rejectBinaryString(b, b.types[0])
		return &Aggregate{Type: sqlvalue.TypeUnsigned, NewAccumulator: func() Accumulator { return &bitAccumulator{identity, apply} }}
	}}
}

// variance uses Welford's recurrence, as MySQL does.
type variance struct {
	count, mean, squares float64
	// correction is 1 for a sample and 0 for a population.
	correction  float64
	isDeviation bool
}

func (v *variance) Add(c *sqlvalue.Context, arguments []value) {
	number, previousMean := c.ToDouble(arguments[0]), v.mean
	v.count++
	v.mean += (number - previousMean) / v.count
	v.squares += float64((number - previousMean) * (number - v.mean)) // the conversion forbids fusing
}

func (v *variance) GetResult(c *sqlvalue.Context) datum {
	switch result := v.squares / (v.count - v.correction); {
	case v.count <= v.correction:
		return nil
	case math.IsInf(result, 0) || math.IsNaN(result):
		return c.Reject("a variance beyond the range of DOUBLE")
	case v.isDeviation:
		return math.Sqrt(result)
	default:
		return result
	}
}

func defineVariance(correction float64, isDeviation bool) aggregateDefinition {
	return aggregateDefinition{1, 1, func(*binder) *Aggregate {
		return &Aggregate{Type: sqlvalue.TypeDouble, NewAccumulator: func() Accumulator { return &variance{correction: correction, isDeviation: isDeviation} }}
	}}
}

func bindGroupConcat(b *binder) *Aggregate {
	rule := b.mergeCollations(false, b.types[1:]...)
	return &Aggregate{Type: rule.NewString(maxBlobWidth), RetainsValues: true, NewAccumulator: func() Accumulator { return &concatenation{collation: rule.Collation} }}
}

type concatenation struct {
	collation catalog.Collation
	text      strings.Builder
	rowCount  int
}

func (g *concatenation) Add(c *sqlvalue.Context, arguments []value) {
	if g.text.Len() > c.GroupConcatMaxLength {
		return
	}
	if g.rowCount++; g.rowCount == 1 {
		arguments = arguments[1:]
	}
	for _, argument := range arguments {
		g.text.WriteString(c.ToString(argument, g.collation))
	}
	if g.text.Len() > c.GroupConcatMaxLength {
		c.Warn(sqlerror.CutValueGroupConcat, "Row %d was cut by GROUP_CONCAT()", g.rowCount)
	}
}

// Size returns the memory of the text and of the copy that its next growth allocates.
func (g *concatenation) Size() int { return 2 * g.text.Cap() }

func (g *concatenation) GetResult(c *sqlvalue.Context) datum {
	if g.rowCount == 0 {
		return nil
	}
	text := g.text.String()
	if len(text) > c.GroupConcatMaxLength {
		return text[:sqlvalue.GetValidLength(text[:c.GroupConcatMaxLength], g.collation)]
	}
	return text
}

func bindJSONAggregate(b *binder) *Aggregate {
	return &Aggregate{Type: sqlvalue.TypeJSON, AcceptsNull: true, RetainsValues: true, NewAccumulator: func() Accumulator {
		return &jsonCollection{isObject: len(b.arguments) == 2}
	}}
}

type jsonCollection struct {
	children []node
	isObject bool
}

func (j *jsonCollection) Add(c *sqlvalue.Context, arguments []value) {
	if j.isObject {
		j.children = append(j.children, newMember(c, arguments[0], arguments[1]))
	} else {
		j.children = append(j.children, c.ToJSONNode(arguments[0]))
	}
}

func (j *jsonCollection) GetResult(c *sqlvalue.Context) datum {
	switch {
	case len(j.children) == 0:
		return nil
	case j.isObject:
		return newDocument(c, newObject(slices.Clone(j.children)))
	default:
		return newDocument(c, newArray(slices.Clip(j.children)...))
	}
}
