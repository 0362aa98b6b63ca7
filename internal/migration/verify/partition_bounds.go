package verify

import (
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/scalar"
)

// plainStringPattern matches a literal that both servers print alike.
var plainStringPattern = regexp.MustCompile(`^'[ -&(-\[\]-~]*'$`)

// listBoundDifferences compares the bounds of the partitions that both definitions have. It omits a partition
// with a value whose text may depend on the server, such as one that is not ASCII.
func listBoundDifferences(prefix string, onSource, inCluster *catalog.Table) (differences []string) {
	if onSource.Partitioning == nil || inCluster.Partitioning == nil {
		return nil
	}
	sourceBounds := map[string]string{}
	for _, partition := range onSource.Partitioning.Partitions {
		sourceBounds[partition.Name] = formatBounds(onSource, partition)
	}
	for _, partition := range inCluster.Partitioning.Partitions {
		if expected, actual := sourceBounds[partition.Name], formatBounds(inCluster, partition); expected != "" && actual != "" && expected != actual {
			differences = append(differences, fmt.Sprintf("%spartition %s has the values %s on the source, and %s in the cluster",
				prefix, catalog.QuoteIdentifier(partition.Name), expected, actual))
		}
	}
	return differences
}

// formatBounds returns a canonical text of the values of partition, or "" if there is none.
func formatBounds(table *catalog.Table, partition catalog.Partition) string {
	var tuples []string
	for _, tuple := range partition.Values {
		values := make([]string, len(tuple))
		for index, value := range tuple {
			kind := catalog.KindBigInt
			if names := table.Partitioning.Columns; index < len(names) {
				kind = table.Columns[table.FindColumn(names[index])].Type.Kind
			}
			if values[index] = formatBound(kind, value); values[index] == "" {
				return ""
			}
		}
		tuples = append(tuples, "("+strings.Join(values, ", ")+")")
	}
	slices.Sort(tuples)
	return strings.Join(tuples, ", ")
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
