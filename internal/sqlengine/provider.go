package sqlengine

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysqlcompat"
	"github.com/transload/transload/internal/sqlengine/syntax"
	"github.com/transload/transload/internal/sqlerror"
)

// maxViewExpansions bounds the views that one statement refers to, directly or through other views.
const maxViewExpansions = 500

var errReadOnlyCatalog = errors.New("the ddl package changes the catalog, not go-mysql-server")

// provider presents the catalog of the running statement to go-mysql-server's binder.
type provider struct{ engine *Engine }

func (p provider) Database(_ *sql.Context, name string) (sql.Database, error) {
	if lowercase := strings.ToLower(name); systemTables[lowercase] != nil {
		return systemDatabase(lowercase), nil
	}
	// Resolving a table reports an unknown database. A statement that resolves none needs no snapshot.
	return database(name), nil
}

func (p provider) HasDatabase(ctx *sql.Context, name string) bool {
	_, err := getSession(ctx).findDatabase(ctx, name)
	return err == nil
}

// AllDatabases serves only go-mysql-server's own listings, which system tables replace.
func (provider) AllDatabases(*sql.Context) []sql.Database { return nil }

// Function implements sql.FunctionProvider. As in MySQL, a built-in function hides a stored one unless the name is qualified.
func (p provider) Function(ctx *sql.Context, databaseName, name string) (sql.Function, bool) {
	if databaseName == "" {
		if function, ok := p.engine.functions[name]; ok {
			return function, true
		}
		if isNativeFunction(name) {
			return sql.FunctionN{Name: name, Fn: func(*sql.Context, ...sql.Expression) (sql.Expression, error) {
				return nil, sqlerror.NewUnsupported("the function %s", name)
			}}, true
		}
	}
	return sql.FunctionN{Name: name, Fn: func(ctx *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
		return getSession(ctx).bindStoredFunction(ctx, syntax.Name{Database: databaseName, Name: name}, arguments)
	}}, true
}

func (s *Session) findDatabase(ctx *sql.Context, name string) (*catalog.Database, error) {
	if lowercase := strings.ToLower(name); systemTables[lowercase] != nil {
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
func (s *Session) qualify(name syntax.Name) (syntax.Name, error) {
	if name.Database == "" {
		if name.Database = s.database; name.Database == "" {
			return name, sqlerror.New(sqlerror.NoDatabaseSelected, "No database selected")
		}
	}
	return name, nil
}

func newNoSuchTableError(databaseName, name string) error {
	return sqlerror.New(sqlerror.NoSuchTable, "Table '%s.%s' doesn't exist", databaseName, name)
}

// database is the name of a stored database.
type database string

var (
	_ sql.VersionedDatabase = database("")
	_ sql.ViewDatabase      = database("")
)

func (d database) Name() string { return string(d) }

func (d database) GetTableInsensitive(ctx *sql.Context, name string) (sql.Table, bool, error) {
	return d.getTable(ctx, name, mysqlcompat.TableOptions{})
}

func (d database) GetTableInsensitiveAsOf(ctx *sql.Context, name string, asOf any) (sql.Table, bool, error) {
	options, err := mysqlcompat.DecodeTableOptions(asOf)
	if err != nil {
		return nil, false, err
	}
	return d.getTable(ctx, name, options)
}

func (d database) getTable(ctx *sql.Context, name string, options mysqlcompat.TableOptions) (sql.Table, bool, error) {
	session, name := getSession(ctx), strings.TrimSuffix(name, mysqlcompat.StoredTableSuffix)
	definition := session.binding.table
	if definition == nil {
		schema, err := session.getCatalog(ctx)
		if err != nil {
			return nil, false, err
		}
		if len(session.binding.openViews) == 0 {
			definition = session.resolveTemporaryTable(d.Name(), name)
		}
		if definition = cmp.Or(definition, schema.Table(d.Name(), name)); definition == nil {
			if _, err := session.findDatabase(ctx, d.Name()); err != nil {
				return nil, false, err
			}
			return nil, false, newNoSuchTableError(d.Name(), name)
		}
		if err := session.recordTable(definition, options); err != nil {
			return nil, false, err
		}
	}
	hidden, err := session.binding.listHiddenColumns(definition)
	if err != nil {
		return nil, false, err
	}
	table, err := session.engine.planner.NewTable(definition, options, hidden)
	return table, err == nil, err
}

// listHiddenColumns returns the invisible columns that the statement does not name. The binder expands * to every column that
// it can resolve, so it cannot have both.
func (b *binding) listHiddenColumns(table *catalog.Table) (positions []int, err error) {
	for i := range table.Columns {
		column := &table.Columns[i]
		switch {
		case !column.Invisible:
		case !slices.ContainsFunc(b.queries, func(query *syntax.Query) bool { return syntax.MentionsName(query.Text, column.Name, query.Mode) }):
			positions = append(positions, i)
		case slices.ContainsFunc(b.queries, func(query *syntax.Query) bool { return syntax.HasWildcard(query.Text, query.Mode) }):
			return nil, sqlerror.NewUnsupported("* together with the invisible column %s", column.Name)
		}
	}
	return positions, nil
}

func (database) GetTableNames(*sql.Context) ([]string, error)          { return nil, nil }
func (database) GetTableNamesAsOf(*sql.Context, any) ([]string, error) { return nil, nil }

func (d database) GetViewDefinition(ctx *sql.Context, name string) (sql.ViewDefinition, bool, error) {
	session, name := getSession(ctx), strings.TrimSuffix(name, mysqlcompat.StoredTableSuffix)
	if session.binding.table != nil || len(session.binding.openViews) == 0 && session.findTemporaryTable(d.Name(), name) != nil {
		return sql.ViewDefinition{}, false, nil
	}
	schema, err := session.getCatalog(ctx)
	if err != nil {
		return sql.ViewDefinition{}, false, err
	}
	view := schema.Object(catalog.ObjectView, d.Name(), name)
	if err := session.recordReference(d.Name(), name, view); err != nil || view == nil {
		return sql.ViewDefinition{}, false, err
	}
	if session.binding.viewCount++; session.binding.viewCount > maxViewExpansions {
		return sql.ViewDefinition{}, false, sqlerror.New(1462, "`%s`.`%s` contains view recursion, or the statement uses more than %d views",
			d, name, maxViewExpansions)
	}
	query, err := syntax.ParseQuery(view.Body, syntax.ParseMode(view.SQLMode))
	if err != nil {
		return sql.ViewDefinition{}, false, err
	}
	session.binding.queries = append(session.binding.queries, query)
	text := "CREATE VIEW " + catalog.QuoteIdentifier(name)
	if view.DefaultDatabase != "" {
		text = "CREATE VIEW " + catalog.QuoteQualifiedName(view.DefaultDatabase, name)
	}
	if len(view.ColumnNames) > 0 {
		text += " (" + catalog.JoinIdentifiers(view.ColumnNames, ", ") + ")"
	}
	return sql.ViewDefinition{Name: name, TextDefinition: query.Text, CreateViewStatement: text + " AS " + query.Text, SqlMode: view.SQLMode}, true, nil
}

func (database) AllViews(*sql.Context) ([]sql.ViewDefinition, error)   { return nil, nil }
func (database) CreateView(*sql.Context, string, string, string) error { return errReadOnlyCatalog }
func (database) DropView(*sql.Context, string) error                   { return errReadOnlyCatalog }
