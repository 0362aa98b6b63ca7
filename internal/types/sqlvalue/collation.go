package sqlvalue

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"vitess.io/vitess/go/mysql/collations/charset"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/rowcodec"
)

// ViewBytes returns the bytes of text without a copy. They must not be modified.
func ViewBytes(text string) []byte {
	if text == "" {
		return []byte{}
	}
	return unsafe.Slice(unsafe.StringData(text), len(text))
}

// ViewString returns data as a string without a copy. It is valid only while data is unchanged.
func ViewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// IsASCII reports whether every byte of text is below 0x80.
func IsASCII(text string) bool {
	var highBits uint64
	for ; len(text) >= 8 && highBits == 0; text = text[8:] {
		highBits = binary.LittleEndian.Uint64(ViewBytes(text)) & 0x8080808080808080
	}
	for i := 0; i < len(text) && highBits == 0; i++ {
		highBits = uint64(text[i] & 0x80)
	}
	return highBits == 0
}

// IsWide reports whether ASCII characters take more than one byte in the collation's character set.
func IsWide(collation catalog.Collation) bool { return rowcodec.GetMinCharacterSize(collation) > 1 }

// Transcode converts text between the character sets of two collations. A character without an
// equivalent becomes '?', and isExact is then false. Binary strings keep their bytes.
func Transcode(text string, to, from catalog.Collation) (converted string, isExact bool) {
	if to == from || to == catalog.CollationBinary || from == catalog.CollationBinary ||
		IsASCII(text) && rowcodec.KeepsASCIIBytes(to, from, ViewBytes(text)) || to.Charset().Name() == from.Charset().Name() {
		return text, true
	}
	result, isExact := rowcodec.Transcode(nil, to, from, ViewBytes(text))
	return string(result), isExact
}

// ConvertClientText converts a literal or parameter from UTF-8 to the character set of connection. It may be binary data, so every
// byte stays if that is utf8mb3.
func ConvertClientText(text string, connection catalog.Collation) string {
	// The backslash of an sjis client keeps its single byte.
	if connection != catalog.CollationDefault && connection.CharsetName() != "utf8mb3" && (!IsASCII(text) || !rowcodec.IsASCIICompatible(connection)) {
		text, _ = Transcode(text, connection, catalog.CollationDefault)
	}
	return text
}

// GetValidLength returns the size of the longest prefix of text that is well-formed in the collation's character set.
func GetValidLength(text string, collation catalog.Collation) int {
	characterSet, data := collation.Charset(), ViewBytes(text)
	if characterSet.MaxWidth() == 1 || IsASCII(text) && !IsWide(collation) {
		return len(text)
	}
	for len(data) > 0 {
		_, size, isValid := characterSet.DecodeRune(data)
		// Outside Unicode, a sequence of several bytes is well-formed even if it maps to no character.
		if !isValid && (size < 2 || charset.IsUnicode(characterSet)) {
			break
		}
		data = data[size:]
	}
	return len(text) - len(data)
}

// TrimMalformedSuffix returns v as MySQL sorts and groups it: text ends at its first malformed byte, which only a comparison reads.
func TrimMalformedSuffix(v Value) Value {
	if text, isText := v.Datum.(string); isText && !v.Type.IsColumn && v.Type.Collation != 0 {
		if length := GetValidLength(text, v.Type.Collation); length < len(text) && rowcodec.ComparesMalformedBytes(v.Type.Collation) {
			v.Datum = text[:length]
		}
	}
	return v
}

// CountCharacters returns the length of text in characters.
func CountCharacters(text string, collation catalog.Collation) int {
	return charset.Length(collation.Charset(), ViewBytes(text))
}

// CompareStrings compares two strings that are in the collation's character set.
func CompareStrings(a, b string, collation catalog.Collation) int {
	switch {
	case a == b:
		return 0
	case collation == catalog.CollationBinary:
		return strings.Compare(a, b)
	case !collation.PadsSpace():
		if collation == catalog.CollationDefault {
			if order, isDecided := compareASCII(a, b); isDecided {
				return order
			}
		}
		return collation.Implementation().Collate(ViewBytes(a), ViewBytes(b), false)
	}
	// Index keys implement PAD SPACE, so comparing them keeps scans and index lookups in agreement.
	var bufferA, bufferB [64]byte
	order := bytes.Compare(appendStringKey(bufferA[:0], a, collation), appendStringKey(bufferB[:0], b, collation))
	if order != 0 || !rowcodec.ComparesMalformedBytes(collation) {
		return order
	}
	// A key ends at the first malformed byte, which binary data in a string parameter can have.
	return strings.Compare(strings.TrimRight(a[GetValidLength(a, collation):], " "), strings.TrimRight(b[GetValidLength(b, collation):], " "))
}

func appendStringKey(dst []byte, text string, collation catalog.Collation) []byte {
	keyType := catalog.Type{Kind: catalog.KindVarChar, Collation: collation}
	if collation == catalog.CollationBinary {
		keyType.Kind = catalog.KindVarBinary
	}
	return rowcodec.AppendSortKey(dst, &keyType, ViewBytes(text))
}

// TextRule is the part of a Type that decides the collation of an operation on strings.
type TextRule struct {
	Collation    catalog.Collation
	Coercibility Coercibility
	IsASCII      bool
}

// NewString returns the type of a string with this collation.
func (r TextRule) NewString(length int) *Type {
	t := NewString(r.Collation, r.Coercibility, length)
	t.IsASCII = r.IsASCII
	return t
}

func (r TextRule) String() string {
	names := [...]string{"EXPLICIT", "NONE", "IMPLICIT", "SYSCONST", "COERCIBLE", "NUMERIC", "IGNORABLE"}
	return fmt.Sprintf("(%s,%s)", r.Collation.Name(), names[r.Coercibility])
}

// MergeCollations returns the collation in which the operation takes the text of all types. An
// operation that compares needs a definite one. Numbers alone take connection.
func MergeCollations(connection catalog.Collation, operation string, isComparison bool, types ...*Type) (TextRule, error) {
	result, canMerge := GetTextRule(types[0]), true
	// An explicit collation resolves the conflicts among the others.
	if index := slices.IndexFunc(types, func(t *Type) bool { return t.Coercibility == CoercibilityExplicit }); index > 1 {
		result, canMerge = mergeTextRules(result, GetTextRule(types[index]))
	}
	for i := 1; i < len(types) && canMerge; i++ {
		result, canMerge = mergeTextRules(result, GetTextRule(types[i]))
	}
	switch {
	case !canMerge && !isComparison && result.Coercibility == CoercibilityLiteral && result.Collation.Implementation().IsBinary():
		return result, sqlerror.NewUnsupported("%s of strings with two binary collations", operation)
	case !canMerge || isComparison && result.Coercibility == CoercibilityNone:
		return result, NewCollationError(operation, types)
	case result.Coercibility == CoercibilityNumeric:
		return TextRule{connection, CoercibilityLiteral, true}, nil
	default:
		return result, nil
	}
}

// GetTextRule returns the collation that a value of type t has as text.
func GetTextRule(t *Type) TextRule {
	const numberCollation = 8 // latin1_swedish_ci
	return TextRule{cmp.Or(t.Collation, t.NumberCollation, numberCollation), t.Coercibility, t.IsASCII}
}

// NewCollationError returns MySQL's error for operands whose collations conflict.
func NewCollationError(operation string, types []*Type) error {
	switch len(types) {
	case 2:
		return sqlerror.New(sqlerror.CannotAggregateTwoCollations, "Illegal mix of collations %s and %s for operation '%s'", GetTextRule(types[0]), GetTextRule(types[1]), operation)
	case 3:
		return sqlerror.New(sqlerror.CannotAggregateThreeCollations, "Illegal mix of collations %s, %s, %s for operation '%s'", GetTextRule(types[0]), GetTextRule(types[1]), GetTextRule(types[2]), operation)
	default:
		return sqlerror.New(sqlerror.CannotAggregateCollations, "Illegal mix of collations for operation '%s'", operation)
	}
}

func mergeTextRules(a, b TextRule) (result TextRule, canMerge bool) {
	if b.Coercibility < a.Coercibility {
		a, b = b, a
	}
	isTie := a.Coercibility == b.Coercibility
	isBinarySorted := func(r TextRule) bool { return r.Collation.Implementation().IsBinary() }
	result, canMerge = a, true
	switch {
	case a.Collation == b.Collation:
	case isTie && a.Coercibility == CoercibilityExplicit:
		canMerge = false
	case a.Collation.CharsetName() == b.Collation.CharsetName():
		switch {
		case !isTie:
		case isBinarySorted(a) && isBinarySorted(b):
			canMerge = false
		case isBinarySorted(b):
			result = b
		case !isBinarySorted(a):
			result.Collation, canMerge = catalog.LookupCollation(a.Collation.CharsetName() + "_bin")
			result.Coercibility = CoercibilityNone
		}
	case a.Collation == catalog.CollationBinary:
	case b.Collation == catalog.CollationBinary:
		if isTie {
			result = b
		}
	case isSuperset(a, b):
	case isTie && isSuperset(b, a):
		result = b
	case b.IsASCII && (!isTie || !a.IsASCII): // In a tie, MySQL 8.4 rejects what 8.0.21 accepts here and in the next case.
	case isTie && a.IsASCII && !b.IsASCII:
		result = b
	default:
		canMerge = !isTie && b.Coercibility >= CoercibilitySystem
	}
	result.IsASCII = a.IsASCII && b.IsASCII
	return result, canMerge
}

// isSuperset reports whether MySQL 8.4 converts any text in the character set of b to that of a. a must not be more coercible than b.
func isSuperset(a, b TextRule) bool {
	setA, setB := a.Collation.Charset(), b.Collation.Charset()
	isStronger := a.Coercibility < b.Coercibility
	isWidest := setA.Name() == "utf8mb4" || setA.Name() == "utf32"
	return charset.IsUnicode(setA) && (isStronger || !charset.IsUnicode(setB) || isWidest) || b.IsASCII && setB.Name() == "ascii"
}

// FormatBytes shows text as MySQL's messages do, with hexadecimal escapes for all but printable ASCII.
func FormatBytes(text string, maxCount int) string {
	var result strings.Builder
	for i := range min(len(text), maxCount) {
		if text[i] >= ' ' && text[i] < 0x7f {
			result.WriteByte(text[i])
		} else {
			fmt.Fprintf(&result, `\x%02X`, text[i])
		}
	}
	if len(text) > maxCount {
		result.WriteString("...")
	}
	return result.String()
}
