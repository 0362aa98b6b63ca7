package mysqlcompat

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/rowcodec"
	"github.com/transload/transload/internal/rowcodec/binaryjson"
	"github.com/transload/transload/internal/sqlerror"
)

// Comparator orders the values of a left and a right expression by MySQL's rules. Filters, index ranges, sorting, grouping and
// hash joins all derive from it, so they agree. Text is compared with the weights that index keys use.
type Comparator struct {
	class       class
	left, right sql.Type
	// text describes the strings of classString.
	text catalog.Type
}

// NewComparator returns the comparator for left and right, which are not rows. operation names it in errors.
func NewComparator(ctx *sql.Context, operation string, left, right sql.Expression) (comparator Comparator, err error) {
	comparator = Comparator{left: left.Type(ctx), right: right.Type(ctx)}
	if comparator.class = chooseClass(classify(comparator.left), classify(comparator.right)); comparator.class == classString {
		comparator.text.Kind = catalog.KindVarChar
		if comparator.text.Collation, err = resolveCollation(ctx, operation, left, right); comparator.text.Collation == catalog.CollationBinary {
			comparator.text.Kind = catalog.KindVarBinary
		}
	}
	return comparator, err
}

// newOrdering returns the comparator that sorts and groups the values of e. ENUM and SET sort by their numbers.
func newOrdering(ctx *sql.Context, e sql.Expression) Comparator {
	comparator, _ := NewComparator(ctx, "", e, e) // An expression's collation never conflicts with itself.
	if hasLabels(comparator.left) {
		comparator.class = classInteger
	}
	return comparator
}

// chooseClass deviates from MySQL in one case: MySQL compares an exact number with a string as DOUBLE, unless the string is a
// constant that fits the column. Comparing as DECIMAL gives the same result in both cases up to 2^53.
func chooseClass(left, right class) class {
	low, high := min(left, right), max(left, right)
	switch {
	case low == classNull, low == high:
		return high
	case high == classString && low != classDouble:
		return classDecimal
	case high == classString:
		return classDouble
	case low == classDateTime && high == classTime:
		return classDateTime
	}
	return high
}

// Compare orders two values that are not NULL.
func (c *Comparator) Compare(ctx *sql.Context, left, right any) (int, error) {
	switch c.class {
	case classInteger:
		return toInteger(ctx, left, c.left).compare(toInteger(ctx, right, c.right)), nil
	case classDecimal:
		return toDecimal(ctx, left, c.left).Cmp(toDecimal(ctx, right, c.right)), nil
	case classDouble:
		return cmp.Compare(toDouble(ctx, left, c.left), toDouble(ctx, right, c.right)), nil
	case classString:
		if left, ok := left.(string); ok && left == right {
			return 0, nil
		}
	default:
	}
	var leftBuffer, rightBuffer [128]byte
	leftKey, err := c.appendKey(ctx, leftBuffer[:0], left, c.left)
	if err != nil {
		return 0, err
	}
	rightKey, err := c.appendKey(ctx, rightBuffer[:0], right, c.right)
	return bytes.Compare(leftKey, rightKey), err
}

// appendKey appends bytes that order as Compare orders the values, with NULL first. No key is a prefix of another.
func (c *Comparator) appendKey(ctx *sql.Context, dst []byte, value any, t sql.Type) ([]byte, error) {
	if value == nil {
		return append(dst, 0), nil
	}
	dst = append(dst, 1)
	switch c.class {
	case classInteger:
		number := toInteger(ctx, value, t)
		if !number.isNegative() {
			dst[len(dst)-1]++
		}
		return binary.BigEndian.AppendUint64(dst, number.bits), nil
	case classDecimal:
		return appendDecimalKey(dst, toDecimal(ctx, value, t)), nil
	case classDouble:
		number := toDouble(ctx, value, t)
		if number < 0 {
			return binary.BigEndian.AppendUint64(dst, ^math.Float64bits(number)), nil
		}
		return binary.BigEndian.AppendUint64(dst, math.Float64bits(number)|1<<63), nil
	case classDateTime:
		input, ok := toDateTime(ctx, value, t)
		if !ok && classify(t) == classString {
			text, _ := appendText(ctx, nil, value, t)
			return nil, sqlerror.New(1525, "Incorrect DATETIME value: '%.128s'", text)
		}
		return binary.BigEndian.AppendUint64(dst, uint64(input.Pack())), nil
	case classTime:
		duration, _ := toTime(ctx, value, t)
		return binary.BigEndian.AppendUint64(dst, uint64(duration)^1<<63), nil
	case classJSON:
		node, err := buildJSONNode(ctx, value, 0)
		if err != nil {
			return nil, err
		}
		return appendJSONKey(dst, &node)
	default:
		text, _, err := encodeText(ctx, cmp.Or(c.text.Collation, catalog.CollationBinary), value, t)
		if text == nil {
			text = []byte{}
		}
		return rowcodec.AppendSortKey(dst, &c.text, text), err
	}
}

func appendDecimalKey(dst []byte, decimal *apd.Decimal) []byte {
	dst = append(dst, byte(1+decimal.Sign()))
	if decimal.IsZero() {
		return dst
	}
	start := len(dst)
	dst = binary.BigEndian.AppendUint32(dst, uint32(decimal.NumDigits()+int64(decimal.Exponent))^1<<31)
	dst = append(bytes.TrimRight(decimal.Coeff.Append(dst, 10), "0"), 0)
	if decimal.Negative {
		invertBytes(dst[start:])
	}
	return dst
}

func invertBytes(key []byte) {
	for i := range key {
		key[i] = ^key[i]
	}
}

// appendJSONKey follows MySQL's precedence of JSON types: null, numbers, strings, objects, arrays, booleans.
func appendJSONKey(dst []byte, node *binaryjson.Node) (key []byte, err error) {
	binaryType := catalog.Type{Kind: catalog.KindVarBinary}
	switch node.Kind {
	case binaryjson.KindNull:
		return append(dst, 1), nil
	case binaryjson.KindFalse:
		return append(dst, 6), nil
	case binaryjson.KindTrue:
		return append(dst, 7), nil
	case binaryjson.KindObject, binaryjson.KindArray:
		if dst = append(dst, 4); node.Kind == binaryjson.KindArray {
			dst[len(dst)-1]++
		}
		for i := 0; i < len(node.Children) && err == nil; i++ {
			dst, err = appendJSONKey(rowcodec.AppendSortKey(append(dst, 1), &binaryType, node.Children[i].Key), &node.Children[i])
		}
		return append(dst, 0), err
	default:
		value, err := convertJSONNode(node)
		if text, ok := value.(string); ok {
			return rowcodec.AppendSortKey(append(dst, 3), &binaryType, viewBytes(text)), nil
		}
		return appendDecimalKey(append(dst, 2), toDecimal(nil, value, types.JSON)), err
	}
}

// keyEncoder builds the key of a list of expressions.
type keyEncoder struct {
	expressions []sql.Expression
	comparators []Comparator
	// descending is nil if all parts ascend.
	descending []bool
}

func newKeyEncoder(ctx *sql.Context, expressions []sql.Expression) *keyEncoder {
	encoder := &keyEncoder{expressions: expressions, comparators: make([]Comparator, len(expressions))}
	for i, e := range expressions {
		encoder.comparators[i] = newOrdering(ctx, e)
	}
	return encoder
}

func (e *keyEncoder) appendKey(ctx *sql.Context, dst []byte, row sql.Row) ([]byte, error) {
	for i, part := range e.expressions {
		value, err := part.Eval(ctx, row)
		if err != nil {
			return nil, err
		}
		start := len(dst)
		if dst, err = e.comparators[i].appendKey(ctx, dst, value, e.comparators[i].left); err != nil {
			return nil, err
		}
		if e.descending != nil && e.descending[i] {
			invertBytes(dst[start:])
		}
	}
	return dst, nil
}
