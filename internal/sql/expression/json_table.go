package expression

import (
	"cmp"
	"strings"
	"unicode"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/jsonpath"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// JSONTable is the definition of a JSON_TABLE.
type JSONTable struct {
	Root JSONTableLevel
	// Columns includes those of nested levels, in the order of the text.
	Columns []JSONTableColumn
}

// JSONTableLevel is a path with its COLUMNS clause.
type JSONTableLevel struct {
	Path          jsonpath.Path
	ColumnIndexes []int
	Nested        []JSONTableLevel
}

// JSONTableColumn is a column of a JSON_TABLE. One FOR ORDINALITY is a signed BIGINT.
type JSONTableColumn struct {
	catalog.Column
	IsOrdinal, TestsExistence bool
	Path                      jsonpath.Path
	OnEmpty, OnError          JSONTableFallback
}

// JSONTableFallback is an ON EMPTY or ON ERROR clause.
type JSONTableFallback struct {
	Fails bool
	Value sqlvalue.Datum
}

// VisitRows calls visit for each row that the table has for document, after storing its values in the registers of output.
func (t *JSONTable) VisitRows(ctx *Context, document Expression, output []*Column, visit func() error) error {
	value, err := EvaluateValue(ctx, document)
	if value.Datum == nil || err != nil {
		return err
	}
	parsed, isParsed := value.Datum.(*sqlvalue.JSON)
	if !isParsed {
		if value.Type.Class() != sqlvalue.ClassString {
			return sqlerror.New(sqlerror.InvalidTypeForJSON, "Invalid data type for JSON data in argument 1 to function json_table; a JSON string or JSON type is required.")
		}
		var syntaxError *binaryjson.SyntaxError
		if parsed, syntaxError = ctx.ParseJSON(value); syntaxError != nil {
			ctx.Fail(sqlerror.InvalidJSONTextInParameter, "Invalid JSON text in argument 1 to function json_table: %v", syntaxError)
		}
		if ctx.HasFailed() {
			return ctx.TakeError()
		}
	}
	root := parsed.GetRoot(&ctx.Environment.Context)
	if ctx.HasFailed() {
		return ctx.TakeError()
	}
	for _, column := range output {
		ctx.Registers[column.ID] = nil
	}
	_, err = t.visitLevel(ctx, &t.Root, root, output, visit)
	return err
}

// visitLevel visits the rows of each match of level in parent. Its nested levels give theirs one after another, or else it gives one
// row in which their columns are NULL.
func (t *JSONTable) visitLevel(ctx *Context, level *JSONTableLevel, parent *binaryjson.Node, output []*Column, visit func() error) (hasRows bool, err error) {
	matches := level.Path.Find(parent)
	for ordinal, match := range matches {
		for _, index := range level.ColumnIndexes {
			if ctx.Registers[output[index].ID], err = t.Columns[index].evaluate(ctx.State, match, ordinal); err != nil {
				return false, err
			}
		}
		hasNestedRows := false
		for i := 0; i < len(level.Nested) && err == nil; i++ {
			hasRows, err = t.visitLevel(ctx, &level.Nested[i], match, output, visit)
			hasNestedRows = hasNestedRows || hasRows
		}
		if err == nil && !hasNestedRows {
			err = cmp.Or(visit(), ctx.CheckProgress())
		}
		if err != nil {
			return false, err
		}
	}
	for _, index := range level.ColumnIndexes {
		ctx.Registers[output[index].ID] = nil
	}
	return len(matches) > 0, nil
}

func (c *JSONTableColumn) evaluate(state *State, element *binaryjson.Node, index int) (sqlvalue.Datum, error) {
	if c.IsOrdinal {
		return int64(index + 1), nil
	}
	var value *binaryjson.Node
	switch matches := c.Path.Find(element); {
	case c.TestsExistence:
		value = &binaryjson.Node{Kind: binaryjson.KindInt, Bits: uint64(min(len(matches), 1))}
	case len(matches) == 0 && c.OnEmpty.Fails:
		return nil, sqlerror.New(sqlerror.MissingJSONTableValue, "Missing value for JSON_TABLE column '%s'", c.Name)
	case len(matches) == 0:
		return c.OnEmpty.Value, nil
	case len(matches) == 1:
		value = matches[0]
	default:
		value = &binaryjson.Node{Kind: binaryjson.KindArray}
		for _, match := range matches {
			value.Children = append(value.Children, *match)
		}
	}
	datum, err := c.Convert(state, value)
	if err != nil && !c.OnError.Fails && !sqlerror.HasNumber(err, sqlerror.NotSupportedYet) && !sqlerror.HasNumber(err, sqlerror.CapacityExceeded) {
		return c.OnError.Value, nil
	}
	return datum, err
}

// Convert fails for a value that a strict INSERT would not store.
func (c *JSONTableColumn) Convert(state *State, node *binaryjson.Node) (sqlvalue.Datum, error) {
	if number := int64(node.Bits); node.Kind == binaryjson.KindInt && c.Type.Kind.IsInteger() && !c.Type.Unsigned {
		if minimum, maximum := rowcodec.GetIntegerRange(&c.Type); number >= minimum && number <= int64(maximum) {
			return number, nil
		}
	}
	detached := *node
	detached.Key = nil
	dryRun := sqlvalue.Context{Settings: state.Settings, Now: state.Now, IsStrict: true, RowNumber: 1, CheckMemory: state.CheckMemory}
	value := sqlvalue.Value{Type: sqlvalue.TypeJSON, Datum: sqlvalue.NewJSON(detached)}
	switch kind := c.Type.Kind; {
	case node.Kind == binaryjson.KindNull:
		return nil, nil
	case kind == catalog.KindJSON:
		return cloneContent(value.Datum), nil
	case node.Kind == binaryjson.KindArray || node.Kind == binaryjson.KindObject:
		return nil, sqlerror.New(sqlerror.WrongJSONTableValue, "Can't store an array or an object in the scalar JSON_TABLE column '%s'", c.Name)
	case (kind == catalog.KindDouble || kind == catalog.KindFloat) && node.Kind == binaryjson.KindString && len(node.Bytes) == 0:
		return float64(0), nil
	case kind.IsNumeric():
	case node.Kind == binaryjson.KindString, node.Kind == binaryjson.KindOpaque && kind.IsTemporal() && dryRun.GetJSONScalar(node).Type.Kind.IsTemporal():
		value = dryRun.GetJSONScalar(node)
	case kind.IsTemporal() && dryRun.GetJSONScalar(node).Type.IsNumber(): // MySQL parses the text of the number.
		text := dryRun.ToUTF8(value)
		if kind == catalog.KindTime && strings.Contains(text, "e") || kind != catalog.KindTime && text == "0" && !dryRun.Mode.NoZeroDate {
			return nil, sqlerror.NewUnsupported("the number %s in the %s column '%s' of JSON_TABLE", text, kind, c.Name)
		}
		value = sqlvalue.Value{Type: sqlvalue.TypeJSONText, Datum: text}
	case kind.IsTemporal():
		return nil, sqlerror.New(sqlerror.InvalidJSONValueForCast, "Invalid JSON value for CAST to DATE/TIME/DATETIME/TIMESTAMP from column %s at row 1", c.Name)
	case !kind.IsString():
		return nil, sqlerror.NewUnsupported("a JSON value other than a string in the %s column '%s' of JSON_TABLE", kind, c.Name)
	case node.Kind == binaryjson.KindOpaque:
		value = sqlvalue.Value{Type: GetTextType(catalog.CollationDefault, sqlvalue.CoercibilityLiteral), Datum: strings.Trim(dryRun.ToUTF8(value), `"`)}
	}
	// MySQL keeps some of the dates that strict mode rejects for their trailing text.
	if text, isText := value.Datum.(string); isText && c.Type.Kind.IsTemporal() && strings.TrimRightFunc(text, unicode.IsLetter) != text &&
		strings.IndexFunc(text, unicode.IsDigit) == 0 {
		return nil, sqlerror.NewUnsupported("text after a date or time in the column '%s' of JSON_TABLE", c.Name)
	}
	cell := dryRun.Store(nil, &c.Column, value)
	if err := dryRun.Err(); err != nil {
		return nil, err
	}
	return state.Decode(&c.Type, cell)
}
