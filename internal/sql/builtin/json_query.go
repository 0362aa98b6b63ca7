package builtin

import (
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/jsonpath"
	"github.com/transload/transload/internal/types/sqlvalue"
)

type node = binaryjson.Node

var typeJSONResultText = sqlvalue.NewString(catalog.CollationUTF8MB4Binary, sqlvalue.CoercibilityLiteral, math.MaxUint32)

var jsonQueryDefinitions = map[string]definition{
	"json_extract":           {2, anyCount, markPartialRead(bindJSONExtract)},
	"exact temporal":         {3, 3, bindExactTemporal},
	"truncated temporal":     {2, 2, bindTruncatedTemporal},
	"untruncated json_value": {onErrorIndex + 2, onErrorIndex + 2, bindUntruncatedJSONValue},
	"json_value":             {2, onErrorIndex + 2, markPartialRead(bindJSONValue)},
	"json_schema_valid":      {2, 2, bindJSONSchemaValid},
	"json_unquote":           {1, 1, bindJSONUnquote},
	"json_quote":             {1, 1, bindJSONQuote},
	"json_valid":             {1, 1, bindJSONValid},
	"json_contains":          {2, 3, markPartialRead(bindJSONContains)},
	"json_contains_path":     {3, anyCount, markPartialRead(bindJSONContainsPath)},
	"json_overlaps":          {2, 2, bindJSONOverlaps},
	"member of":              {2, 2, bindMemberOf},
	"json_type": defineJSONProperty(1, sqlvalue.NewString(catalog.CollationUTF8MB4Binary, sqlvalue.CoercibilityLiteral, 17),
		func(n *node) datum { return sqlvalue.JSONTypeNames[sqlvalue.GetJSONType(n)] }),
	"json_depth": defineJSONProperty(1, sqlvalue.TypeSigned, func(n *node) datum { return int64(getDepth(n)) }),
	"json_length": defineJSONProperty(2, sqlvalue.TypeSigned, func(n *node) datum {
		if isContainer(n) {
			return int64(len(n.Children))
		}
		return int64(1)
	}),
	"json_keys": defineJSONProperty(2, sqlvalue.TypeJSON, func(n *node) datum {
		if n.Kind != binaryjson.KindObject {
			return nil
		}
		keys := make([]node, len(n.Children))
		for i := range keys {
			keys[i] = node{Kind: binaryjson.KindString, Bytes: n.Children[i].Key}
		}
		return sqlvalue.NewJSON(newArray(keys...))
	}),
	// "transload_json_binary" returns the stored form of a document, for an exact copy to another cluster.
	"transload_json_binary": {1, 1, func(b *binder) *Function {
		return newStrict(newBinaryType(math.MaxUint32), func(c *Call) datum { return string(c.getJSON(b.name, 0).AppendBinary(&c.Context, nil)) })
	}},
}

// markPartialRead returns bind with Function.ReadsPartOfDocument.
func markPartialRead(bind func(*binder) *Function) func(*binder) *Function {
	return func(b *binder) *Function {
		function := bind(b)
		if function != nil {
			function.ReadsPartOfDocument = true
		}
		return function
	}
}

func isContainer(n *node) bool {
	return n.Kind == binaryjson.KindArray || n.Kind == binaryjson.KindObject
}

func newArray(elements ...node) node {
	for i := range elements {
		elements[i].Key = nil
	}
	return node{Kind: binaryjson.KindArray, Children: elements}
}

// getElements returns the elements of an array, or else n as the only one.
func getElements(n *node) []node {
	if n.Kind == binaryjson.KindArray {
		return n.Children
	}
	return []node{*n}
}

func getDepth(n *node) (depth int) {
	for i := range n.Children {
		depth = max(depth, getDepth(&n.Children[i]))
	}
	return depth + 1
}

const messageInvalidJSON = `Invalid JSON text in argument %d to function %s: "%s" at position %d.`

// getJSON returns an argument that is not NULL and must be a document or its text.
func (c *Call) getJSON(name string, index int) *sqlvalue.JSON {
	v := c.get(index)
	if document, isJSON := v.Datum.(*sqlvalue.JSON); isJSON {
		return document
	}
	if !v.Type.Kind.IsString() {
		c.Fail(sqlerror.InvalidTypeForJSON, "Invalid data type for JSON data in argument %d to function %s; a JSON string or JSON type is required.", index+1, name)
		return sqlvalue.NewJSON(node{})
	}
	return deriveOnce(c, index, func() *sqlvalue.JSON {
		document, syntaxError := c.ParseJSON(v)
		if syntaxError != nil {
			c.Fail(sqlerror.InvalidJSONTextInParameter, messageInvalidJSON, index+1, name, syntaxError.Cause, syntaxError.Offset)
		}
		return document
	})
}

// getRoot returns nil if the argument is NULL.
func (c *Call) getRoot(name string, index int) *node {
	if document := c.getDocument(name, index); document != nil {
		return document.GetRoot(&c.Context)
	}
	return nil
}

// getDocument returns nil if the argument is NULL.
func (c *Call) getDocument(name string, index int) *sqlvalue.JSON {
	if c.get(index).IsNull() {
		return nil
	}
	return c.getJSON(name, index)
}

// getPath reports false if the argument is NULL or invalid.
func (c *Call) getPath(index int, mustBeSingular bool) (path jsonpath.Path, isValid bool) {
	if c.get(index).IsNull() {
		return nil, false
	}
	path = deriveOnce(c, index, func() jsonpath.Path {
		parsed, err := jsonpath.Parse([]byte(c.getUTF8(index)))
		if syntaxError := (*jsonpath.SyntaxError)(nil); errors.As(err, &syntaxError) {
			c.Fail(sqlerror.InvalidJSONPath, "Invalid JSON path expression. The error is around character position %d.", syntaxError.Offset)
		} else if mustBeSingular && !parsed.IsSingular() {
			c.Fail(sqlerror.InvalidJSONPathWildcard, "In this situation, path expressions may not contain the * and ** tokens or an array range.")
		}
		return parsed
	})
	return path, !c.HasFailed()
}

// findOne returns the value at the path in the argument at index, or the root if there is no such argument. document may be nil.
func (c *Call) findOne(document *sqlvalue.JSON, index int) *node {
	if document == nil {
		return nil
	} else if index >= c.count() {
		return document.GetRoot(&c.Context)
	}
	if path, isValid := c.getPath(index, true); isValid {
		if matches := document.Find(&c.Context, path); len(matches) > 0 {
			return matches[0]
		}
	}
	return nil
}

func defineJSONProperty(maximumCount int, resultType *sqlvalue.Type, getProperty func(*node) datum) definition {
	return definition{1, maximumCount, markPartialRead(func(b *binder) *Function {
		return newLazy(resultType, func(c *Call) datum {
			var root *node
			if document := c.getDocument(b.name, 0); b.name == "json_length" && c.count() == 2 {
				root = c.extractJSON(document)
			} else if document != nil && c.count() == 1 && b.name != "json_depth" {
				root = document.GetOutline(&c.Context)
			} else {
				root = c.findOne(document, 1)
			}
			if root == nil {
				return nil
			}
			return getProperty(root)
		})
	})}
}

// extractJSON follows the paths in all arguments but the first. It returns nil for NULL.
func (c *Call) extractJSON(document *sqlvalue.JSON) *node {
	var matches []node
	isSingular := c.count() == 2
	for i := 1; i < c.count() && document != nil; i++ {
		path, isValid := c.getPath(i, false)
		if !isValid {
			return nil
		}
		isSingular = isSingular && path.IsSingular()
		for _, match := range document.Find(&c.Context, path) {
			matches = append(matches, *match)
		}
	}
	result := newArray(matches...)
	switch {
	case len(matches) == 0:
		return nil
	case isSingular:
		return &result.Children[0]
	default:
		return &result
	}
}

func bindJSONExtract(b *binder) *Function {
	return newLazy(sqlvalue.TypeJSON, func(c *Call) datum {
		if result := c.extractJSON(c.getDocument(b.name, 0)); result != nil {
			return sqlvalue.NewJSON(*result)
		}
		return nil
	})
}

// unquoteNode returns the text of a value, without the quotes of one that prints as a string.
func (c *Call) unquoteNode(n *node) string {
	if n.Kind == binaryjson.KindString {
		return string(n.Bytes)
	}
	text := c.ToUTF8(value{Type: sqlvalue.TypeJSON, Datum: sqlvalue.NewJSON(*n)})
	if n.Kind == binaryjson.KindOpaque {
		return strings.Trim(text, `"`)
	}
	return text
}

func (c *Call) requireText(name string) bool {
	switch t := c.get(0).Type; {
	case t.Class() != sqlvalue.ClassString:
		c.Fail(sqlerror.IncorrectType, "Incorrect type for argument 1 in function %s.", name)
	case t.IsBinaryString():
		c.Fail(sqlerror.InvalidJSONCharset, "Cannot create a JSON value from a string with CHARACTER SET 'binary'.")
	}
	return !c.HasFailed()
}

func bindJSONUnquote(b *binder) *Function {
	return newStrict(typeJSONResultText, func(c *Call) datum {
		if c.get(0).Type.Class() != sqlvalue.ClassJSON {
			if text := c.getUTF8(0); !c.requireText(b.name) || len(text) < 2 || text[0] != '"' || text[len(text)-1] != '"' {
				return text
			}
		}
		return c.unquoteNode(c.getRoot(b.name, 0))
	})
}

func bindJSONQuote(b *binder) *Function {
	return newStrict(typeJSONResultText, func(c *Call) datum {
		c.requireText(b.name)
		return c.ToUTF8(value{Type: sqlvalue.TypeJSON, Datum: sqlvalue.NewJSON(c.ToJSONNode(c.get(0)))})
	})
}

func bindJSONValid(b *binder) *Function {
	if t := b.types[0]; t.MayBeBinary || t.HasMixedSources && t.Kind.IsString() {
		return b.reject("JSON_VALID of a string that may stand for a value of another type")
	}
	return newLazy(sqlvalue.TypeSigned.With(func(t *sqlvalue.Type) { t.IsBoolean = true }), func(c *Call) datum {
		switch kind := c.function.arguments[0].Type.Kind; {
		case !kind.IsString() && kind != catalog.KindJSON && kind != sqlvalue.KindNull:
			return sqlvalue.NewBoolean(false)
		case c.get(0).IsNull():
			return nil
		case !kind.IsText():
			return sqlvalue.NewBoolean(kind == catalog.KindJSON)
		}
		_, syntaxError := c.ParseJSON(c.get(0))
		return sqlvalue.NewBoolean(syntaxError == nil)
	})
}

func (c *Call) containsJSON(target, candidate *node) bool {
	if c.shouldStop() {
		return false
	}
	switch target.Kind {
	case binaryjson.KindObject:
		return candidate.Kind == binaryjson.KindObject && !slices.ContainsFunc(candidate.Children, func(member node) bool {
			index, isFound := target.FindMember(member.Key)
			return !isFound || !c.containsJSON(&target.Children[index], &member)
		})
	case binaryjson.KindArray:
		return !slices.ContainsFunc(getElements(candidate), func(searched node) bool {
			return !slices.ContainsFunc(target.Children, func(element node) bool {
				return (element.Kind == searched.Kind || searched.Kind != binaryjson.KindArray) && c.containsJSON(&element, &searched)
			})
		})
	default:
		return c.CompareJSON(target, candidate) == 0
	}
}

// newJSONPredicate returns a function that is NULL if one of its first two documents is. A third argument is a path in the first one.
func newJSONPredicate(b *binder, test func(c *Call, first, second *node) datum) *Function {
	return newLazy(sqlvalue.TypeBoolean, func(c *Call) datum {
		if document := c.getDocument(b.name, 0); document != nil {
			if second := c.getRoot(b.name, 1); second != nil {
				if first := c.findOne(document, 2); first != nil {
					return test(c, first, second)
				}
			}
		}
		return nil
	})
}

func bindJSONContains(b *binder) *Function {
	return newJSONPredicate(b, func(c *Call, target, candidate *node) datum {
		return sqlvalue.NewBoolean(c.containsJSON(target, candidate))
	})
}

func (c *Call) hasElement(array, searched *node) bool {
	return slices.ContainsFunc(getElements(array), func(element node) bool { return c.CompareJSON(&element, searched) == 0 })
}

func (c *Call) hasCommonElement(first, second []node) bool {
	if len(first) < len(second) {
		first, second = second, first
	}
	sorted := make([]*node, len(second))
	for i := range second {
		sorted[i] = &second[i]
	}
	slices.SortFunc(sorted, c.CompareJSON)
	for i := range first {
		if _, isFound := slices.BinarySearchFunc(sorted, &first[i], c.CompareJSON); isFound {
			return true
		}
	}
	return false
}

func bindJSONOverlaps(b *binder) *Function {
	return newJSONPredicate(b, func(c *Call, first, second *node) datum {
		if first.Kind != binaryjson.KindObject || second.Kind != binaryjson.KindObject {
			return sqlvalue.NewBoolean(c.hasCommonElement(getElements(first), getElements(second)))
		}
		return sqlvalue.NewBoolean(slices.ContainsFunc(first.Children, func(member node) bool {
			index, isFound := second.FindMember(member.Key)
			return isFound && c.CompareJSON(&member, &second.Children[index]) == 0
		}))
	})
}

func bindMemberOf(b *binder) *Function {
	return newStrict(sqlvalue.TypeBoolean, func(c *Call) datum {
		searched := c.ToJSONNode(c.get(0))
		return sqlvalue.NewBoolean(c.hasElement(c.getRoot(b.name, 1), &searched))
	})
}

func bindJSONContainsPath(b *binder) *Function {
	return newLazy(sqlvalue.TypeBoolean, func(c *Call) datum {
		document := c.getDocument(b.name, 0)
		if document == nil || c.get(1).IsNull() {
			return nil
		}
		needsAll := c.getSearchesAll(b.name, 1)
		for i := 2; i < c.count(); i++ {
			path, isValid := c.getPath(i, false)
			if !isValid {
				return nil
			}
			if isFound := len(document.Find(&c.Context, path)) > 0; isFound != needsAll {
				return sqlvalue.NewBoolean(isFound)
			}
		}
		return sqlvalue.NewBoolean(needsAll)
	})
}
