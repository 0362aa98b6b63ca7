package sqlvalue

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/scalar"
)

// MySQL's field types of the opaque JSON values that are binary strings.
const (
	fieldTypeVarChar    = 15
	fieldTypeBit        = 16
	fieldTypeTinyBlob   = 249
	fieldTypeMediumBlob = 250
	fieldTypeLongBlob   = 251
	fieldTypeBlob       = 252
	fieldTypeString     = 254
)

// TypeJSONText is the type of the strings inside documents.
var TypeJSONText = NewString(catalog.CollationUTF8MB4Binary, CoercibilityImplicit, math.MaxUint32)

// ParseJSON parses text. A syntax error is returned; any other error goes to c.
func (c *Context) ParseJSON(text Value) (document *JSON, syntaxError *binaryjson.SyntaxError) {
	if text.Type.Collation == catalog.CollationBinary {
		c.Fail(sqlerror.InvalidJSONCharset, "Cannot create a JSON value from a string with CHARACTER SET 'binary'.")
		return &JSON{}, nil
	}
	source := c.ToUTF8(text)
	// The parser holds each value twice, in slices that grow by doubling. A comma or bracket precedes each value but the first.
	if len(source) > maxUncheckedJSONSize && !c.FitsMemory(3*len(source)+3*jsonNodeSize*countJSONSeparators(source)) {
		return &JSON{}, nil
	}
	encoded, err := binaryjson.Parse(nil, ViewBytes(source))
	if !errors.As(err, &syntaxError) {
		c.failJSON(err)
	}
	return &JSON{encoded: encoded}, syntaxError
}

// countJSONSeparators counts the commas and opening brackets outside strings.
func countJSONSeparators(source string) (count int) {
	isInString := false
	for i := 0; i < len(source); i++ {
		switch character := source[i]; {
		case character == '"':
			isInString = !isInString
		case character == '\\':
			i++
		case !isInString && (character == ',' || character == '[' || character == '{'):
			count++
		}
	}
	return count
}

// ToJSONNode returns v as a value inside a document: a string becomes a JSON string, unparsed.
func (c *Context) ToJSONNode(v Value) binaryjson.Node {
	t := v.Type
	newOpaque := func(fieldType byte, content []byte) binaryjson.Node {
		return binaryjson.Node{Kind: binaryjson.KindOpaque, FieldType: fieldType, Bytes: content}
	}
	switch datum := v.GetExactDatum().(type) {
	case nil:
		return binaryjson.Node{}
	case *JSON:
		root := *datum.GetRoot(c)
		root.Key = nil
		return root
	case float64:
		return binaryjson.Node{Kind: binaryjson.KindDouble, Bits: math.Float64bits(datum)}
	case Decimal:
		if -datum.Exponent() > MaxScale {
			c.Reject("a DECIMAL of more than %d fractional digits in JSON", MaxScale)
		}
		scale := min(max(-int(datum.Exponent()), 0), MaxScale)
		text := datum.StringFixed(int32(scale))
		precision := max(len(strings.TrimLeft(text, "-"))-min(scale, 1), 1)
		if t.IsColumn {
			precision = t.Precision
		}
		encoded, _, err := scalar.AppendDecimal([]byte{byte(precision), byte(scale)}, []byte(text), precision, scale)
		c.FailWith(err)
		return newOpaque(binaryjson.FieldTypeDecimal, encoded)
	case DateTime:
		fieldType := map[catalog.Kind]byte{catalog.KindDate: binaryjson.FieldTypeDate, catalog.KindTimestamp: binaryjson.FieldTypeTimestamp}[t.Kind]
		return newOpaque(cmp.Or(fieldType, binaryjson.FieldTypeDateTime), binary.LittleEndian.AppendUint64(nil, uint64(datum)))
	case Time:
		node := newOpaque(binaryjson.FieldTypeTime, binary.LittleEndian.AppendUint64(nil, uint64(scalar.PackTime(datum))))
		node.WrapsHours = true
		return node
	}
	switch {
	case t.IsBoolean && c.ToBoolean(v):
		return binaryjson.Node{Kind: binaryjson.KindTrue}
	case t.IsBoolean:
		return binaryjson.Node{Kind: binaryjson.KindFalse}
	case t.Kind == catalog.KindGeometry:
		c.Reject("geometry values in JSON")
		return binaryjson.Node{}
	case t.IsBinaryString() && !t.IsColumn && (t.Kind == catalog.KindBlob || t.Length > MaxVarCharSize/4):
		c.Reject("a computed BLOB in JSON")
		return binaryjson.Node{}
	case t.MayBeBinary:
		c.Reject("a string that may be binary or text in JSON")
		return binaryjson.Node{}
	case t.Collation == catalog.CollationBinary:
		return newOpaque(getBinaryFieldType(t), c.AppendText(nil, v))
	case t.Class() != ClassInteger:
		return binaryjson.Node{Kind: binaryjson.KindString, Bytes: ViewBytes(c.ToUTF8(v))}
	case t.Unsigned:
		return binaryjson.Node{Kind: binaryjson.KindUint, Bits: c.ToInteger(v).Bits}
	default:
		return binaryjson.Node{Kind: binaryjson.KindInt, Bits: c.ToInteger(v).Bits}
	}
}

func getBinaryFieldType(t *Type) byte {
	switch t.Kind {
	case catalog.KindBit:
		return fieldTypeBit
	case catalog.KindBinary:
		return fieldTypeString
	case catalog.KindBlob:
		blobTypes := map[int]byte{1<<8 - 1: fieldTypeTinyBlob, 1<<24 - 1: fieldTypeMediumBlob, 1<<32 - 1: fieldTypeLongBlob}
		return cmp.Or(blobTypes[t.Length], fieldTypeBlob)
	default:
		return fieldTypeVarChar
	}
}

// GetJSONScalar returns the SQL value of a JSON number, string, date or time, and otherwise NULL.
func (c *Context) GetJSONScalar(node *binaryjson.Node) Value {
	switch node.Kind {
	case binaryjson.KindInt:
		return Value{TypeSigned, int64(node.Bits)}
	case binaryjson.KindUint:
		return Value{TypeUnsigned, node.Bits}
	case binaryjson.KindDouble:
		return Value{TypeDouble, math.Float64frombits(node.Bits)}
	case binaryjson.KindString:
		return Value{TypeJSONText, string(node.Bytes)}
	case binaryjson.KindOpaque:
		if node.FieldType == binaryjson.FieldTypeDecimal {
			text, err := node.AppendText(nil)
			c.FailWith(err)
			number, _ := ParseDecimal(string(text))
			return Value{NewDecimal(MaxPrecision, -int(number.Exponent())), number}
		}
		if len(node.Bytes) != 8 {
			break
		}
		switch packed := int64(binary.LittleEndian.Uint64(node.Bytes)); node.FieldType {
		case binaryjson.FieldTypeDate:
			return Value{TypeDate, DateTime(packed)}
		case binaryjson.FieldTypeDateTime, binaryjson.FieldTypeTimestamp:
			return Value{NewTemporal(catalog.KindDateTime, MaxTemporalScale), DateTime(packed)}
		case binaryjson.FieldTypeTime:
			return Value{NewTemporal(catalog.KindTime, MaxTemporalScale), scalar.UnpackTime(packed)}
		}
	}
	return Value{TypeNull, nil}
}

// getJSONNumber returns the value that stands for a document where a number is expected.
func (c *Context) getJSONNumber(v Value, typeName string) Value {
	root := v.Datum.(*JSON).GetRoot(c)
	hasValueOfText := root.Kind == binaryjson.KindInt || root.Kind == binaryjson.KindUint || root.Kind == binaryjson.KindDouble && typeName != "INTEGER"
	if v.Type.HasMixedSources && !hasValueOfText { // MySQL converts its text.
		c.Reject("a number from COALESCE or IFNULL of JSON values")
	}
	if root.Kind == binaryjson.KindTrue || root.Kind == binaryjson.KindFalse {
		return Value{TypeBoolean, NewBoolean(root.Kind == binaryjson.KindTrue)}
	}
	if root.Kind == binaryjson.KindUint && root.Bits > math.MaxInt64 && typeName == "DECIMAL" {
		c.Reject("a JSON integer of 2^63 or more as a DECIMAL")
	}
	result := c.GetJSONScalar(root)
	if text, isString := result.Datum.(string); isString {
		scanned := scanNumber(text, typeName == "INTEGER")
		if result.Datum = scanned.mantissa; scanned.exponent != "" {
			result.Datum = scanned.mantissa + "e" + scanned.exponent
		}
		if !scanned.hasTrailer && scanned.mantissa != "" {
			return result
		}
		if result.Datum = cmp.Or(result.Datum.(string), "0"); text == "" && typeName == "DOUBLE" {
			return result
		}
	} else if result.Type.IsNumber() {
		return result
	} else {
		result = Value{TypeNull, nil}
	}
	c.Warn(sqlerror.InvalidJSONValueForCast, "Invalid JSON value for CAST to %s from column ? at row %d", typeName, c.RowNumber)
	return result
}

// getJSONTemporal returns the value that stands for a document where a date or time is expected.
func (c *Context) getJSONTemporal(document *JSON) Value {
	result := c.GetJSONScalar(document.GetRoot(c))
	if duration, isTime := result.Datum.(Time); isTime && document.GetRoot(c).WrapsHours {
		result.Datum = duration % binaryjson.TimeModulus
	}
	if result.Type.Kind.IsTemporal() || result.Type.Class() == ClassString {
		return result
	}
	c.Warn(sqlerror.InvalidJSONValueForCast, "Invalid JSON value for CAST to DATE/TIME/DATETIME/TIMESTAMP from column ? at row %d", c.RowNumber)
	return Value{TypeNull, nil}
}

// JSONTypeNames lists the results of JSON_TYPE, indexed by GetJSONType.
var JSONTypeNames = [...]string{
	"NULL", "DECIMAL", "INTEGER", "UNSIGNED INTEGER", "DOUBLE", "STRING", "OBJECT", "ARRAY", "BOOLEAN",
	"DATE", "TIME", "DATETIME", "TIMESTAMP", "OPAQUE", "BIT", "BLOB",
}

// jsonTypeRanks orders values of different types, indexed by GetJSONType.
var jsonTypeRanks = [...]byte{0, 1, 1, 1, 1, 2, 3, 4, 5, 6, 7, 8, 8, 9, 9, 9}

// GetJSONType returns an index in JSONTypeNames.
func GetJSONType(node *binaryjson.Node) int {
	name := [...]string{"NULL", "BOOLEAN", "BOOLEAN", "INTEGER", "UNSIGNED INTEGER", "DOUBLE", "STRING", "OPAQUE", "ARRAY", "OBJECT"}[node.Kind]
	if node.Kind == binaryjson.KindOpaque {
		switch fieldType := node.FieldType; {
		case fieldType == binaryjson.FieldTypeDecimal:
			name = "DECIMAL"
		case fieldType == binaryjson.FieldTypeDate:
			name = "DATE"
		case fieldType == binaryjson.FieldTypeTime:
			name = "TIME"
		case fieldType == binaryjson.FieldTypeDateTime:
			name = "DATETIME"
		case fieldType == binaryjson.FieldTypeTimestamp:
			name = "TIMESTAMP"
		case fieldType == fieldTypeBit:
			name = "BIT"
		case fieldType == fieldTypeVarChar || fieldType >= fieldTypeTinyBlob && fieldType <= fieldTypeString:
			name = "BLOB"
		}
	}
	return slices.Index(JSONTypeNames[:], name)
}

// CompareJSON orders two JSON values as MySQL's comparison operators do.
func (c *Context) CompareJSON(a, b *binaryjson.Node) int {
	if order := cmp.Compare(jsonTypeRanks[GetJSONType(a)], jsonTypeRanks[GetJSONType(b)]); order != 0 {
		return order
	}
	switch a.Kind {
	case binaryjson.KindNull, binaryjson.KindTrue, binaryjson.KindFalse:
		return cmp.Compare(b.Kind, a.Kind)
	case binaryjson.KindString:
		return bytes.Compare(a.Bytes, b.Bytes)
	case binaryjson.KindArray:
		return slices.CompareFunc(a.Children, b.Children, func(a, b binaryjson.Node) int { return c.CompareJSON(&a, &b) })
	case binaryjson.KindObject:
		return cmp.Or(cmp.Compare(len(a.Children), len(b.Children)), slices.CompareFunc(a.Children, b.Children, func(a, b binaryjson.Node) int {
			return cmp.Or(bytes.Compare(a.Key, b.Key), c.CompareJSON(&a, &b))
		}))
	}
	switch left, right := c.GetJSONScalar(a), c.GetJSONScalar(b); {
	case left.IsNull() || right.IsNull():
		return cmp.Or(cmp.Compare(a.FieldType, b.FieldType), bytes.Compare(a.Bytes, b.Bytes))
	case left.Type.Class() == right.Type.Class():
		return c.Compare(left.Type, left.Datum, right.Datum)
	default:
		if order := getExactDecimal(c, left).Cmp(getExactDecimal(c, right)); order != 0 || a.Kind != binaryjson.KindDouble && b.Kind != binaryjson.KindDouble {
			return order
		}
		return cmp.Compare(c.ToDouble(left), c.ToDouble(right)) // A double such as 1e-100 underflows to the DECIMAL 0.
	}
}

// getExactDecimal is ToDecimal without a warning: a double that is too large is still beyond every DECIMAL.
func getExactDecimal(c *Context, v Value) (number Decimal) {
	c.Try(func(dryRun *Context) { number = dryRun.ToDecimal(v) })
	return number
}

// appendJSONKey orders scalars as CompareJSON does. As in MySQL's ORDER BY, arrays and objects go by size first.
func (c *Context) appendJSONKey(dst []byte, node *binaryjson.Node) []byte {
	dst = append(dst, jsonTypeRanks[GetJSONType(node)])
	scalarValue := c.GetJSONScalar(node)
	switch {
	case node.Kind == binaryjson.KindArray || node.Kind == binaryjson.KindObject:
		dst = binary.BigEndian.AppendUint32(dst, uint32(len(node.Children)))
		for i := range node.Children {
			dst = c.appendJSONKey(appendStringKey(dst, string(node.Children[i].Key), catalog.CollationBinary), &node.Children[i])
		}
		return dst
	case node.Kind == binaryjson.KindDouble:
		return appendDecimalKey(dst, strconv.FormatFloat(scalarValue.Datum.(float64)+0, 'f', -1, 64))
	case scalarValue.Type.IsNumber():
		return appendDecimalKey(dst, c.ToDecimal(scalarValue).String())
	case scalarValue.Type.Kind.IsTemporal():
		return c.AppendKey(dst, scalarValue)
	default:
		return appendStringKey(append(dst, ^byte(node.Kind), node.FieldType), string(node.Bytes), catalog.CollationBinary)
	}
}
