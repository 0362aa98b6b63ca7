package source

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/ddl"
)

func TestOnlyDDLThatCanChangeRowsInvalidatesARead(t *testing.T) {
	session, schema := ddl.Session{Origin: ddl.OriginStream, Database: "shop"}, catalog.New()
	for _, statement := range []string{"CREATE DATABASE shop", "CREATE TABLE items (id INT PRIMARY KEY, price DECIMAL(6, 2))"} {
		planned, err := ddl.Plan(schema, session, statement)
		require.NoError(t, err)
		schema, err = schema.Apply(planned.Change)
		require.NoError(t, err)
	}
	table, id := schema.Table("shop", "items"), gtid.GTID{Number: 1}
	for statement, expected := range map[string]bool{
		"CREATE INDEX by_price ON items (price)": false, "ALTER TABLE items COMMENT 'note'": false, "TRUNCATE other": false,
		"ALTER TABLE items MODIFY price INT": true, "TRUNCATE items": true, "RENAME TABLE items TO goods": true, "DROP DATABASE shop": true,
	} {
		history := newDDLHistory()
		history.addStatement(id, session, statement)
		history.setCatalog(schema)
		assert.Equal(t, expected, history.hasChangedTable(table, gtid.NewSet(id)), statement)
		assert.False(t, history.hasChangedTable(table, gtid.Set{}), "a read that ended before %s", statement)
	}
}
