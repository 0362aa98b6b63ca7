package source

import (
	"context"
	"fmt"
	"regexp"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
)

// uniqueFunctionalIndexPattern matches each line of SHOW CREATE TABLE with a unique functional index.
var uniqueFunctionalIndexPattern = regexp.MustCompile(`(?m)^  UNIQUE KEY .*[(,]\(`)

// ReadKeyCollations returns the collations of the hidden columns of a table. The server must have functional indexes.
func (c *Conn) ReadKeyCollations(ctx context.Context, name ddl.Name) (ddl.KeyCollations, error) {
	query := "SHOW EXTENDED FULL COLUMNS FROM " + catalog.QuoteQualifiedName(name.Database, name.Name) + " WHERE Extra = 'VIRTUAL GENERATED' AND `Collation` IS NOT NULL"
	if c.Dialect() == Transload {
		query = fmt.Sprintf("SELECT COLUMN_NAME, TABLE_NAME, COLLATION_NAME FROM information_schema.TRANSLOAD_KEY_COLLATIONS "+
			"WHERE TABLE_SCHEMA = _utf8mb4 X'%x' AND TABLE_NAME = _utf8mb4 X'%x'", name.Database, name.Name)
	}
	rows, err := c.Query(ctx, query)
	if GetErrorNumber(err) == sqlerror.UnknownTable { // Release 96ea947 has no hidden collations.
		return nil, nil
	}
	collations := ddl.KeyCollations{}
	for _, row := range rows {
		if collation, isSupported := catalog.LookupCollation(row[2]); isSupported {
			collations[row[0]] = collation
		}
	}
	return collations, err
}
