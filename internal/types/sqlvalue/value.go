// Package sqlvalue implements MySQL's values: their types, their conversions, their order, and the
// rules by which they are stored in columns. It depends on no SQL engine.
//
// A conversion never returns an error. It reports to a Context, which turns warnings into errors in
// strict mode and keeps the first error; the caller checks Context.Err before it uses a result.
package sqlvalue

import (
	"slices"
	"time"
	"unsafe"

	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/decimal"
	"github.com/transload/transload/internal/types/jsonpath"
	"github.com/transload/transload/internal/types/scalar"
)

// Datum is the content of a value, as it is held in the SQL engine's rows. It is one of:
//
//	nil       NULL
//	int64     signed integers
//	uint64    unsigned integers, BIT, YEAR, the index of an ENUM, the bits of a SET
//	float64   FLOAT and DOUBLE
//	Decimal   DECIMAL, possibly with more fractional digits than its type shows
//	ScaledDecimal  DECIMAL from CASE or IF; see Value.GetExactDatum
//	string    text in the type's character set, binary strings, geometry
//	DateTime  DATE, DATETIME, and TIMESTAMP in the session's time zone
//	Time      TIME
//	*JSON     JSON
type Datum = any

// Value is a Datum with the type that gives it meaning.
type Value struct {
	Type  *Type
	Datum Datum
}

// IsNull reports whether v is NULL.
func (v Value) IsNull() bool { return v.Datum == nil }

// Decimal is an exact decimal number.
type Decimal = decimal.Decimal

// ScaledDecimal is a DECIMAL whose text has Scale fractional digits, whatever its type shows. CASE and IF
// return one: their text is that of the chosen branch, but arithmetic and stores take all computed digits.
type ScaledDecimal struct {
	Exact Decimal
	Scale int
}

// GetExactDatum returns v.Datum, with a ScaledDecimal replaced by its Decimal.
func (v Value) GetExactDatum() Datum {
	if scaled, isScaled := v.Datum.(ScaledDecimal); isScaled {
		return scaled.Exact
	}
	return v.Datum
}

// GetUnconverted returns the value from which v was converted, or else v.
func (v Value) GetUnconverted() Value {
	if v.Type.Unconverted != nil {
		return *v.Type.Unconverted
	}
	return v
}

// GetShownScale returns the count of fractional digits in the text of v, which must be an integer or DECIMAL.
func (v Value) GetShownScale() int {
	scale := min(v.Type.Scale, MaxScale)
	if !v.Type.ShowsOwnScale {
		return scale
	}
	if scaled, isScaled := v.Datum.(ScaledDecimal); isScaled {
		return scaled.Scale
	}
	return min(scale, max(-int(v.Datum.(Decimal).Exponent()), 0))
}

// Time is the content of a TIME.
type Time = time.Duration

// DateTime is a date and time in MySQL's packed form, which sorts as the values do. It can hold zero
// and invalid dates. One from a TIMESTAMP column may also have instantBits.
type DateTime int64

// Fields are the parts of a DateTime.
type Fields = scalar.DateTime

// NewDateTime packs fields.
func NewDateTime(fields Fields) DateTime { return DateTime(fields.Pack()) }

// Fields unpacks d.
func (d DateTime) Fields() Fields { return scalar.UnpackDateTime(int64(d &^ instantBits)) }

// JSON is an immutable document. A stored one is decoded on first use, so it must not be shared
// between goroutines before that.
type JSON struct {
	encoded []byte
	root    *binaryjson.Node
	// size is 0 until Size has computed it.
	size int
	// decodedByteCount sums the parts of encoded that Find has decoded.
	decodedByteCount int
}

// jsonNodeSize is the memory of one value of a decoded document, without its text.
const jsonNodeSize = int(unsafe.Sizeof(binaryjson.Node{}))

// maxUncheckedJSONSize is the length up to which the tree of a document is too small to need accounting.
const maxUncheckedJSONSize = 1 << 10

// NewJSON returns the document root, which must not be modified afterward.
func NewJSON(root binaryjson.Node) *JSON { return &JSON{root: &root} }

// GetRoot returns the tree of the document, which must not be modified.
func (j *JSON) GetRoot(c *Context) *binaryjson.Node {
	if j.root == nil {
		if len(j.encoded) > maxUncheckedJSONSize && !c.FitsMemory(j.Size()) {
			return &binaryjson.Node{}
		}
		root, err := binaryjson.Decode(j.encoded)
		c.FailWith(err)
		j.root = &root
	}
	return j.root
}

// Find returns the values that path matches, which must not be modified. It decodes only the part of a stored document that the path
// selects, until those parts add up to the whole.
func (j *JSON) Find(c *Context, path jsonpath.Path) []*binaryjson.Node {
	if j.root != nil || j.decodedByteCount >= len(j.encoded) || len(path) == 0 || !path[:1].IsSingular() {
		return path.Find(j.GetRoot(c))
	}
	part, remaining, isFound, err := path.Descend(binaryjson.NewView(j.encoded))
	if c.FailWith(err); !isFound || len(j.encoded) > maxUncheckedJSONSize && !c.FitsMemory(jsonNodeSize*part.CountValues()) {
		return nil
	}
	root, byteCount, err := part.Decode()
	c.FailWith(err)
	j.decodedByteCount += byteCount
	return remaining.Find(&root)
}

// GetOutline is GetRoot for a caller that reads of the children of the root only their number and their keys.
func (j *JSON) GetOutline(c *Context) *binaryjson.Node {
	if j.root != nil || j.decodedByteCount >= len(j.encoded) {
		return j.GetRoot(c)
	}
	view := binaryjson.NewView(j.encoded)
	if !view.IsArray() && !view.IsObject() {
		return j.GetRoot(c)
	}
	container, err := view.Open()
	if c.FailWith(err); len(j.encoded) > maxUncheckedJSONSize && !c.FitsMemory(jsonNodeSize*container.Count) {
		return &binaryjson.Node{}
	}
	root, byteCount, err := container.DecodeOutline()
	c.FailWith(err)
	j.decodedByteCount += byteCount
	return &root
}

// GetCurrentSize is Size without the tree of a document that has not been decoded.
func (j *JSON) GetCurrentSize() int {
	if j.root == nil {
		return len(j.encoded)
	}
	return j.Size()
}

// AppendBinary appends the binary form of the document.
func (j *JSON) AppendBinary(c *Context, dst []byte) []byte {
	if len(j.encoded) > 0 {
		return append(dst, j.encoded...)
	}
	encoded, err := binaryjson.Append(dst, j.GetRoot(c))
	c.failJSON(err)
	return encoded
}

// Size returns the approximate memory that the document retains once it is decoded.
func (j *JSON) Size() int {
	switch {
	case j.size > 0:
	case len(j.encoded) == 0 && j.root != nil:
		j.size = getTreeSize(j.root)
	default:
		j.size = len(j.encoded) + jsonNodeSize*binaryjson.CountValues(j.encoded)
	}
	return j.size
}

// Detach returns an equal document that keeps no enclosing document alive.
func (j *JSON) Detach() *JSON {
	if len(j.encoded) > 0 || j.root == nil {
		return j
	}
	return NewJSON(cloneNodeWithText(*j.root))
}

func cloneNodeWithText(node binaryjson.Node) binaryjson.Node {
	node.Key, node.Bytes, node.Children = slices.Clone(node.Key), slices.Clone(node.Bytes), slices.Clone(node.Children)
	for i := range node.Children {
		node.Children[i] = cloneNodeWithText(node.Children[i])
	}
	return node
}

func getTreeSize(node *binaryjson.Node) int {
	size := jsonNodeSize + len(node.Key) + len(node.Bytes)
	for i := range node.Children {
		size += getTreeSize(&node.Children[i])
	}
	return size
}

// NewBoolean returns 1 or 0.
func NewBoolean(isTrue bool) Datum {
	if isTrue {
		return int64(1)
	}
	return int64(0)
}
