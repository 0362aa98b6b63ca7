package sqlvalue

import (
	"math"
	"strconv"
	"strings"
	"unicode"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/geometry"
	"github.com/transload/transload/internal/types/rowcodec"
)

// typeStoredDecimal shows the digits that were computed: 1/3 is stored in a string column as 0.333333333.
var typeStoredDecimal = NewDecimal(MaxPrecision, MaxScale).With(func(t *Type) { t.ShowsOwnScale = true })

func (s storer) warnTooLong() {
	s.Warn(sqlerror.DataTooLong, "Data too long for column '%s' at row %d", s.column.Name, s.RowNumber)
}

func (s storer) convertString(v Value) string {
	t := &s.column.Type
	if v.Type.Kind == catalog.KindBit {
		v.Type = TypeUnsigned
	} else if v.Type.Kind == catalog.KindDecimal && !v.Type.IsColumn {
		if v = (Value{Type: typeStoredDecimal, Datum: v.GetExactDatum()}); -v.Datum.(Decimal).Exponent() > MaxScale {
			s.Reject("storing a DECIMAL of more than %d fractional digits in the string column '%s'", MaxScale, s.column.Name)
		}
	} else if v.Type.Kind == catalog.KindDouble && !v.Type.IsColumn {
		v.Type = TypeDouble
	} else if v.Type.ZeroFill && v.Type.IsColumn && (v.Type.Kind.IsInteger() || v.Type.Kind == catalog.KindYear) && t.Kind != catalog.KindText && t.Kind != catalog.KindBlob {
		v.Type = TypeUnsigned
	}
	original, from := s.GetText(v)
	if v.Type.Class() == ClassDouble && len(s.AppendText(nil, v)) > maxDoubleTextLength {
		s.Reject("storing a floating-point number of more than %d characters in the string column '%s'", maxDoubleTextLength, s.column.Name)
	}
	if from == catalog.CollationBinary { // MySQL completes the first character of UCS-2, UTF-16 and UTF-32 with zeros.
		size := rowcodec.GetMinCharacterSize(t.Collation)
		original = strings.Repeat("\x00", (size-len(original)%size)%size) + original
	}
	text, isExact := Transcode(original, t.Collation, from)
	invalidOffset := -1
	validLength := GetValidLength(text, t.Collation)
	if s.requiresASCII(v.Type) && !IsASCII(text) {
		validLength = strings.IndexFunc(text, func(character rune) bool { return character > unicode.MaxASCII })
	}
	if validLength < len(text) {
		text, invalidOffset = text[:validLength], validLength
	} else if !isExact {
		invalidOffset = findInconvertible(original, t.Collation, from)
	}
	kept := text
	switch {
	case len(text) <= t.Length:
	case t.Kind == catalog.KindText:
		kept = text[:GetValidLength(text[:t.Length], t.Collation)]
	default:
		kept = text[:len(rowcodec.TruncateCharacters(t.Collation, ViewBytes(text), t.Length))]
	}
	switch excess := text[len(kept):]; {
	case invalidOffset >= 0 && CountCharacters(original[:invalidOffset], from) < t.Length:
		s.warnIncorrect(sqlerror.IncorrectColumnValue, "string", FormatBytes(original[invalidOffset:], 6))
	case excess == "" && invalidOffset < 0:
	case v.Type.Class() == ClassDouble:
		// MySQL drops digits until the number fits.
		s.Reject("storing a floating-point number in the shorter string column '%s'", s.column.Name)
	case invalidOffset < 0 && t.Kind.IsText() && len(rowcodec.TrimTrailingSpaces(t.Collation, ViewBytes(excess))) == 0:
		if t.Kind != catalog.KindChar {
			s.noteDataTruncated()
		}
	case (s.IsStrict || s.Mode.Strict) && !s.IgnoresErrors && !isVarCharCopy(v.Type, t):
		s.warnTooLong()
	default:
		s.warnDataTruncated()
	}
	return kept
}

// requiresASCII reports whether the column is in ascii, and MySQL validates a value of type source that it does not have to convert.
// It copies a BLOB column to a TEXT, and an ascii column to another, without that.
func (s storer) requiresASCII(source *Type) bool {
	t := &s.column.Type
	isValidated := source.IsBinaryString() && (!source.IsColumn || t.Kind != catalog.KindText) ||
		source.Collation == t.Collation && source.Coercibility == CoercibilityLiteral
	return isValidated && s.validatesASCII() && t.Kind.IsText() && t.Collation.CharsetName() == "ascii"
}

// isVarCharCopy reports whether MySQL copies a column or variable without conversion, and so has another error for a long value.
func isVarCharCopy(source *Type, target *catalog.Type) bool {
	return source.IsColumn && !source.IsFromSubquery && !source.IsFromStoredFunction &&
		source.Kind == target.Kind && source.Collation == target.Collation && (target.Kind == catalog.KindVarChar || target.Kind == catalog.KindVarBinary) &&
		source.GetMaxSize() > math.MaxUint8 == (NewColumnType(target).GetMaxSize() > math.MaxUint8)
}

// findInconvertible returns the offset of the first character of text that Transcode cannot convert.
func findInconvertible(text string, to, from catalog.Collation) (offset int) {
	for offset < len(text) {
		_, size, isValid := from.Charset().DecodeRune(ViewBytes(text[offset:]))
		if _, isExact := Transcode(text[offset:offset+size], to, from); !isValid || !isExact {
			break
		}
		offset += size
	}
	return offset
}

// getLabelText returns v in UTF-8, the character set of the catalog's labels.
func (s storer) getLabelText(v Value) string {
	text, from := s.GetText(v)
	text, _ = Transcode(text, s.column.Type.Collation, from)
	text, _ = Transcode(text, catalog.CollationDefault, s.column.Type.Collation)
	return text
}

// findLabel returns the index of the label that equals text, or -1.
func (s storer) findLabel(text string) int {
	t := &s.column.Type
	if t.Collation != catalog.CollationBinary {
		text = strings.TrimRight(text, " ")
	}
	for i, label := range t.Labels {
		if label == text {
			return i
		}
	}
	text, _ = Transcode(text, t.Collation, catalog.CollationDefault)
	for i, label := range t.Labels {
		if label, _ = Transcode(label, t.Collation, catalog.CollationDefault); CompareStrings(label, text, t.Collation) == 0 {
			return i
		}
	}
	return -1
}

// truncateToUnsigned converts a number that selects members of an ENUM or SET.
func (s storer) truncateToUnsigned(v Value) uint64 {
	if v.Type.Class() == ClassInteger {
		return s.ToInteger(v).Bits
	}
	return uint64(roundDouble(math.Trunc(s.ToDouble(v))))
}

// parseLabelNumber reads text that is no label as the index of an ENUM or the bits of a SET.
func parseLabelNumber(text string) (uint64, error) {
	text = strings.TrimLeft(text, " ")
	if digits, isNegative := strings.CutPrefix(text, "-"); isNegative && strings.Trim(digits, "0") == "" {
		text = digits
	}
	return strconv.ParseUint(strings.TrimPrefix(text, "+"), 10, 64)
}

func (s storer) convertEnum(v Value) uint64 {
	labelCount := uint64(len(s.column.Type.Labels))
	if v.Type.IsNumber() {
		if index := s.truncateToUnsigned(v); index > 0 && index <= labelCount {
			return index
		}
	} else if v.Type.Kind == catalog.KindEnum && v.Datum == uint64(0) {
		return 0
	} else if text := s.getLabelText(v); s.findLabel(text) >= 0 {
		return uint64(s.findLabel(text) + 1)
	} else if index, err := parseLabelNumber(strings.TrimRight(text, " ")); err == nil && index <= labelCount && len(text) < 6 {
		return index
	}
	s.warnDataTruncated()
	return 0
}

func (s storer) convertSet(v Value) (members uint64) {
	const maxSetNumberLength = 22
	all := uint64(math.MaxUint64) >> (64 - len(s.column.Type.Labels))
	if v.Type.IsNumber() {
		if members = s.truncateToUnsigned(v); members > all {
			s.warnDataTruncated()
		}
		return members & all
	}
	text, hasUnknown := s.getLabelText(v), false
	if text == "" {
		return 0
	}
	for label := range strings.SplitSeq(text, ",") {
		if index := s.findLabel(label); index >= 0 {
			members |= 1 << index
		} else {
			hasUnknown = true
		}
	}
	if number, err := parseLabelNumber(text); members == 0 && err == nil && number <= all && len(text) < maxSetNumberLength {
		return number
	}
	if hasUnknown {
		s.warnDataTruncated()
	}
	return members
}

func (s storer) convertJSON(v Value) *JSON {
	const message = `Invalid JSON text: "%s" at position %d in value for column '%s'.`
	if document, isJSON := v.Datum.(*JSON); isJSON {
		return document
	}
	if v.Type.Class() != ClassString {
		s.Fail(sqlerror.InvalidJSONText, message, "not a JSON text, may need CAST", 0, s.column.Name)
		return &JSON{}
	}
	document, syntaxError := s.ParseJSON(v)
	if syntaxError != nil {
		s.Fail(sqlerror.InvalidJSONText, message, syntaxError.Cause, syntaxError.Offset, s.column.Name)
	}
	return document
}

// convertOpaque checks a geometry or a VECTOR, which arrive in their stored form.
func (s storer) convertOpaque(v Value) string {
	content, isString := v.Datum.(string)
	t := &s.column.Type
	if t.Kind == catalog.KindVector {
		if !isString || !v.Type.IsBinaryString() || len(content)%4 != 0 || content == "" || len(content) > t.MaxSize() {
			s.Reject("a value for the VECTOR column '%s' other than its binary form", s.column.Name)
		}
		return content
	}
	g, srid, isValid := geometry.Decode(ViewBytes(content))
	isCollection := t.Name() == "geomcollection" && g.Kind >= geometry.MultiPoint
	if !isValid || t.Name() != "geometry" && !strings.EqualFold(t.Name(), g.Kind.String()) && !isCollection {
		s.Fail(sqlerror.CannotCreateGeometryObject, "Cannot get geometry object from data you send to the GEOMETRY field")
	} else if s.column.SRID != nil && *s.column.SRID != srid {
		s.Fail(sqlerror.WrongSRIDForColumn, "The SRID of the geometry does not match the SRID of the column '%s'. The SRID of the geometry is %d, but the SRID of the column is %d.",
			s.column.Name, srid, *s.column.SRID)
	}
	return content
}
