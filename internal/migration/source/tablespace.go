package source

import (
	"context"

	"github.com/transload/transload/internal/catalog"
)

// HasDiscardedTablespace reports whether table, or one of its partitions or subpartitions, has no tablespace.
func (c *Conn) HasDiscardedTablespace(ctx context.Context, table *catalog.Table) (bool, error) {
	isDiscarded := func(partitionClause string) bool {
		_, err := c.Query(ctx, "SELECT 1 FROM "+table.QualifiedName()+partitionClause+" LIMIT 1")
		return IsTablespaceDiscarded(err)
	}
	if table.Partitioning == nil {
		return isDiscarded(""), nil
	}
	// A read of the whole table stops at the first partition that has a row.
	rows, err := c.Query(ctx, "SELECT COALESCE(SUBPARTITION_NAME, PARTITION_NAME) FROM information_schema.PARTITIONS WHERE TABLE_SCHEMA = "+
		catalog.QuoteString(table.Database)+" AND TABLE_NAME = "+catalog.QuoteString(table.Name))
	for _, row := range rows {
		if isDiscarded(" PARTITION (" + catalog.QuoteIdentifier(row[0]) + ")") {
			return true, nil
		}
	}
	return false, err
}
