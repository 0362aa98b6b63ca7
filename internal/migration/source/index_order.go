package source

import (
	"context"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
)

// ListIndexesInCreationOrder returns the names of the indexes of an InnoDB table. It returns none without the PROCESS privilege,
// or if InnoDB has encoded the table's name.
func (c *Conn) ListIndexesInCreationOrder(ctx context.Context, table ddl.Name) (names []string, err error) {
	prefix := "information_schema.INNODB_"
	if c.Dialect() == MySQL57 {
		prefix += "SYS_"
	}
	rows, err := c.Query(ctx, "SELECT i.NAME FROM "+prefix+"TABLES t JOIN "+prefix+"INDEXES i USING (TABLE_ID) WHERE BINARY t.NAME = "+
		catalog.QuoteString(table.Database+"/"+table.Name)+" ORDER BY i.INDEX_ID")
	if IsAccessDenied(err) {
		return nil, nil
	}
	for _, row := range rows {
		names = append(names, row[0])
	}
	return names, err
}
