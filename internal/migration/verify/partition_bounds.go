package verify

import (
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/scalar"
)

// plainStringPattern matches a literal that both servers print alike.
var plainStringPattern = regexp.MustCompile(`^'[ -&(-\[\]-~]*'$`)

// listBoundDifferences compares the bounds of the partitions that both definitions have. A value whose text may depend
// on the server, such as one that is not ASCII, is compared by its sort key.
func listBoundDifferences(prefix string, onSource, inCluster *catalog.Table) (differences []string) {
	if onSource.Partitioning == nil || inCluster.Partitioning == nil {
		return nil
	}
	sourcePartitions := map[string]catalog.Partition{}
	for _, partition := range onSource.Partitioning.Partitions {
		sourcePartitions[partition.Name] = partition
	}
	for _, partition := range inCluster.Partitioning.Partitions {
		expected, actual := formatBounds(onSource, sourcePartitions[partition.Name], formatPlainBound), formatBounds(inCluster, partition, formatPlainBound)
		if expected == "" || actual == "" {
			expected, actual = formatBounds(onSource, sourcePartitions[partition.Name], formatBoundKey), formatBounds(inCluster, partition, formatBoundKey)
		}
		if expected != "" && actual != "" && expected != actual {
			differences = append(differences, fmt.Sprintf("%spartition %s has the values %s on the source, and %s in the cluster",
				prefix, catalog.QuoteIdentifier(partition.Name), expected, actual))
		}
	}
	return differences
}

// formatBounds returns a canonical text of the values of partition, or "" if there is none.
func formatBounds(table *catalog.Table, partition catalog.Partition, formatValue func(table *catalog.Table, index int, value string) string) string {
	var tuples []string
	for _, tuple := range partition.Values {
		values := make([]string, len(tuple))
		for index, value := range tuple {
			if values[index] = formatValue(table, index, value); values[index] == "" {
				return ""
			}
		}
		tuples = append(tuples, "("+strings.Join(values, ", ")+")")
	}
	slices.Sort(tuples)
	return strings.Join(tuples, ", ")
}

func formatPlainBound(table *catalog.Table, index int, value string) string {
	kind := catalog.KindBigInt
	if names := table.Partitioning.Columns; index < len(names) {
		kind = table.Columns[table.FindColumn(names[index])].Type.Kind
	}
	return formatBound(kind, value)
}

func formatBoundKey(table *catalog.Table, index int, value string) string {
	if index >= len(table.Partitioning.Columns) || value == "NULL" || value == "MAXVALUE" {
		return formatPlainBound(table, index, value)
	}
	if key := ddl.EncodeColumnBound(table, index, value); key != nil &&
		!hasAmbiguousBytes(&table.Columns[table.FindColumn(table.Partitioning.Columns[index])].Type, value) {
		return fmt.Sprintf("sort key %X", key[1:])
	}
	return ""
}

// hasAmbiguousBytes reports whether the text of value may not show the bytes that MySQL has for a column of type t.
func hasAmbiguousBytes(t *catalog.Type, value string) bool {
	if !t.Kind.IsText() { // Text has the bytes of the client's character set.
		return strings.ContainsFunc(value, func(character rune) bool { return character > unicode.MaxASCII })
	}
	// MySQL prints a question mark for a character that it cannot convert, and pads a binary literal to whole characters.
	space, _ := rowcodec.Transcode(nil, t.Collation, catalog.CollationDefault, []byte(" "))
	return strings.Contains(value, "?") || len(space) > 1 && !strings.HasPrefix(value, "'") && !strings.HasPrefix(value, "_"+t.Collation.CharsetName())
}

func formatBound(kind catalog.Kind, value string) string {
	number, isNumber := new(big.Int).SetString(value, 10)
	switch {
	case value == "NULL" || value == "MAXVALUE":
		return value
	case kind.IsInteger() && isNumber:
		return number.String()
	case !plainStringPattern.MatchString(value):
	case kind == catalog.KindDate || kind == catalog.KindDateTime:
		if parsed, err := scalar.ParseDateTime([]byte(strings.Trim(value, "'"))); err == nil && parsed.Microsecond == 0 {
			return "'" + string(parsed.AppendDateTimeText(nil, 0)) + "'"
		}
	case kind.IsString():
		return "'" + strings.TrimRight(strings.Trim(value, "'"), " ") + "'"
	}
	return ""
}
