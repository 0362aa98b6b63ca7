package mysqlcompat

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/transload/transload/internal/rowcodec/binaryjson"
	"github.com/transload/transload/internal/rowcodec/scalar"
	"github.com/transload/transload/internal/sqlerror"
)

// storedJSON is a document in MySQL's binary form. It keeps its exact bytes unless a function computes a new document.
type storedJSON struct{ encoded []byte }

// Clone implements sql.JSONWrapper. Callers modify only the result of ToInterface, which is built anew by each call.
func (j *storedJSON) Clone(ctx context.Context) sql.JSONWrapper {
	if value, err := j.ToInterface(ctx); err == nil {
		return types.JSONDocument{Val: value}
	}
	return j
}

// ToInterface implements sql.JSONWrapper.
func (j *storedJSON) ToInterface(context.Context) (any, error) {
	node, err := binaryjson.Decode(j.encoded)
	if err != nil {
		return nil, err
	}
	return convertJSONNode(&node)
}

// Size implements Sizer.
func (j *storedJSON) Size() int { return len(j.encoded) }

func convertJSONNode(node *binaryjson.Node) (value any, err error) {
	switch node.Kind {
	case binaryjson.KindNull:
		return nil, nil
	case binaryjson.KindTrue, binaryjson.KindFalse:
		return node.Kind == binaryjson.KindTrue, nil
	case binaryjson.KindInt:
		return int64(node.Bits), nil
	case binaryjson.KindUint:
		return node.Bits, nil
	case binaryjson.KindDouble:
		return math.Float64frombits(node.Bits), nil
	case binaryjson.KindString:
		return string(node.Bytes), nil
	case binaryjson.KindArray:
		array := make([]any, len(node.Children))
		for i := 0; i < len(array) && err == nil; i++ {
			array[i], err = convertJSONNode(&node.Children[i])
		}
		return array, err
	case binaryjson.KindObject:
		object := make(map[string]any, len(node.Children))
		for i := 0; i < len(node.Children) && err == nil; i++ {
			object[string(node.Children[i].Key)], err = convertJSONNode(&node.Children[i])
		}
		return object, err
	default:
		if node.FieldType == binaryjson.FieldTypeDecimal && len(node.Bytes) > 2 {
			return decodeDecimal(node.Bytes[2:], int(node.Bytes[0]), int(node.Bytes[1]))
		}
		text, err := node.AppendText(nil)
		if err != nil {
			return nil, err
		}
		return string(text[1 : len(text)-1]), nil
	}
}

// EncodeJSON returns the binary form of a document.
func EncodeJSON(ctx context.Context, document sql.JSONWrapper) ([]byte, error) {
	if stored, ok := document.(*storedJSON); ok {
		return stored.encoded, nil
	}
	node, err := buildJSONNode(ctx, document, 0)
	if err != nil {
		return nil, err
	}
	encoded, err := binaryjson.Append(nil, &node)
	return encoded, convertJSONError(err, "")
}

func buildJSONNode(ctx context.Context, value any, depth int) (node binaryjson.Node, err error) {
	if depth > binaryjson.MaxDepth {
		return node, convertJSONError(binaryjson.ErrTooDeep, "")
	}
	switch value := value.(type) {
	case nil:
	case *storedJSON:
		return binaryjson.Decode(value.encoded)
	case sql.JSONWrapper:
		content, err := value.ToInterface(ctx)
		if err != nil {
			return node, err
		}
		return buildJSONNode(ctx, content, depth)
	case bool:
		if node.Kind = binaryjson.KindFalse; value {
			node.Kind = binaryjson.KindTrue
		}
	case float32, float64:
		node.Kind, node.Bits = binaryjson.KindDouble, math.Float64bits(toDouble(nil, value, nil))
	case *apd.Decimal:
		scale := max(int(-value.Exponent), 0)
		precision := max(int(value.NumDigits())+max(int(value.Exponent), 0), scale+1)
		node.Kind, node.FieldType = binaryjson.KindOpaque, binaryjson.FieldTypeDecimal
		node.Bytes, _, err = scalar.AppendDecimal([]byte{byte(precision), byte(scale)}, value.Append(nil, 'f'), precision, scale)
	case time.Time:
		node.Kind, node.Bytes = binaryjson.KindString, newDateTime(value).AppendDateTimeText(nil, maxTemporalScale)
	case []any:
		node.Kind, node.Children = binaryjson.KindArray, make([]binaryjson.Node, len(value))
		for i := 0; i < len(value) && err == nil; i++ {
			node.Children[i], err = buildJSONNode(ctx, value[i], depth+1)
		}
	case map[string]any:
		for key, member := range value {
			child, err := buildJSONNode(ctx, member, depth+1)
			if err != nil {
				return node, err
			}
			child.Key = viewBytes(key)
			node.Children = append(node.Children, child)
		}
		node.Kind, node.Children = binaryjson.KindObject, binaryjson.SortMembers(node.Children)
	default:
		if number, ok := asInteger(value); !ok {
			node.Kind = binaryjson.KindString
			node.Bytes, err = appendText(ctx, nil, value, nil)
		} else if node.Kind, node.Bits = binaryjson.KindInt, number.bits; number.isLarge {
			node.Kind = binaryjson.KindUint
		}
	}
	return node, err
}

// convertJSONError gives MySQL's number to an error of package binaryjson. target names the column being assigned.
func convertJSONError(err error, target string) error {
	if syntaxError, ok := errors.AsType[*binaryjson.SyntaxError](err); ok {
		return sqlerror.New(sqlerror.InvalidJSONText, `Invalid JSON text: "%s" at position %d in value for column '%s'.`,
			syntaxError.Cause, syntaxError.Offset, target)
	}
	switch {
	case errors.Is(err, binaryjson.ErrTooDeep):
		return sqlerror.New(3157, "The JSON document exceeds the maximum depth.")
	case errors.Is(err, binaryjson.ErrKeyTooLong):
		return sqlerror.New(3151, "The JSON object contains a key name that is too long.")
	}
	return err
}
