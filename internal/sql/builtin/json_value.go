package builtin

import (
	"cmp"
	"math"
	"strings"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// JSON_VALUE with clauses has five further arguments: a NULL of the returned type, and for ON EMPTY and ON ERROR each the word
// null, error or default, and the default value.
const (
	returningIndex = 2
	onEmptyIndex   = 3
	onErrorIndex   = 5
)

func (b *binder) getJSONValueType() *sqlvalue.Type {
	const defaultLength = 512
	if len(b.types) <= returningIndex || b.types[returningIndex].Kind == sqlvalue.KindNull {
		collation, _ := catalog.LookupCollation("utf8mb4_0900_bin")
		return sqlvalue.NewString(collation, sqlvalue.CoercibilityLiteral, defaultLength)
	}
	t := b.types[returningIndex]
	if t.Class() != sqlvalue.ClassString {
		return t.With(func(t *sqlvalue.Type) { t.HasHiddenDigits = t.Kind == catalog.KindDecimal })
	}
	return sqlvalue.NewString(t.Collation, sqlvalue.CoercibilityLiteral, cmp.Or(t.Length, sqlvalue.TypeJSON.Length))
}

// bindUntruncatedJSONValue binds a JSON_VALUE of a temporal type that keeps the time and all fractional digits of its text.
func bindUntruncatedJSONValue(b *binder) *Function {
	function := bindJSONValue(b)
	function.Type = sqlvalue.NewTemporal(generic.IfElse(function.Type.Kind == catalog.KindTime, catalog.KindTime, catalog.KindDateTime), sqlvalue.MaxTemporalScale)
	return function
}

// bindTruncatedTemporal binds the truncation of a DATETIME or TIME to the type of the second argument, a NULL.
func bindTruncatedTemporal(b *binder) *Function {
	resultType := b.types[1]
	return newLazy(resultType, func(c *Call) datum {
		if c.get(0).IsNull() {
			return nil
		}
		result, _ := convertJSONTemporal(&c.Context, c.get(0), resultType.Kind, resultType)
		return result
	})
}

// bindExactTemporal is bindTruncatedTemporal that fails if the value, rounded to the scale in the third argument, is another one.
func bindExactTemporal(b *binder) *Function {
	resultType := b.types[1]
	return newLazy(resultType, func(c *Call) datum { return c.truncateExactly(c.get(0), resultType, int(c.ToInteger(c.get(2)).Bits)) })
}

func (c *Call) truncateExactly(v value, t *sqlvalue.Type, scale int) datum {
	if v.IsNull() {
		return nil
	}
	var whole datum
	if v.Type.Kind == catalog.KindTime {
		whole = c.RoundTime(v.Datum.(sqlvalue.Time), scale)
	} else {
		parsed, _ := c.ToDateTime(v, sqlvalue.DateRules{})
		rounded, _ := c.RoundDateTime(parsed.Fields, scale)
		whole = sqlvalue.NewDateTime(rounded)
	}
	truncated, _ := convertJSONTemporal(&c.Context, v, t.Kind, t)
	if truncated != whole {
		return c.Reject("JSON_VALUE of '%s' in this position, because RETURNING %s drops a part of it; use RETURNING DATETIME(6) or TIME(6), or CAST the extracted text", c.ToUTF8(v), strings.ToUpper(t.Kind.String()))
	}
	return truncated
}

// getReturnedKind returns the kind in RETURNING, which decides the texts that a temporal JSON_VALUE accepts.
func (c *Call) getReturnedKind() catalog.Kind { return c.function.arguments[returningIndex].Type.Kind }

func bindJSONValue(b *binder) *Function {
	resultType := b.getJSONValueType()
	if resultType.Kind == catalog.KindYear {
		return b.reject("JSON_VALUE with RETURNING YEAR")
	}
	for _, index := range []int{onEmptyIndex + 1, onErrorIndex + 1} {
		b.constantChecks = append(b.constantChecks, step{index, func(c *Call, index int) {
			if _, isValid := c.convertJSONValue(c.get(index)); !isValid {
				c.Reject("the DEFAULT '%.64s' of JSON_VALUE, which does not fit the returned type", c.getUTF8(index))
			}
		}})
	}
	b.checkConstants(step{1, func(c *Call, index int) { c.getPath(index, false) }})
	return newLazy(resultType, func(c *Call) datum {
		var document *sqlvalue.JSON
		if v := c.get(0); v.Type.Kind.IsText() && !v.IsNull() {
			var syntaxError *binaryjson.SyntaxError
			if document, syntaxError = c.ParseJSON(v); syntaxError != nil {
				c.Advise(sqlerror.InvalidJSONTextInParameter, messageInvalidJSON, 1, b.name, syntaxError.Cause, syntaxError.Offset)
				return c.applyResponse(onErrorIndex, sqlerror.InvalidJSONTextInParameter, messageInvalidJSON, 1, b.name, syntaxError.Cause, syntaxError.Offset)
			}
		} else {
			document = c.getDocument(b.name, 0)
		}
		path, isValid := c.getPath(1, false)
		if document == nil || !isValid {
			return nil
		}
		switch matches := document.Find(&c.Context, path); {
		case len(matches) == 0:
			return c.applyResponse(onEmptyIndex, sqlerror.MissingJSONValue, "No value was found by 'json_value' on the specified path.")
		case len(matches) > 1:
			return c.applyResponse(onErrorIndex, sqlerror.MultipleJSONValues, "More than one value was found by 'json_value' on the specified path.")
		case matches[0].Kind == binaryjson.KindNull:
			return nil
		default:
			if result, isValid := c.convertJSONMatch(matches[0]); isValid {
				return result
			}
			return c.applyResponse(onErrorIndex, sqlerror.InvalidJSONValueForCast, "Invalid JSON value for CAST to %s from column json_value at row %d", resultType.Kind, c.RowNumber)
		}
	})
}

// applyResponse returns the default of the clause at index, or fails with errorNumber if the clause says ERROR.
func (c *Call) applyResponse(index int, errorNumber uint16, format string, arguments ...any) datum {
	switch {
	case index >= c.count():
		return nil
	case c.getUTF8(index) == "error":
		return c.Fail(errorNumber, format, arguments...)
	}
	result, _ := c.convertJSONValue(c.get(index + 1)) // CheckConstants has validated it.
	return result
}

func (c *Call) convertJSONMatch(match *node) (result datum, isValid bool) {
	t, scalar := c.function.Type, c.GetJSONScalar(match)
	switch {
	case t.Kind == catalog.KindJSON:
		return sqlvalue.NewJSON(*match), true
	case t.Class() == sqlvalue.ClassString:
		return c.convertJSONValue(value{Type: typeJSONResultText, Datum: c.unquoteNode(match)})
	case t.IsNumber() && (match.Kind == binaryjson.KindTrue || match.Kind == binaryjson.KindFalse):
		return c.convertJSONValue(value{Type: sqlvalue.TypeSigned, Datum: sqlvalue.NewBoolean(match.Kind == binaryjson.KindTrue)})
	case match.Kind == binaryjson.KindString && t.Kind.IsTemporal():
		text := value{Type: typeParsedText, Datum: scalar.Datum}
		// Reads ignore the offset, so that rows of an earlier release stay readable.
		if _, hasOffset, isValid := c.ParseJSONTemporal(c.ToUTF8(text), c.getReturnedKind()); c.IsStrict && isValid && hasOffset && c.getReturnedKind() == catalog.KindDateTime {
			return c.Reject("JSON_VALUE ... RETURNING DATETIME of a text with a time zone offset; use CAST(document->>'path' AS DATETIME)"), true
		}
		return c.convertJSONValue(text)
	case match.Kind == binaryjson.KindString:
		return c.convertJSONValue(value{Type: typeParsedText, Datum: scalar.Datum})
	case t.IsNumber() && scalar.Type.IsNumber(), t.Class() == scalar.Type.Class():
		return c.convertJSONValue(scalar)
	}
	return nil, false
}

// typeParsedText gives a warning for every conversion that ignores a part of the text.
var typeParsedText = sqlvalue.NewString(catalog.CollationUTF8MB4Binary, sqlvalue.CoercibilityLiteral, 0)

// convertJSONValue converts v to the result type. Unlike CAST, it rejects a value that does not fit.
func (c *Call) convertJSONValue(v value) (result datum, isValid bool) {
	if v.IsNull() {
		return nil, true
	}
	t := c.function.Type
	isClean := c.Try(func(dryRun *sqlvalue.Context) {
		switch t.Class() {
		case sqlvalue.ClassString:
			text := dryRun.ToString(v, t.Collation)
			result, isValid = text, sqlvalue.CountCharacters(text, t.Collation) <= t.Length
		case sqlvalue.ClassInteger:
			number := sqlvalue.Integer{Bits: dryRun.ToInteger(v).Bits, IsUnsigned: t.Unsigned}
			result, isValid = number.Datum(), number.Bits == 0 || number.IsNegative() == (dryRun.ToDouble(v) < 0)
		case sqlvalue.ClassDecimal:
			number := dryRun.ToDecimal(v)
			result, isValid = number, number.FitsDigits(t.GetIntegerDigits())
		case sqlvalue.ClassDouble:
			number := dryRun.ToDouble(v)
			if t.Kind == catalog.KindFloat {
				number = float64(float32(number))
			}
			result, isValid = number, !math.IsInf(number, 0)
		case sqlvalue.ClassTime, sqlvalue.ClassDateTime:
			result, isValid = convertJSONTemporal(dryRun, v, c.getReturnedKind(), t)
		default:
		}
	})
	return result, isValid && isClean
}

// convertJSONTemporal parses v as a value of returnedKind, and truncates it to the type t.
func convertJSONTemporal(c *sqlvalue.Context, v value, returnedKind catalog.Kind, t *sqlvalue.Type) (result datum, isValid bool) {
	var parsed sqlvalue.Temporal
	if v.Type.Class() == sqlvalue.ClassString {
		parsed, _, isValid = c.ParseJSONTemporal(c.ToUTF8(v), returnedKind)
	} else {
		parsed, isValid = c.ParseTemporal(v, t.Kind == catalog.KindTime, c.GetDateRules())
	}
	unit := rowcodec.GetScaleUnit(t.Scale)
	switch parsed.Microsecond -= parsed.Microsecond % int(unit.Microseconds()); {
	case t.Kind == catalog.KindDate:
		return sqlvalue.NewDateTime(sqlvalue.GetDate(parsed.Fields)), isValid
	case t.Kind != catalog.KindTime:
		return sqlvalue.NewDateTime(parsed.Fields), isValid
	case parsed.HasDate:
		return sqlvalue.GetTimeOfDay(parsed.Fields), isValid
	}
	return parsed.Duration.Truncate(unit), isValid
}
