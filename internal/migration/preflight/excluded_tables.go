package preflight

import (
	"context"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
)

// checkExcludedTables reports mistyped names, and foreign keys of excluded tables that the cluster will not enforce.
func (c *checker) checkExcludedTables(ctx context.Context) error {
	for _, name := range c.options.ExcludedTables {
		subject := "TABLE " + catalog.QuoteQualifiedName(name.Database, name.Name)
		if exists, err := c.conn.HasTable(ctx, name); err != nil {
			return err
		} else if !exists || !c.options.IncludesDatabase(name.Database) {
			c.addError(subject, "it is not in the migrated databases of the source", "correct --exclude-tables, whose names are case-sensitive if the source's are")
		}
		rows, err := c.conn.Query(ctx, "SELECT UNIQUE_CONSTRAINT_SCHEMA, REFERENCED_TABLE_NAME FROM information_schema.REFERENTIAL_CONSTRAINTS "+
			"WHERE CONSTRAINT_SCHEMA = "+catalog.QuoteString(name.Database)+" AND TABLE_NAME = "+catalog.QuoteString(name.Name))
		if err != nil {
			return err
		}
		for _, row := range rows {
			if c.options.IncludesTable(ddl.Name{Database: row[0], Name: row[1]}) {
				c.addWarning(subject, fmt.Sprintf("it is excluded, so between the cutover and `transload migrate finish` the rows of %s that it references can neither be deleted nor change their key",
					catalog.QuoteQualifiedName(row[0], row[1])), "migrate it too, or drop that foreign key")
			}
		}
	}
	return nil
}

// checkProgramsOfExcludedTables reports the triggers and routines that would fail on the cluster. A view fails to bind instead.
func (c *checker) checkProgramsOfExcludedTables(schema *catalog.Catalog) {
	for _, object := range schema.AllObjects() {
		names := statement.ListNames(object, schema.NameCase)
		if index := slices.IndexFunc(names, c.options.ExcludedTables.Contains); index >= 0 && object.Kind != catalog.ObjectView {
			c.reportUnsupportedDefinition(string(object.Kind), object.Database, object.Name,
				sqlerror.NewUnsupported("the use of the excluded table %s", catalog.QuoteQualifiedName(names[index].Database, names[index].Name)))
		}
	}
}
