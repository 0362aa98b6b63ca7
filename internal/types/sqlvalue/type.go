package sqlvalue

import (
	"math"
	"math/bits"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
)

// Limits of MySQL's types.
const (
	MaxPrecision     = 65
	MaxScale         = 30
	MaxTemporalScale = 6
	// VariableScale is the Scale of strings, and of floating-point numbers without fixed digits.
	VariableScale = 31
	// MaxVarCharSize is the size in bytes above which a string is a TEXT or BLOB.
	MaxVarCharSize = 65535
)

// KindNull is the Kind of the literal NULL.
const KindNull catalog.Kind = 0

// Class groups the kinds that hold the same form of Datum and convert alike.
type Class uint8

// The classes.
const (
	ClassNull Class = iota
	ClassInteger
	ClassDecimal
	ClassDouble
	ClassString
	ClassDateTime
	ClassTime
	ClassJSON
)

// Coercibility says how readily a collation yields to another. The values are those of COERCIBILITY().
type Coercibility uint8

// The coercibilities.
const (
	CoercibilityExplicit Coercibility = iota
	CoercibilityNone
	CoercibilityImplicit
	CoercibilitySystem
	CoercibilityLiteral
	CoercibilityNumeric
	CoercibilityIgnorable
)

// Type is the type of a column or expression. It is immutable once it is shared.
type Type struct {
	Kind     catalog.Kind
	Unsigned bool
	// Precision is the largest digit count of an integer or DECIMAL.
	Precision int
	// Scale is the count of fractional digits that are shown, or VariableScale.
	Scale int
	// Length is the largest count of characters in the text form; for BIT, the count of bits.
	Length int

	// Collation is 0 for numbers and temporal values, whose text takes the collation of its context.
	Collation    catalog.Collation
	Coercibility Coercibility
	// IsASCII says that every character is ASCII, so the text converts to any character set.
	IsASCII bool
	// Labels are the members of an ENUM or SET, in the type's character set.
	Labels []string

	// IsColumn marks the type of a stored column, which MySQL compares with constants in its own way.
	IsColumn bool
	ZeroFill bool
	// IsFromSubquery and IsFromStoredFunction mark a VARCHAR or VARBINARY that has a column's type, but is stored like a computed value.
	IsFromSubquery, IsFromStoredFunction bool
	// IsBoolean marks a truth value, which becomes true or false in JSON.
	IsBoolean bool
	// ShowsOwnScale marks a DECIMAL from CASE or IF, whose text has only as many fractional digits as the chosen branch.
	ShowsOwnScale bool
	// HasHiddenDigits marks a DECIMAL from JSON_VALUE, whose value may have more fractional digits than its text, also with Scale 0.
	HasHiddenDigits bool
	// ShowsDigits marks a BIT from COALESCE, GREATEST or a window function, whose text is the decimal number instead of its bytes.
	ShowsDigits bool
	// LacksOneDigit marks a number with one integer digit fewer in MySQL's type, which counts a digit of an unsigned operand as the sign.
	LacksOneDigit bool
	// HasMixedSources marks a value that stands for one of another type, from which MySQL may convert it.
	HasMixedSources bool
	// IsQuietAsDouble marks a string that converts to a floating-point number without a warning, as a TEXT column does.
	IsQuietAsDouble bool
	// TruncatesToInteger marks a result of UNIX_TIMESTAMP or CAST AS DOUBLE, which is not rounded where an integer is expected.
	TruncatesToInteger bool
	// HasPaddedScale marks a DOUBLE whose fixed scale derives from a ROUND or TRUNCATE under Settings.PadsRoundedNumbers.
	HasPaddedScale bool
	// IsAverage marks a DECIMAL from AVG, which MySQL rounds to an integer as a DOUBLE, so that a half goes to the even number.
	IsAverage bool
	// MaySkipZeroDate marks a date from COALESCE or IFNULL, which in MySQL skip an operand that the enclosing function would reject.
	MaySkipZeroDate bool
	// ReadsDateFromText marks a TIME from a subquery. Where a date is expected, MySQL parses its text as one.
	ReadsDateFromText bool
	// ZeroMayBeNull marks a result of FROM_DAYS, whose zero date MySQL takes as NULL in some comparisons.
	ZeroMayBeNull bool
	// IsRegexpResult marks a string that converts to an integer without a warning, and to a DECIMAL through that integer.
	IsRegexpResult bool
	// MayBeBinary marks a string whose type in JSON depends, in MySQL, on the argument that it came from.
	MayBeBinary bool
	// ReadsDateFromInteger marks a string from NULLIF. Where a date is expected, MySQL takes the integer that it starts with.
	ReadsDateFromInteger bool
	// HasRoundedDate marks the text of a date with fractional seconds from NULLIF, which MySQL rounds to seconds where a date is expected.
	// RoundsWithoutCarry says that this date is computed, so that MySQL may round it to the invalid second 60.
	HasRoundedDate, RoundsWithoutCarry bool
	// InvalidDateMayBeNull marks a string from CASE, IF, MIN or MAX, which MySQL takes as NULL in some places if it is no date.
	InvalidDateMayBeNull bool
	// MayBeLatin1 marks a string that may be the text of a number or date, which MySQL labels as latin1.
	MayBeLatin1 bool
	// NumberCollation is 0, or the collation that a number has where it is used as text.
	NumberCollation catalog.Collation
	// IsBitLiteral marks a literal such as 0x41, which is a number wherever one is expected.
	IsBitLiteral bool
	// RoundedTo is nil, or the type of a column to which a comparison rounds this operand.
	RoundedTo *Type
	// Unconverted is set in the type of one value that was converted from that of a user variable or a branch of CASE. Further conversions start from that.
	Unconverted *Value
}

// MaxStoredIntLength is the greatest Length of a computed integer that MySQL stores as an INT instead of a BIGINT.
const MaxStoredIntLength = 9

// Common types.
var (
	TypeNull     = &Type{Collation: catalog.CollationBinary, Coercibility: CoercibilityIgnorable}
	TypeBoolean  = NewInteger(1, false).With(func(t *Type) { t.IsBoolean, t.Length = true, 1 })
	TypeSigned   = NewInteger(20, false)
	TypeUnsigned = NewInteger(21, true)
	TypeDouble   = NewDouble(VariableScale)
	TypeDate     = NewTemporal(catalog.KindDate, 0)
	TypeYear     = NewInteger(4, true).With(func(t *Type) { t.Kind, t.ZeroFill = catalog.KindYear, true })
	TypeJSON     = &Type{
		Kind: catalog.KindJSON, Length: math.MaxUint32 / 4, Scale: VariableScale,
		Collation: catalog.CollationUTF8MB4Binary, Coercibility: CoercibilityImplicit,
	}
)

// With returns a copy of t that modify has changed.
func (t *Type) With(modify func(*Type)) *Type {
	modified := *t
	modify(&modified)
	return &modified
}

// AsStored returns the type that a value of t has once MySQL has copied it to a temporary table or a cache.
func (t *Type) AsStored() *Type {
	if !t.IsAverage && !t.TruncatesToInteger && !t.MaySkipZeroDate && !t.ReadsDateFromText && !t.HasRoundedDate {
		return t
	}
	return t.With(func(t *Type) {
		t.IsAverage, t.TruncatesToInteger, t.MaySkipZeroDate, t.ReadsDateFromText, t.HasRoundedDate = false, false, false, false, false
	})
}

// AsDerivedColumn is AsStored for a column of a derived table. MySQL converts a constant to the type of such a column before it
// compares the two, as it does for a stored column.
func (t *Type) AsDerivedColumn() *Type {
	const maxExactDoubleDigits = 15
	if t = t.AsStored(); !t.IsColumn && (t.Kind.IsTemporal() || t.Kind == catalog.KindYear || t.Kind == catalog.KindBigInt && t.Precision > maxExactDoubleDigits) {
		return t.With(func(t *Type) { t.IsColumn = true })
	}
	return t
}

// WithDigitText returns t with the given value of ShowsDigits if t is a BIT, or else t itself.
func (t *Type) WithDigitText(showsDigits bool) *Type {
	if t.Kind != catalog.KindBit || t.ShowsDigits == showsDigits {
		return t
	}
	return t.With(func(t *Type) { t.ShowsDigits = showsDigits })
}

func newNumeric(kind catalog.Kind, precision, scale int, isUnsigned bool) *Type {
	length := precision
	if scale > 0 {
		length++
	}
	if !isUnsigned {
		length++
	}
	return &Type{
		Kind: kind, Unsigned: isUnsigned, Precision: precision, Scale: scale, Length: length,
		Coercibility: CoercibilityNumeric, IsASCII: true,
	}
}

// NewInteger returns a BIGINT with at most precision digits.
func NewInteger(precision int, isUnsigned bool) *Type {
	return newNumeric(catalog.KindBigInt, min(precision, MaxPrecision), 0, isUnsigned)
}

// NewDecimal returns a DECIMAL, reducing precision and scale to MySQL's limits.
func NewDecimal(precision, scale int) *Type {
	scale = min(scale, MaxScale)
	return newNumeric(catalog.KindDecimal, min(max(precision, scale, 1), MaxPrecision), scale, false)
}

// NewDouble returns a DOUBLE that shows scale fractional digits.
func NewDouble(scale int) *Type {
	const digitCount = 17
	t := newNumeric(catalog.KindDouble, digitCount, min(scale, VariableScale), false)
	if t.Length = digitCount + t.Scale; t.Scale == VariableScale {
		t.Length = digitCount + 6
	}
	return t
}

// NewTemporal returns a DATE, TIME, DATETIME or TIMESTAMP.
func NewTemporal(kind catalog.Kind, scale int) *Type {
	precision, length := 14, len("YYYY-MM-DD hh:mm:ss")
	switch scale = min(scale, MaxTemporalScale); kind {
	case catalog.KindDate:
		precision, length, scale = 8, len("YYYY-MM-DD"), 0
	case catalog.KindTime:
		precision, length = 7, len("-838:59:59")
	}
	t := newNumeric(kind, precision+scale, scale, false)
	t.Length = length + scale + min(scale, 1)
	return t
}

// NewString returns a VARCHAR or VARBINARY of length characters, or a TEXT or BLOB if that is too long.
func NewString(collation catalog.Collation, coercibility Coercibility, length int) *Type {
	t := &Type{
		Kind: catalog.KindVarChar, Length: min(max(length, 0), math.MaxUint32), Scale: VariableScale,
		Collation: collation, Coercibility: coercibility,
	}
	isLong := t.Length*collation.MaxBytesPerCharacter() > MaxVarCharSize
	switch isBinary := collation == catalog.CollationBinary; {
	case isBinary && isLong:
		t.Kind = catalog.KindBlob
	case isBinary:
		t.Kind = catalog.KindVarBinary
	case isLong:
		t.Kind = catalog.KindText
	}
	return t
}

// NewColumnType returns the type of the values that Context.Load returns for a column.
func NewColumnType(column *catalog.Type) *Type {
	var t *Type
	switch kind := column.Kind; {
	case kind.IsInteger():
		precision := [...]int{1: 3, 2: 5, 3: 8, 4: 10, 8: 19}[column.FixedSize()]
		if kind == catalog.KindBigInt && column.Unsigned {
			precision++
		}
		if t = newNumeric(kind, precision, 0, column.Unsigned); column.Length > 0 {
			t.Length = column.Length
		}
	case kind == catalog.KindDecimal:
		t = newNumeric(kind, column.Precision, column.Scale, column.Unsigned)
	case kind.IsNumeric():
		t = newFloatColumnType(column)
	case kind == catalog.KindBit:
		t = newNumeric(kind, int(float64(column.Length)*math.Log10(2))+1, 0, true)
		t.Length, t.Collation, t.Coercibility = column.Length, catalog.CollationBinary, CoercibilityImplicit
	case kind == catalog.KindYear:
		t = TypeYear
	case kind.IsTemporal():
		t = NewTemporal(kind, column.Scale)
	case kind == catalog.KindJSON:
		t = TypeJSON
	default:
		t = newStringColumnType(column)
	}
	return t.With(func(t *Type) {
		t.IsColumn, t.ZeroFill = true, t.ZeroFill || column.ZeroFill
		t.IsQuietAsDouble = t.Kind == catalog.KindText || t.Kind == catalog.KindBlob
	})
}

func newFloatColumnType(column *catalog.Type) *Type {
	return TypeDouble.With(func(t *Type) {
		t.Kind, t.Unsigned, t.Length = column.Kind, column.Unsigned, 22
		if column.Precision > 0 {
			t.Length, t.Scale = column.Precision, column.Scale
		} else if column.Kind == catalog.KindFloat {
			t.Length = 12
		}
	})
}

func newStringColumnType(column *catalog.Type) *Type {
	t := &Type{Kind: column.Kind, Length: column.Length, Scale: VariableScale, Collation: column.Collation, Coercibility: CoercibilityImplicit}
	if t.Collation == 0 {
		t.Collation, t.Length = catalog.CollationBinary, column.MaxSize()
	}
	t.IsASCII = t.Collation.CharsetName() == "ascii"
	for i, label := range column.Labels {
		converted, _ := Transcode(label, t.Collation, catalog.CollationDefault)
		t.Labels = append(t.Labels, converted)
		if length := utf8.RuneCountInString(label); t.Kind == catalog.KindSet {
			t.Length += length + min(i, 1)
		} else {
			t.Length = max(t.Length, length)
		}
	}
	return t
}

// Class returns the class of t. ENUM, SET and geometry are strings; BIT and YEAR are integers.
func (t *Type) Class() Class {
	switch kind := t.Kind; {
	case kind == KindNull:
		return ClassNull
	case kind.IsInteger(), kind == catalog.KindBit, kind == catalog.KindYear:
		return ClassInteger
	case kind == catalog.KindDecimal:
		return ClassDecimal
	case kind.IsNumeric():
		return ClassDouble
	case kind == catalog.KindTime:
		return ClassTime
	case kind.IsTemporal():
		return ClassDateTime
	case kind == catalog.KindJSON:
		return ClassJSON
	default:
		return ClassString
	}
}

// IsNumber reports whether t is an integer, DECIMAL or floating-point type.
func (t *Type) IsNumber() bool { return t.Class() >= ClassInteger && t.Class() <= ClassDouble }

// IsBinaryString reports whether t is a string without a character set.
func (t *Type) IsBinaryString() bool {
	return t.Class() == ClassString && t.Collation == catalog.CollationBinary
}

// AsNumber returns the type that t has as an operand of arithmetic.
func (t *Type) AsNumber() *Type {
	switch {
	case t.IsNumber():
		return t
	case t.IsBitLiteral:
		return NewInteger(int(float64(min(t.Length*8, bits.UintSize))*math.Log10(2))+1, true)
	case t.Kind.IsTemporal() && t.Scale > 0:
		return NewDecimal(t.Precision, t.Scale)
	case t.Kind.IsTemporal():
		return NewInteger(t.Precision, false)
	case t.Kind == KindNull:
		return NewDouble(0)
	default:
		return TypeDouble
	}
}

// GetIntegerDigits returns the largest count of digits before the decimal point.
func (t *Type) GetIntegerDigits() int {
	if t.Scale == VariableScale || t.Class() == ClassDouble {
		return min(t.Length, MaxPrecision)
	}
	return t.Precision - t.Scale
}

// GetMaxSize returns the largest count of bytes in the text form.
func (t *Type) GetMaxSize() int {
	if t.Collation == 0 || t.Kind == catalog.KindText && t.IsColumn {
		return t.Length
	}
	return min(t.Length*t.Collation.MaxBytesPerCharacter(), math.MaxUint32)
}
