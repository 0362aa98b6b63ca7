package engine

import (
	"cmp"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/ddl"
)

// findTable returns the temporary table of that name, or else the table of schema, or nil.
func (s *Session) findTable(schema *catalog.Catalog, name ast.Name) *catalog.Table {
	return cmp.Or(s.locks.FindTemporaryDefinition(name.Database, name.Name), schema.Table(name.Database, name.Name))
}

func (s *Session) isTemporaryTable(name ddl.Name) bool {
	return s.locks.FindTemporaryDefinition(name.Database, name.Name) != nil
}
