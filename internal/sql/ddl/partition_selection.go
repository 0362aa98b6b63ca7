package ddl

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// FormatPartitionSelection translates PARTITION (names) of table. membership is true for exactly the rows of those partitions.
// indexable, unless empty, is implied by it and restricts the partitioning column itself.
func FormatPartitionSelection(table *catalog.Table, names []string) (membership, indexable string, err error) {
	if table == nil || table.Partitioning == nil {
		return "", "", sqlerror.New(sqlerror.PartitionClauseOnNonpartitioned, "PARTITION () clause on non partitioned table")
	}
	if err := checkPartitionNames(table, names); err != nil {
		return "", "", err
	}
	isSelected := func(partition catalog.Partition) bool { return containsName(names, partition.Name) }
	var alternatives []string
	for _, r := range listColumnRanges(table, isSelected, maxZoneOffset) {
		alternatives = append(alternatives, r.formatCondition(catalog.QuoteIdentifier(table.Columns[findPartitionColumn(table)].Name)))
	}
	return formatPartitionCondition(table, isSelected), joinAlternatives(alternatives), nil
}

// ListSelectablePartitions returns the names of the partitions of table, or nil if it has none or is partitioned by KEY.
func ListSelectablePartitions(table *catalog.Table) (names []string) {
	if table.Partitioning == nil || table.Partitioning.Method == "KEY" {
		return nil
	}
	for _, partition := range listNamedPartitions(table.Partitioning) {
		names = append(names, partition.Name)
	}
	return names
}

// FormatPartitionIndex returns an expression for the index in ListSelectablePartitions of the partition of a stored row.
func FormatPartitionIndex(table *catalog.Table) string {
	partitions := listNamedPartitions(table.Partitioning)
	switch table.Partitioning.Method {
	case "HASH":
		return formatHashFunction(table.Partitioning, len(partitions))
	case "RANGE":
		return formatBinarySearch(table, 0, len(partitions)-1)
	}
	var branches strings.Builder
	for index, partition := range partitions {
		condition := formatPartitionCondition(table, func(other catalog.Partition) bool { return other.Name == partition.Name })
		fmt.Fprintf(&branches, " when %s then %d", condition, index)
	}
	return "(case" + branches.String() + " else 0 end)"
}

// formatBinarySearch is FormatPartitionIndex for a row in the RANGE partitions from first to last.
func formatBinarySearch(table *catalog.Table, first, last int) string {
	if first == last {
		return strconv.Itoa(first)
	}
	middle := (first + last) / 2
	isBelow := formatLessThan(listComparedOperands(table), convertBounds(table, table.Partitioning.Partitions[middle].Values[0]))
	return fmt.Sprintf("if(%s, %s, %s)", isBelow, formatBinarySearch(table, first, middle), formatBinarySearch(table, middle+1, last))
}

// checkPartitionNames returns nil if formatPartitionCondition can describe the partitions with names.
func checkPartitionNames(table *catalog.Table, names []string) error {
	partitions := listNamedPartitions(table.Partitioning)
	for _, name := range names {
		switch {
		case findPartition(partitions, name) >= 0:
		case table.Partitioning.Subpartitioning != nil:
			return sqlerror.NewUnsupported("selecting the subpartition %s", name)
		default:
			return sqlerror.New(sqlerror.UnknownPartition, "Unknown partition '%s' in table '%s'", name, table.Name)
		}
	}
	if table.Partitioning.Method == "KEY" {
		return sqlerror.NewUnsupported("selecting a partition of a table partitioned by KEY")
	}
	return nil
}
