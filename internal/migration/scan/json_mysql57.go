package scan

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/transload/transload/internal/migration/source"
)

// MySQL 5.7 has no JSON_TABLE, so a join of four octal digits numbers the values of a document. It extracts all
// values again for each of them, and that quadratic cost is the reason for the limit.
const (
	maximumMySQL57JSONValueCount = 8 * 8 * 8 * 8
	// tooManyValuesMarker replaces the list of types for a larger document.
	tooManyValuesMarker = "TOO MANY VALUES"
)

// formatMySQL57JSONTypes is formatJSONTypes for MySQL 5.7. It lists every value, because that version prints the DOUBLE 1.0 as 1.
func formatMySQL57JSONTypes(column string) string {
	const digitCount = 4
	var tables, terms, conditions []string
	for digit := range digitCount {
		tables = append(tables, fmt.Sprintf("%s AS digit%d", source.FormatSequence(8), digit))
		terms = append(terms, fmt.Sprintf("digit%d.%s * %d", digit, source.SequenceColumn, 1<<(3*(digitCount-1-digit))))
		conditions = append(conditions, strings.Join(terms, " + ")+" < @value_count")
	}
	values, index := "JSON_EXTRACT("+column+", '$**.*', '$**[*]')", strings.Join(terms, " + ")
	list := fmt.Sprintf("SELECT GROUP_CONCAT(',', %s + 1, ':', JSON_TYPE(JSON_EXTRACT(%s, CONCAT('$[', %[1]s, ']'))) SEPARATOR '') FROM %[3]s WHERE %s",
		index, values, strings.Join(tables, " STRAIGHT_JOIN "), strings.Join(conditions, " AND "))
	return fmt.Sprintf("IF((@value_count := IFNULL(JSON_LENGTH(%s), 0)) > %d, '%s', CONCAT(JSON_TYPE(%s), IFNULL((%s), '')))",
		values, maximumMySQL57JSONValueCount, tooManyValuesMarker, column, list)
}

// escapeControlCharacters makes the text of a document valid. MySQL 5.7 does not escape U+001F, or the line breaks of a binary value.
func escapeControlCharacters(text []byte) []byte {
	return bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\x1f"), []byte(`\u001f`)), []byte("\n"), []byte(`\n`))
}
