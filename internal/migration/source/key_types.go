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

// ReadKeyTypes returns the types of the hidden columns of a table. The server must have functional indexes.
func (c *Conn) ReadKeyTypes(ctx context.Context, name ddl.Name) (ddl.KeyTypes, error) {
	query := "SHOW EXTENDED FULL COLUMNS FROM " + catalog.QuoteQualifiedName(name.Database, name.Name) + " WHERE Extra = 'VIRTUAL GENERATED'"
	if c.profile.IsCluster {
		query = fmt.Sprintf("SELECT COLUMN_NAME, COLUMN_TYPE, COLLATION_NAME FROM information_schema.TRANSLOAD_KEY_TYPES "+
			"WHERE TABLE_SCHEMA = _utf8mb4 X'%x' AND TABLE_NAME = _utf8mb4 X'%x'", name.Database, name.Name)
	}
	rows, err := c.Query(ctx, query)
	if GetErrorNumber(err) == sqlerror.UnknownTable { // Release 96ea947 lacks that table.
		return nil, nil
	}
	types := ddl.KeyTypes{}
	for _, row := range rows {
		var precision, scale int
		if _, scanError := fmt.Sscanf(row[1], "decimal(%d,%d)", &precision, &scale); scanError == nil {
			types[row[0]] = ddl.KeyType{IsDecimal: true, Scale: scale}
		} else if collation, isSupported := catalog.LookupCollation(row[2]); isSupported {
			types[row[0]] = ddl.KeyType{Collation: collation}
		}
	}
	return types, err
}
