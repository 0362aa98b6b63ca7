package dml

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// arrayCastPattern matches the catalog's text of a multi-valued part of integers or bounded strings. Its groups are the operand, the
// type and the length.
var arrayCastPattern = regexp.MustCompile(`^cast\((.*) as (unsigned|signed|char)(?:\((\d+)\))?(?: charset \w+)? array\)$`)

var (
	jsonColumn     = catalog.Column{Type: catalog.Type{Kind: catalog.KindJSON}, Nullable: true}
	dateTimeColumn = catalog.Column{Type: catalog.Type{Kind: catalog.KindDateTime, Scale: 6}, Nullable: true}
)

// indexedExpression is a part of a functional index. MySQL rejects a row for which it fails, so a replica would stop at one.
type indexedExpression struct {
	index *catalog.Index
	// value is the whole part, or the operand of a cast to an array whose elements have typeName and length.
	value    *RowExpression
	typeName string
	length   int
}

// compileIndexedExpressions omits a part that does not compile, so that its table stays writable.
func compileIndexedExpressions(table *catalog.Table, compile func(text string) (*RowExpression, error)) (compiled []indexedExpression) {
	for _, index := range table.ListUserIndexes() {
		for _, part := range index.Parts {
			if part.Expression == "" || part.Function != "" {
				continue
			}
			added, text := indexedExpression{index: index}, part.Expression
			if match := arrayCastPattern.FindStringSubmatch(text); match != nil {
				text, added.typeName = match[1], match[2]
				added.length, _ = strconv.Atoi(match[3])
			}
			var err error
			if added.value, err = compile(text); err == nil {
				compiled = append(compiled, added)
			}
		}
	}
	return compiled
}

// checkRow evaluates the part unless before, which may be nil, has the same inputs.
func (c *indexedExpression) checkRow(ctx *expression.Context, before, row rowcodec.Row) error {
	table := c.value.table
	if before != nil && !slices.ContainsFunc(c.value.inputs, func(i int) bool { return !rowcodec.Equal(&table.Columns[i].Type, before[i], row[i]) }) {
		return nil
	}
	value, t, err := c.value.Evaluate(ctx, row)
	if c.typeName == "" {
		if err == nil {
			err = c.value.ValidateKey(ctx, value)
		}
		return cmp.Or(ddl.CheckKey(table, c.index, row, err), ddl.CheckKeyWeekFormat(c.index, ctx.DefaultWeekFormat))
	}
	if value == nil || err != nil {
		return err
	}
	encoded, err := expression.Store(ctx, expression.Destination{Column: &jsonColumn, Strict: true}, value, t)
	if err != nil {
		return err
	}
	document, err := binaryjson.Decode(encoded)
	if err != nil {
		return err
	}
	if document.Kind != binaryjson.KindArray {
		return c.checkElement(&document)
	}
	for i := 0; i < len(document.Children) && err == nil; i++ {
		err = c.checkElement(&document.Children[i])
	}
	return cmp.Or(err, c.checkArraySize(document.Children))
}

// checkArraySize enforces InnoDB's limits for the values of one row, which must fit in an undo record. They are those for a short primary key.
func (c *indexedExpression) checkArraySize(elements []binaryjson.Node) error {
	const maxIntegerCount, maxTextBytes = 1606, 5354
	newError := func(number uint16, quantity string, excess int, unit string) error {
		return sqlerror.New(number, "Exceeded max %s of values per record for multi-valued index '%s' by %d %s.", quantity, c.index.Name, excess, unit)
	}
	if excess := len(elements) - maxIntegerCount; c.typeName != "char" && excess > 0 {
		return newError(sqlerror.ExceededMultiValuedKeysNumber, "number", excess, "value(s)")
	}
	excess := -maxTextBytes
	for i := 0; i < len(elements) && c.typeName == "char"; i++ {
		excess += len(elements[i].Bytes)
	}
	if excess > 0 {
		return newError(sqlerror.ExceededMultiValuedKeysSpace, "total length", excess, "bytes")
	}
	return nil
}

// validateStoredKeys evaluates the functional indexes for a row that is about to be updated or deleted. MySQL computes them when it
// reads the row, so a strict statement fails on a value that a lenient one has stored.
func (r *Rules) validateStoredKeys(ctx *expression.Context, row rowcodec.Row) error {
	for i := range r.indexed {
		if part := &r.indexed[i]; part.typeName == "" && ctx.IsStrict {
			if err := part.checkRow(ctx, nil, row); err != nil && !sqlerror.HasNumber(err, sqlerror.NotSupportedYet) {
				return err
			}
		}
	}
	return nil
}

// ValidateKey fails in a strict write, and otherwise warns, if MySQL's hidden column for an index on e cannot store value: a date that
// sql_mode rejects, a DECIMAL that rounds out of its range, or text that exceeds MaxKeyLength.
func (e *RowExpression) ValidateKey(ctx *expression.Context, value sqlvalue.Datum) error {
	if t := e.Type(); value != nil && t.Class() == sqlvalue.ClassDateTime {
		_, err := expression.Store(ctx, expression.Destination{Column: &dateTimeColumn, Strict: ctx.IsStrict}, value, t)
		return err
	}
	if number, isDecimal := value.(sqlvalue.Decimal); isDecimal && ctx.IsStrict && e.Type().HasHiddenDigits &&
		!number.Round(int32(e.Type().Scale)).FitsDigits(e.Type().GetIntegerDigits()) {
		return sqlerror.New(sqlerror.OutOfRange, "Out of range value for a functional index")
	}
	text, isText := value.(string)
	if !isText || e.MaxKeyLength == 0 || len(text) <= e.MaxKeyLength {
		return nil
	}
	if e.Type().Collation != catalog.CollationBinary &&
		utf8.RuneCountInString(strings.TrimRight(ctx.ToUTF8(sqlvalue.Value{Type: e.Type(), Datum: value}), " ")) <= e.MaxKeyLength {
		return nil
	}
	problem := sqlerror.New(sqlerror.DataTooLong, "Data too long for a functional index of length %d", e.MaxKeyLength)
	if ctx.IsStrict {
		return problem
	}
	expression.Warn(ctx, problem)
	return nil
}

func (c *indexedExpression) checkElement(element *binaryjson.Node) (err error) {
	newError := func(number uint16, state, problem string) error {
		return &sqlerror.Error{Number: number, SQLState: state, Message: problem + " for functional index '" + c.index.Name + "'"}
	}
	text := element.Bytes
	switch element.Kind {
	case binaryjson.KindNull:
		return newError(sqlerror.InvalidJSONValueForFunctionIndex, "22018", "Invalid JSON value for CAST")
	case binaryjson.KindArray, binaryjson.KindObject:
		return newError(sqlerror.WrongMultiValuedIndexValue, "HY000", "Cannot store an array or an object in a scalar key part")
	case binaryjson.KindString:
	default:
		if text, err = element.AppendText(nil); err != nil {
			return err
		}
	}
	if c.typeName == "char" {
		if utf8.RuneCountInString(strings.TrimRight(string(text), " ")) > c.length {
			return newError(sqlerror.FunctionalIndexDataIsTooLong, "22001", "Data too long")
		}
		return nil
	}
	number, err := strconv.ParseFloat(strings.TrimSpace(string(text)), 64)
	switch {
	case element.Kind == binaryjson.KindTrue || element.Kind == binaryjson.KindFalse:
	case err != nil:
		return newError(sqlerror.InvalidJSONValueForFunctionIndex, "22018", "Invalid JSON value for CAST")
	case c.typeName == "unsigned" && (number < 0 || number > math.MaxUint64),
		c.typeName == "signed" && (math.Abs(number) > math.MaxInt64 || element.Kind == binaryjson.KindUint && element.Bits > math.MaxInt64):
		return newError(sqlerror.WarningDataOutOfRangeFunctionalIndex, "22003", "Value is out of range")
	}
	return nil
}
