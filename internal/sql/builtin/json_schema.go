package builtin

import (
	"bytes"
	"math"
	"slices"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/decimal"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// jsonSchema is a compiled schema of draft 4, the version that MySQL implements.
type jsonSchema struct {
	// negation accepts what the schema rejects. Below "not", the validator does not keep an error for each value and subschema.
	negation       *jsonschema.Schema
	hasIntegerType bool
}

func bindJSONSchemaValid(b *binder) *Function {
	return newStrict(sqlvalue.TypeBoolean, func(c *Call) datum {
		schema := deriveOnce(c, 0, func() jsonSchema { return c.compileJSONSchema(c.getRoot(b.name, 0)) })
		root := c.getRoot(b.name, 1)
		if c.HasFailed() {
			return nil
		}
		hasWholeDouble := false
		document := c.decodeJSON(root, func(n *node) bool {
			switch number := c.GetJSONScalar(n).Datum.(type) {
			case float64:
				hasWholeDouble = hasWholeDouble || number == math.Trunc(number)
			case decimal.Decimal: // MySQL validates the document's text, in which a fraction makes it a double.
				text, _ := n.AppendText(nil) // decodeJSON reports this error.
				hasWholeDouble = hasWholeDouble || bytes.ContainsRune(text, '.') && number.Equal(number.Floor())
			}
			return true
		})
		isValid := c.evaluateInterruptibly(func() bool { return schema.negation.Validate(document) != nil })
		if isValid && hasWholeDouble && schema.hasIntegerType { // The validator takes 1.0 for an integer, and MySQL does not.
			return c.Reject("JSON_SCHEMA_VALID of a schema with the type integer and a number such as 1.0")
		}
		return sqlvalue.NewBoolean(isValid)
	})
}

func (c *Call) compileJSONSchema(root *node) (schema jsonSchema) {
	const location = "urn:schema"
	if root == nil || root.Kind != binaryjson.KindObject {
		c.Fail(sqlerror.InvalidJSONType, "Invalid JSON type in argument 1 to function json_schema_valid; an object is required.")
		return schema
	}
	definition := c.decodeJSON(root, func(n *node) bool {
		if n.Kind != binaryjson.KindString {
			return true
		}
		if string(n.Key) == "$ref" { // References can name files, and can make the time of a validation exponential.
			c.Reject("$ref in a JSON schema")
		}
		schema.hasIntegerType = schema.hasIntegerType || string(n.Bytes) == "integer"
		return !slices.Contains([]string{"$schema", "id", "format"}, string(n.Key)) // MySQL ignores these.
	})
	if c.HasFailed() {
		return schema
	}
	compiler := jsonschema.NewCompiler()
	compiler.DefaultDraft(jsonschema.Draft4)
	compiler.UseLoader(jsonschema.SchemeURLLoader{})
	applyMySQLSchemaRules(compiler, definition)
	err := compiler.AddResource(location, map[string]any{"not": definition})
	if err == nil {
		schema.negation, err = compiler.Compile(location)
	}
	if err != nil {
		c.Reject("a JSON schema that is invalid in draft 4")
	}
	return schema
}

// decodeJSON returns n in the types of encoding/json. It calls visit for each value, and omits the members for which that returns false.
func (c *Call) decodeJSON(n *node, visit func(*node) bool) any {
	switch visit(n); n.Kind {
	case binaryjson.KindObject:
		members := make(map[string]any, len(n.Children))
		for i := range n.Children {
			if child := &n.Children[i]; visit(child) {
				members[string(child.Key)] = c.decodeJSON(child, visit)
			}
		}
		return members
	case binaryjson.KindArray:
		visitElement := visit
		if string(n.Key) == "enum" { // The elements are data, in which no member is a keyword.
			visitElement = func(n *node) bool { visit(n); return true }
		}
		elements := make([]any, len(n.Children))
		for i := range elements {
			elements[i] = c.decodeJSON(&n.Children[i], visitElement)
		}
		return elements
	default:
		text, err := n.AppendText(nil)
		c.FailWith(err)
		scalar, err := jsonschema.UnmarshalJSON(bytes.NewReader(text))
		c.FailWith(err)
		return scalar
	}
}
