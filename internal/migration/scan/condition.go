package scan

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
)

func formatColumn(column *catalog.Column) string { return "t." + catalog.QuoteIdentifier(column.Name) }

// formatLiteral returns value as SQL that compares under the collation of its column.
func formatLiteral(t *catalog.Type, value rowcodec.Value) (string, error) {
	switch {
	case value == nil:
		return "NULL", nil
	case isSelectedAsNumber(t.Kind):
		return strconv.FormatUint(rowcodec.DecodeUint(t, value), 10), nil
	case t.Kind == catalog.KindFloat || t.Kind == catalog.KindDouble:
		return strconv.FormatFloat(rowcodec.DecodeFloat(value), 'g', -1, 64), nil
	case t.Kind.IsText() && strings.HasPrefix(t.Collation.CharsetName(), "utf8") && utf8.Valid(value):
		return catalog.QuoteString(string(value)), nil
	case t.Kind.IsText():
		return "_" + t.Collation.CharsetName() + " X'" + hex.EncodeToString(value) + "'", nil
	case t.Kind.IsBinary() || t.Kind == catalog.KindGeometry || t.Kind == catalog.KindVector:
		return "X'" + hex.EncodeToString(value) + "'", nil
	}
	text, err := rowcodec.AppendText(nil, t, value)
	if t.Kind.IsNumeric() {
		return string(text), err
	}
	return catalog.QuoteString(string(text)), err
}

// formatCondition compares column, in the table with the alias t, with value. The result is valid in every sql_mode.
// operator is one of <, <=, =, >= and >, and is = if value is NULL.
func formatCondition(column *catalog.Column, operator string, value rowcodec.Value) (string, error) {
	name := formatColumn(column)
	if value == nil {
		return name + " <=> NULL", nil
	}
	literal, err := formatLiteral(&column.Type, value)
	if kind := column.Type.Kind; err == nil && kind.IsTemporal() && kind != catalog.KindTime {
		if date := rowcodec.DecodeDateTime(&column.Type, value); !date.IsValidDate() {
			return formatInvalidDateCondition(name, operator, date, kind), nil
		}
	}
	return name + " " + operator + " " + literal, err
}

// formatInvalidDateCondition writes a zero or invalid date as a number, which MySQL accepts in every sql_mode.
func formatInvalidDateCondition(name, operator string, date rowcodec.DateTime, kind catalog.Kind) string {
	const firstFourDigitYear, lastYear = 1000, 9999
	if operator == "=" {
		// For an equality, MySQL may look up the key that the session would store instead of date.
		return formatInvalidDateCondition(name, ">=", date, kind) + " AND " + formatInvalidDateCondition(name, "<=", date, kind)
	}
	digits := date.Year*1e4 + date.Month*100 + date.Day
	if kind != catalog.KindDate {
		digits = digits*1e6 + date.Hour*1e4 + date.Minute*100 + date.Second
	}
	if date.IsZero() || date.Year >= firstFourDigitYear && date.Microsecond == 0 {
		return fmt.Sprint(name, " ", operator, " ", digits)
	}
	// MySQL would read a short number as a two-digit year, and derives no index range from a fraction. The year then gives the range.
	condition := fmt.Sprintf("%s + 0 %s %d.%06d", name, operator, digits, date.Microsecond)
	if operator[0] != '<' && date.Year > 0 {
		condition += fmt.Sprintf(" AND %s > '%04d-12-31'", name, date.Year-1)
	}
	if operator[0] != '>' && date.Year < lastYear {
		condition += fmt.Sprintf(" AND %s < '%04d-01-01'", name, date.Year+1)
	}
	return condition
}

// FormatEqualities returns a condition for the rows of table, with the alias t, that have the values of row at columnIndexes.
// zone is the session's, and has a fixed offset.
func FormatEqualities(table *catalog.Table, columnIndexes []int, row rowcodec.Row, zone *time.Location) (_ string, err error) {
	equalities := make([]string, len(columnIndexes))
	for i, columnIndex := range columnIndexes {
		column, value := &table.Columns[columnIndex], row[columnIndex]
		if equalities[i], err = formatCondition(column, "=", value); err != nil {
			return "", err
		}
		if column.Type.Kind == catalog.KindTimestamp && value != nil && zone != time.UTC {
			if instant := rowcodec.DecodeDateTime(&column.Type, value); !instant.IsZero() {
				equalities[i] = formatColumn(column) + instant.ToTime(time.UTC).In(zone).Format(" = '2006-01-02 15:04:05.999999'")
			}
		}
	}
	return strings.Join(equalities, " AND "), nil
}
