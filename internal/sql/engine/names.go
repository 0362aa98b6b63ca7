package engine

import (
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/systemtable"
)

// GetNameCase returns lower_case_table_names, which the start of a migration may change while the session is open.
func (s *Session) GetNameCase() catalog.NameCase {
	if s.statement.catalog != nil {
		return s.statement.catalog.NameCase
	}
	return s.engine.config.Pipeline.Machine().State().Catalog.NameCase
}

func (s *Session) findDatabase(ctx *expression.Context, name string) (*catalog.Database, error) {
	if lowercase := strings.ToLower(name); systemtable.IsSystemDatabase(lowercase) {
		return &catalog.Database{Name: lowercase, Collation: catalog.CollationUTF8MB3General}, nil
	}
	schema, err := s.getCatalog(ctx)
	if err != nil {
		return nil, err
	}
	if found := schema.Database(name); found != nil {
		return found, nil
	}
	if name == "sys" {
		return nil, sqlerror.NewUnsupported("the database sys")
	}
	return nil, sqlerror.New(sqlerror.UnknownDatabase, "Unknown database '%s'", name)
}

// qualify fills in the default database.
func (s *Session) qualify(name ast.Name) (ast.Name, error) {
	if name.Database == "" {
		if name.Database = s.database; name.Database == "" {
			return name, sqlerror.New(sqlerror.NoDatabaseSelected, "No database selected")
		}
	}
	return name, nil
}
