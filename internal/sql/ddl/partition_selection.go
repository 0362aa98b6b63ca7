package ddl

import (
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
	return formatPartitionCondition(table, isSelected), strings.Join(alternatives, " or "), nil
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
