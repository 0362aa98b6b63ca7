package scan

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
)

// confirmCoverage reports whether planned has every row of the table. A comparison, which reads
// the same slices, would not notice an omitted one. The proof does not use what planSlices has read.
func (p *RangeQuery) confirmCoverage(ctx context.Context, planned []tableSlice) (isCovered bool, err error) {
	isPlanned := map[tableSlice]bool{}
	for _, slice := range planned {
		isPlanned[slice] = true
	}
	if p.Table.Partitioning != nil {
		return len(isPlanned) == countLeafPartitions(p.Table.Partitioning), nil
	}
	isCovered = true
	err = p.conns.use(ctx, p.Table, func(conn *source.Conn) error {
		for _, other := range listOtherSlices(p.Table, isPlanned) {
			query := p.newQuery("1" + formatFromEstimatedIndex(p.Table) + " WHERE " + other.condition + " LIMIT 1")
			query.HasTimeLimit, query.IsThrottled = true, false
			if err := p.visitRows(ctx, conn, query, func([][]byte) error {
				isCovered = false
				return nil
			}); err != nil {
				return err
			}
		}
		return p.ddlCheck.FinishRead(ctx, conn)
	})
	return isCovered, err
}

func countLeafPartitions(partitioning *catalog.Partitioning) int {
	subpartitionCount := 1
	if partitioning.Subpartitioning != nil {
		subpartitionCount = max(1, partitioning.Subpartitioning.Count)
	}
	if len(partitioning.Partitions) > 0 {
		subpartitionCount = max(subpartitionCount, len(partitioning.Partitions[0].Subpartitions))
	}
	return max(1, partitioning.Count, len(partitioning.Partitions)) * subpartitionCount
}

// listOtherSlices returns the ranges of the primary index outside the slices of isPlanned.
func listOtherSlices(table *catalog.Table, isPlanned map[tableSlice]bool) (others []tableSlice) {
	// From eq_range_index_dive_limit equalities on, MySQL expects rows for each, and scans the table.
	const maximumEqualityCount = 128
	const firstYear, lastYear = 1901, 2155
	column := &table.Columns[table.Primary.Parts[0].Column]
	var conditions []string
	first, last := 1, len(column.Type.Labels)
	if column.Type.Kind == catalog.KindYear {
		first, last = firstYear, lastYear
	} else if column.Type.Kind != catalog.KindEnum {
		for slice := range isPlanned {
			conditions = append(conditions, "NOT ("+slice.condition+")")
		}
		return []tableSlice{{condition: strings.Join(conditions, " AND ")}}
	}
	// Only an equality selects an index range of these types.
	conditions = []string{formatColumn(column) + " = 0"}
	for value := first; value <= last; value++ {
		conditions = append(conditions, formatColumn(column)+" = "+strconv.Itoa(value))
	}
	conditions = slices.DeleteFunc(conditions, func(condition string) bool { return isPlanned[tableSlice{condition: condition}] })
	for equalities := range slices.Chunk(conditions, maximumEqualityCount) {
		others = append(others, tableSlice{condition: "(" + strings.Join(equalities, " OR ") + ")"})
	}
	return others
}
