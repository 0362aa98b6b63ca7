package ddl

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl/syntax"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/scalar"
)

// MySQL compares the result of a partitioning expression as an integer, and a bound of RANGE COLUMNS or LIST COLUMNS as a value
// of its column. The catalog keeps both as they were written, and an SQL comparison of those can have another result.

// listComparedOperands is listPartitionOperands for a comparison with bounds. A YEAR column would equal both 2050 and 50.
func listComparedOperands(table *catalog.Table) []string {
	if slices.ContainsFunc(table.Columns, func(column catalog.Column) bool {
		return column.Type.Kind == catalog.KindYear && column.MayBeReadBy(table.Partitioning.Expression)
	}) {
		return []string{"(" + table.Partitioning.Expression + " + 0)"}
	}
	return listPartitionOperands(table.Partitioning)
}

// convertBounds returns expressions for the values that the partitioning columns would store for tuple.
func convertBounds(table *catalog.Table, tuple []string) []string {
	converted := slices.Clone(tuple)
	for i, name := range table.Partitioning.Columns {
		columnIndex := table.FindColumn(name)
		if columnIndex < 0 || i >= len(tuple) || tuple[i] == maxValue { // A definition that is being validated may be inconsistent.
			continue
		}
		switch t, bound := &table.Columns[columnIndex].Type, tuple[i]; {
		case t.Kind == catalog.KindBinary:
			converted[i] = fmt.Sprintf("cast(%s as binary(%d))", bound, t.Length)
		case t.Kind == catalog.KindChar && strings.HasSuffix(bound, " '"):
			converted[i] = "rtrim(" + bound + ")"
		case t.Kind == catalog.KindDateTime && strings.Contains(bound, "."):
			converted[i] = fmt.Sprintf("cast(%s as datetime(%d))", bound, t.Scale)
		}
	}
	return converted
}

// checkColumnBound fails a client's statement unless the column with name can store bound, the value of literal.
func (b *tableBuilder) checkColumnBound(name string, literal *syntax.Literal, bound string) {
	columnIndex := b.table.FindColumn(name)
	if columnIndex < 0 || literal.Kind == syntax.LiteralNull {
		return
	}
	t := &b.table.Columns[columnIndex].Type
	isValid := (t.Kind.IsString() || t.Kind.IsTemporal()) != integerLiteral.MatchString(bound)
	if t.Kind.IsString() && strings.HasPrefix(bound, "'") {
		isValid = utf8.RuneCountInString(literal.Text) <= t.Length
	} else if d, err := scalar.ParseDateTime([]byte(literal.Text)); err == nil && t.Kind == catalog.KindDate {
		isValid = isValid && d.Hour == 0 && d.Minute == 0 && d.Second == 0
	}
	if !isValid {
		b.failForClient(sqlerror.WrongTypeColumnValue, "Partition column values of incorrect type")
	}
}

// changesPartitionColumnType reports whether a column of RANGE COLUMNS or LIST COLUMNS gets another type, and so its bounds another order.
func (b *tableBuilder) changesPartitionColumnType() bool {
	columnIndexes, _ := b.table.FindColumns(b.table.Partitioning.Columns)
	return slices.ContainsFunc(columnIndexes, func(columnIndex int) bool {
		return b.sources[columnIndex] == NewColumn || !b.table.Columns[columnIndex].Type.Equal(&b.old.Columns[b.sources[columnIndex]].Type)
	})
}

// compareBounds orders two bounds as the partitioning columns do.
func (b *tableBuilder) compareBounds(first, second []string) (order int, isKnown bool) {
	for i := range first {
		switch {
		case first[i] == maxValue && second[i] == maxValue:
			return 0, slices.Equal(first, second)
		case first[i] == maxValue:
			return 1, true
		case second[i] == maxValue:
			return -1, true
		case first[i] == second[i]:
			continue
		}
		x, y := b.encodeBound(i, first[i]), b.encodeBound(i, second[i])
		if x == nil || y == nil {
			return 0, false
		}
		if order := bytes.Compare(x, y); order != 0 {
			return order, true
		}
	}
	return 0, true
}

func (b *tableBuilder) hasEqualListValues() bool {
	seen := map[string]bool{}
	for _, partition := range b.table.Partitioning.Partitions {
		for _, tuple := range partition.Values {
			var key string
			for i, value := range tuple {
				key += strconv.Quote(cmp.Or(string(b.encodeBound(i, value)), value))
			}
			if seen[key] {
				return true
			}
			seen[key] = true
		}
	}
	return false
}

// EncodeColumnBound returns the sort key of value, the element at index of a bound of RANGE COLUMNS or LIST COLUMNS, or nil if it is unknown.
func EncodeColumnBound(table *catalog.Table, index int, value string) []byte {
	return (&tableBuilder{planner: &planner{}, table: table}).encodeBound(index, value)
}

// encodeBound returns the sort key of the element of a bound at index, or nil if it is unknown.
func (b *tableBuilder) encodeBound(index int, value string) []byte {
	t, text := &catalog.Type{Kind: catalog.KindDecimal, Precision: 20}, []byte(value)
	if indexes, _ := b.table.FindColumns(b.table.Partitioning.Columns); index < len(indexes) && !integerLiteral.MatchString(value) {
		literal := b.parseStored(value).Literal
		if literal == nil || literal.Kind == syntax.LiteralNull {
			return nil
		}
		if t, text = &b.table.Columns[indexes[index]].Type, []byte(literal.Text); t.Kind.IsText() && literal.Kind == syntax.LiteralString {
			text, _ = rowcodec.Transcode(nil, t.Collation, literal.Collation, text)
		}
	}
	cell, err := rowcodec.ParseText(nil, t, text)
	if date, dateErr := scalar.ParseDateTime(text); dateErr == nil && (t.Kind == catalog.KindDate || t.Kind == catalog.KindDateTime) {
		cell, err = rowcodec.AppendDateTime(nil, t, date), nil
	}
	if err != nil {
		return nil
	}
	return rowcodec.AppendSortKey([]byte{0}, t, cell)
}
