package convert

import (
	"math"
	"regexp"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// MySQL's table copy differs from an assignment in the form in which it reads the old value, and in some errors.

// isLooselyDefined reports whether the conversion of v depends on more than its value and the two types.
func (c *Converter) isLooselyDefined(v sqlvalue.Value) bool {
	to := &c.to.Type
	switch {
	case isFractional(c.from.Kind) && holdsInteger(to.Kind):
		return math.Abs(c.context.ToDouble(v)) >= 1<<63
	case isFractional(c.from.Kind) && to.Kind == catalog.KindDecimal:
		return c.from.Kind != catalog.KindDecimal && math.Abs(c.context.ToDouble(v)) >= math.Pow10(sqlvalue.MaxPrecision)
	case isWide(c.from) || isWide(to): // MySQL's copy routines look at the bytes of such text as if they were characters.
		hasFailed := !c.context.Try(func(dryRun *sqlvalue.Context) { dryRun.Store(nil, c.to, c.adapt(v)) })
		return hasFailed && to.Kind.HasLabels() || to.Kind.IsText() && c.isTooLong(v) && strings.HasSuffix(c.context.ToUTF8(v), " ")
	default:
		return false
	}
}

func isFractional(kind catalog.Kind) bool { return kind.IsNumeric() && !kind.IsInteger() }

func holdsInteger(kind catalog.Kind) bool {
	return kind.IsInteger() || kind == catalog.KindBit || kind == catalog.KindYear
}

// isWide reports whether t is text in UCS-2, UTF-16 or UTF-32.
func isWide(t *catalog.Type) bool { return t.Kind.IsText() && sqlvalue.IsWide(t.Collation) }

func (c *Converter) isTooLong(v sqlvalue.Value) bool {
	return sqlvalue.CountCharacters(c.context.GetText(v)) > c.to.Type.Length
}

// adapt returns v in the form in which the table copy assigns it.
func (c *Converter) adapt(v sqlvalue.Value) sqlvalue.Value {
	switch from, to := c.from.Kind, c.to.Type.Kind; {
	case from.IsTemporal() && to.IsNumeric():
		return sqlvalue.Value{Type: v.Type.AsNumber(), Datum: c.context.Coerce(v, v.Type.AsNumber())}
	case isFractional(from) && holdsInteger(to):
		return sqlvalue.Value{Type: sqlvalue.TypeSigned, Datum: c.context.ToInteger(v).Saturate()}
	case to == catalog.KindJSON && from.IsInteger() && !c.from.Unsigned:
		// As text, an integer above 32 bits would become unsigned.
		return sqlvalue.Value{Type: sqlvalue.TypeJSON, Datum: sqlvalue.NewJSON(c.context.ToJSONNode(v))}
	case to == catalog.KindJSON && !from.IsText(), from == catalog.KindFloat && to.IsString(), from.IsNumeric() && (to.IsTemporal() || to.HasLabels()):
		return sqlvalue.Value{Type: sqlvalue.TypeJSONText, Datum: c.context.ToUTF8(v)}
	default:
		return v
	}
}

// Text that starts with a number: one that a letter or space ends, and any other.
var (
	terminatedNumberPattern = regexp.MustCompile(`^ *[+-]?(\d+\.?\d*|\.\d+)[ a-df-zA-DF-Z]`)
	numberPrefixPattern     = regexp.MustCompile(`^\s*[+-]?\.?\d`)
)

// adaptError returns the error of the table copy in strict mode. err is that of the assignment, and may be nil.
func (c *Converter) adaptError(v sqlvalue.Value, value rowcodec.Value, err error) error {
	switch to := &c.to.Type; {
	case to.Kind == c.from.Kind && to.Collation == c.from.Collation && to.Kind.IsString() && to.Kind != catalog.KindText && to.Kind != catalog.KindBlob && c.isTooLong(v):
		return sqlerror.New(sqlerror.DataTruncated, "Data truncated for column '%s' at row %d", c.to.Name, c.context.RowNumber)
	case to.Kind != catalog.KindDecimal || !sqlerror.HasNumber(err, sqlerror.IncorrectColumnValue) || !numberPrefixPattern.MatchString(c.context.ToUTF8(v)):
		return err
	case terminatedNumberPattern.MatchString(c.context.ToUTF8(v)):
		return sqlerror.New(sqlerror.IncorrectValue, "Truncated incorrect DECIMAL value: '%.128s'", c.context.ToUTF8(v))
	default:
		return c.newRejection(value)
	}
}
