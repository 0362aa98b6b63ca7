package ddl

import (
	"bytes"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl/convert"
	"github.com/transload/transload/internal/sql/ddl/syntax"
	"github.com/transload/transload/internal/types/rowcodec"
)

func hasCurrentTimestamp(t *catalog.Type, scale int) bool {
	return (t.Kind == catalog.KindDateTime || t.Kind == catalog.KindTimestamp) && t.Scale == scale
}

func (p *planner) failInvalidDefault(column *catalog.Column) {
	p.fail(sqlerror.InvalidDefault, "Invalid default value for '%s'", column.Name)
}

// resolveDefault returns the default of column, or nil if MySQL ignores the clause.
func (b *tableBuilder) resolveDefault(column *catalog.Column, written *syntax.Default) *catalog.Default {
	literal := written.Literal
	switch {
	case column.Generated != nil:
		b.fail(sqlerror.WrongUsage, "Incorrect usage of DEFAULT and generated column")
	case literal != nil && literal.Kind == syntax.LiteralNull:
		if column.AutoIncrement {
			return nil
		}
		if !column.Nullable {
			b.failInvalidDefault(column)
		}
		return &catalog.Default{}
	case column.AutoIncrement, literal != nil && literal.IsTemporal() && b.session.isClient():
		b.failInvalidDefault(column)
	case written.Expression != nil:
		return &catalog.Default{Expression: written.Expression.Text}
	case written.TimestampScale != nil:
		if !hasCurrentTimestamp(&column.Type, *written.TimestampScale) {
			b.failInvalidDefault(column)
		}
		return &catalog.Default{CurrentTimestamp: true}
	case column.Type.Kind == catalog.KindBit && literal.Kind == syntax.LiteralBinary && literal.Text == "" && b.session.isClient():
		b.failInvalidDefault(column)
	case column.Type.Kind.IsLargeObject() && literal.Text == "":
		b.failIfStrict(sqlerror.BlobCannotHaveDefault, "BLOB, TEXT, GEOMETRY or JSON column '%s' can't have a default value", column.Name)
	case column.Type.Kind.IsLargeObject():
		b.fail(sqlerror.BlobCannotHaveDefault, "BLOB, TEXT, GEOMETRY or JSON column '%s' can't have a default value", column.Name)
	case column.Type.Kind.HasLabels() && b.session.isClient() && isInteger(literal.Text) && !slices.Contains(column.Type.Labels, literal.Text):
		b.failInvalidDefault(column)
	case column.Type.Kind.HasLabels() && literal.Kind == syntax.LiteralExact:
		// A number is the index of a label, or the bits of a SET.
		number, err := strconv.ParseUint(literal.Text, 10, 64)
		value := rowcodec.AppendUint(nil, &column.Type, number)
		if _, rangeErr := rowcodec.AppendText(nil, &column.Type, value); err != nil || rangeErr != nil ||
			rowcodec.DecodeUint(&column.Type, value) != number || (number == 0 && column.Type.Kind == catalog.KindEnum) {
			b.failInvalidDefault(column)
		}
		return &catalog.Default{Value: value}
	default:
		from, value := getLiteralValue(&column.Type, literal)
		return &catalog.Default{Value: b.convertDefault(column, from, value)}
	}
	return nil
}

func isInteger(text string) bool {
	_, err := strconv.ParseUint(text, 10, 64)
	return err == nil
}

// convertDefault stores a constant in column, which MySQL does strictly whatever the sql_mode.
func (b *tableBuilder) convertDefault(column *catalog.Column, from *catalog.Type, value rowcodec.Value) rowcodec.Value {
	mode := b.session.GetConversionMode()
	if !mode.Strict || !b.session.isClient() {
		mode.NoZeroDate, mode.NoZeroInDate, mode.AllowInvalidDates = false, false, mode.AllowInvalidDates || !b.session.isClient()
	}
	mode.Strict = true
	converted, err := convert.New(column, from, mode).StoreDefault(value)
	if sqlerror.HasNumber(err, sqlerror.NotSupportedYet) {
		b.failWith(err)
	} else if err != nil {
		b.failInvalidDefault(column)
	}
	return converted
}

// checkDateDefaults rejects a copied default that is invalid in the session's sql_mode.
func (p *planner) checkDateDefaults(table *catalog.Table) {
	b := tableBuilder{planner: p}
	for _, column := range table.Columns {
		if t := &column.Type; t.Kind.IsTemporal() && column.Default != nil && column.Default.Value != nil && p.session.isClient() {
			text, _ := rowcodec.AppendText(nil, t, column.Default.Value)
			if t.Kind == catalog.KindTimestamp { // The text is in UTC.
				t.Kind = catalog.KindDateTime
			}
			from, value := getLiteralValue(t, &syntax.Literal{Kind: syntax.LiteralString, Text: string(text)})
			b.convertDefault(&column, from, value)
		}
	}
}

// getLiteralValue returns literal with the type that it has when it is assigned to target.
func getLiteralValue(target *catalog.Type, literal *syntax.Literal) (*catalog.Type, rowcodec.Value) {
	text := literal.Text
	isBinary := literal.Kind == syntax.LiteralBinary
	switch {
	case isBinary && (target.Kind.IsString() || target.Kind.HasLabels()):
	case isBinary, literal.Kind == syntax.LiteralString && target.Kind == catalog.KindBit:
		text = new(big.Int).SetBytes([]byte(text)).String()
		fallthrough
	case literal.Kind == syntax.LiteralExact:
		integer, fraction, _ := strings.Cut(strings.TrimPrefix(text, "-"), ".")
		for _, t := range []*catalog.Type{
			{Kind: catalog.KindBigInt}, {Kind: catalog.KindBigInt, Unsigned: true},
			{Kind: catalog.KindDecimal, Precision: min(len(integer)+len(fraction), 81), Scale: min(len(fraction), 80)},
		} {
			if value, err := rowcodec.ParseText(nil, t, []byte(text)); err == nil {
				return t, value
			}
		}
	case literal.Kind == syntax.LiteralFloat:
		if number, err := strconv.ParseFloat(text, 64); err == nil {
			t := &catalog.Type{Kind: catalog.KindDouble}
			return t, rowcodec.AppendFloat(nil, t, number)
		}
	}
	t := &catalog.Type{Kind: catalog.KindText, Length: catalog.LongBlobLength, Collation: literal.Collation}
	switch literal.Collation {
	case 0:
		t.Collation = catalog.CollationDefault
	case catalog.CollationBinary:
		t.Kind = catalog.KindBlob
	}
	return t, []byte(text)
}

// RoundFloatDefaults returns the next version of table after MySQL has read its definition back, or nil
// if that changes nothing. MySQL keeps a default as text, which has six digits for a FLOAT, and reads it
// in ALTER TABLE (unless it only renames the table), CREATE TABLE ... LIKE and OPTIMIZE TABLE.
func RoundFloatDefaults(table *catalog.Table) *catalog.Table {
	var rounded *catalog.Table
	for columnIndex, column := range table.Columns {
		if column.Type.Kind != catalog.KindFloat || column.Default == nil || column.Default.Value == nil {
			continue
		}
		text, _ := rowcodec.AppendText(nil, &column.Type, column.Default.Value)
		value, err := rowcodec.ParseText(nil, &column.Type, text)
		if err != nil || bytes.Equal(value, column.Default.Value) {
			continue
		}
		if rounded == nil {
			rounded = copyTable(table)
			rounded.Columns = slices.Clone(table.Columns)
		}
		rounded.Columns[columnIndex].Default = &catalog.Default{Value: value}
	}
	return rounded
}
