package scan

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/scalar"
)

func formatColumn(column *catalog.Column) string { return "t." + catalog.QuoteIdentifier(column.Name) }

// FormatLiteral returns value as SQL that compares under the collation of its column.
func FormatLiteral(t *catalog.Type, value rowcodec.Value) (string, error) {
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
	literal, err := FormatLiteral(&column.Type, value)
	if err == nil && isInvalidDate(&column.Type, value) {
		return formatInvalidDateCondition(name, operator, rowcodec.DecodeDateTime(&column.Type, value), column.Type.Kind), nil
	}
	return name + " " + operator + " " + literal, err
}

func isInvalidDate(t *catalog.Type, value rowcodec.Value) bool {
	return t.Kind.IsTemporal() && t.Kind != catalog.KindTime && !rowcodec.DecodeDateTime(t, value).IsValidDate()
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
func FormatEqualities(table *catalog.Table, columnIndexes []int, row rowcodec.Row) (_ string, err error) {
	equalities := make([]string, len(columnIndexes))
	for i, columnIndex := range columnIndexes {
		if equalities[i], err = formatCondition(&table.Columns[columnIndex], "=", row[columnIndex]); err != nil {
			return "", err
		}
	}
	return strings.Join(equalities, " AND "), nil
}

// formatValueConditions returns conditions that together select what FormatEqualities does for each of rows.
func formatValueConditions(table *catalog.Table, columnIndexes []int, rows []rowcodec.Row, server *profile.Profile) (conditions []string, err error) {
	listLength := 512 // This is far within the default range_optimizer_max_mem_size.
	if !server.SortsTupleLists && len(columnIndexes) > 1 {
		listLength = 32 // The source may compare each entry with every tuple.
	}
	var tuples, equalities []string
	elements := make([]string, len(columnIndexes))
	for _, row := range rows {
		if slices.ContainsFunc(columnIndexes, func(columnIndex int) bool {
			// In a list of tuples, no number equals an ENUM or SET.
			t := &table.Columns[columnIndex].Type
			return row[columnIndex] == nil || t.Kind.HasLabels() || isInvalidDate(t, row[columnIndex])
		}) {
			equality, err := FormatEqualities(table, columnIndexes, row)
			if err != nil {
				return nil, err
			}
			equalities = append(equalities, equality)
			continue
		}
		for i, columnIndex := range columnIndexes {
			if elements[i], err = FormatLiteral(&table.Columns[columnIndex].Type, row[columnIndex]); err != nil {
				return nil, err
			}
		}
		tuples = append(tuples, "("+strings.Join(elements, ", ")+")")
	}
	slices.Sort(tuples)
	for batch := range slices.Chunk(slices.Compact(tuples), listLength) {
		conditions = append(conditions, "("+formatColumns(table, columnIndexes)+") IN ("+strings.Join(batch, ", ")+")")
	}
	slices.Sort(equalities)
	for batch := range slices.Chunk(slices.Compact(equalities), lookupBatchSize) {
		conditions = append(conditions, strings.Join(batch, " OR "))
	}
	return conditions, nil
}

func formatColumns(table *catalog.Table, columnIndexes []int) string {
	names := make([]string, len(columnIndexes))
	for i, columnIndex := range columnIndexes {
		names[i] = formatColumn(&table.Columns[columnIndex])
	}
	return strings.Join(names, ", ")
}

// newLocalTable returns a copy of table with DATETIME for each TIMESTAMP, for the results of localizeRows.
func newLocalTable(table *catalog.Table) *catalog.Table {
	local := *table
	local.Columns = slices.Clone(table.Columns)
	for columnIndex := range local.Columns {
		if t := &local.Columns[columnIndex].Type; t.Kind == catalog.KindTimestamp {
			t.Kind = catalog.KindDateTime
		}
	}
	return &local
}

// localizeRows returns copies of rows that have the DATETIME which a session in zone sees for each TIMESTAMP.
func localizeRows(table *catalog.Table, rows []rowcodec.Row, zone *time.Location) []rowcodec.Row {
	localRows := make([]rowcodec.Row, len(rows))
	for rowIndex, row := range rows {
		localRows[rowIndex] = slices.Clone(row)
		for columnIndex, value := range row {
			if t := &table.Columns[columnIndex].Type; t.Kind == catalog.KindTimestamp && value != nil {
				dateTime := rowcodec.DecodeDateTime(t, value)
				if !dateTime.IsZero() {
					dateTime = scalar.NewDateTime(dateTime.ToTime(time.UTC).In(zone))
				}
				localRows[rowIndex][columnIndex] = rowcodec.AppendDateTime(nil, &catalog.Type{Kind: catalog.KindDateTime, Scale: t.Scale}, dateTime)
			}
		}
	}
	return localRows
}
