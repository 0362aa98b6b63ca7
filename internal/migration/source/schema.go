package source

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/mariadb"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
)

// The kinds of a Definition besides those of catalog.ObjectKind.
const (
	KindDatabase = "DATABASE"
	KindTable    = "TABLE"
)

// FenceTriggerPrefix starts the names of the triggers that keep an old source read-only. They are not part of its schema.
const FenceTriggerPrefix = "transload_fence_"

// IsFenceTrigger reports whether name has FenceTriggerPrefix.
func IsFenceTrigger(name string) bool { return strings.HasPrefix(name, FenceTriggerPrefix) }

// Definition is the CREATE statement of one schema object, with the session state that it needs.
type Definition struct {
	// Kind is the keyword after CREATE.
	Kind string
	// Database is the default database of SQL. Name equals it for KindDatabase.
	Database, Name string
	// Table is the table of a trigger.
	Table   string
	SQL     string
	SQLMode string
	// Collation is the name of collation_connection, or empty if SQL does not depend on it.
	Collation string
	// DatabaseCollation is the name of the one that a program's database had at its creation.
	DatabaseCollation string
	// TimeZone is that of an event.
	TimeZone string
	// ServerVersion is that of the server that printed SQL, as in ddl.Session.
	ServerVersion int
	// HiddenDefaults has the names of the columns with a default of CURRENT_TIMESTAMP that SQL omits.
	HiddenDefaults []string `json:",omitempty"`
	// UnsupportedFeature names what the cluster could create from SQL, but not with the source's meaning.
	UnsupportedFeature string `json:",omitempty"`
	// KeyTypes is set for a table with a unique functional index.
	KeyTypes ddl.KeyTypes `json:",omitempty"`
}

// Describe names the object in a message.
func (d Definition) Describe() string {
	if d.Kind == KindDatabase {
		return d.Kind + " " + catalog.QuoteIdentifier(d.Name)
	}
	return d.Kind + " " + catalog.QuoteQualifiedName(d.Database, d.Name)
}

func (d Definition) getName() ddl.Name {
	if d.Kind == KindDatabase {
		return ddl.Name{Database: d.Database}
	}
	return ddl.Name{Database: d.Database, Name: d.Name}
}

// GetTableName returns the name of a table or view, or of the table of a trigger. For other objects, Name is empty.
func (d Definition) GetTableName() ddl.Name {
	if d.Kind == KindTable || d.Kind == string(catalog.ObjectView) {
		return d.getName()
	}
	return ddl.Name{Database: d.Database, Name: d.Table}
}

func (t TableSummary) newDefinition() Definition {
	if t.IsView {
		return Definition{Kind: string(catalog.ObjectView), Database: t.Database, Name: t.Name}
	}
	return Definition{Kind: KindTable, Database: t.Database, Name: t.Name}
}

// ExistsIn reports whether schema has an object of this kind and name.
func (d Definition) ExistsIn(schema *catalog.Catalog) bool {
	switch d.Kind {
	case KindDatabase:
		return schema.Database(d.Name) != nil
	case KindTable:
		return schema.Table(d.Database, d.Name) != nil
	default:
		return schema.Object(catalog.ObjectKind(d.Kind), d.Database, d.Name) != nil
	}
}

// Schema is the content of some databases, without rows.
type Schema struct {
	Databases []string
	// Definitions are in an order in which they can be executed without foreign key checks.
	Definitions []Definition
	Tables      []TableSummary
}

// showCreateColumns gives, for each kind, the result columns of SHOW CREATE. Zero is no column.
var showCreateColumns = map[string]struct{ sql, sqlMode, collation, databaseCollation, timeZone int }{
	KindDatabase:                    {sql: 1},
	KindTable:                       {sql: 1},
	string(catalog.ObjectView):      {sql: 1, collation: 3},
	string(catalog.ObjectTrigger):   {sql: 2, sqlMode: 1, collation: 4, databaseCollation: 5},
	string(catalog.ObjectProcedure): {sql: 2, sqlMode: 1, collation: 4, databaseCollation: 5},
	string(catalog.ObjectFunction):  {sql: 2, sqlMode: 1, collation: 4, databaseCollation: 5},
	string(catalog.ObjectEvent):     {sql: 3, sqlMode: 1, collation: 5, databaseCollation: 6, timeZone: 2},
}

// definitionBatchSize is the number of definitions that one connection reads in a turn.
const definitionBatchSize = 32

// ReadSchema reads the definitions of everything in selection. Definitions are not transactional: the caller must rule out
// concurrent DDL. c must not be in a transaction, which would keep a lock on every table.
// The helpers share the work.
func (c *Conn) ReadSchema(ctx context.Context, selection Selection, helpers ...*Conn) (*Schema, error) {
	schema, err := c.listSchema(ctx, selection)
	if err != nil {
		return nil, err
	}
	definitions := make([]*Definition, len(schema.Definitions))
	for i := range definitions {
		definitions[i] = &schema.Definitions[i]
	}
	return schema, distributeBatches(ctx, append([]*Conn{c}, helpers...), slices.Collect(slices.Chunk(definitions, definitionBatchSize)),
		func(conn *Conn, batch []*Definition) error { return conn.readDefinitions(ctx, batch) })
}

// distributeBatches calls read for the batches, in order and on all conns at once, until a call fails.
func distributeBatches(ctx context.Context, conns []*Conn, batches [][]*Definition, read func(*Conn, []*Definition) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	for _, conn := range conns {
		group.Go(func() (err error) {
			for err == nil && groupContext.Err() == nil {
				index := int(nextIndex.Add(1)) - 1
				if index >= len(batches) {
					return nil
				}
				err = read(conn, batches[index])
			}
			return cmp.Or(err, context.Cause(groupContext))
		})
	}
	return group.Wait()
}

// listSchema returns definitions that have only a kind and a name.
func (c *Conn) listSchema(ctx context.Context, selection Selection) (*Schema, error) {
	schema := &Schema{}
	var err error
	if schema.Databases, err = c.ListDatabases(ctx, selection.Databases); err != nil {
		return nil, err
	}
	if schema.Tables, err = c.ListTables(ctx, schema.Databases); err != nil {
		return nil, err
	}
	schema.Definitions, err = c.listObjects(ctx, schema)
	schema.Restrict(selection.IncludesDefinition)
	return schema, err
}

// ListDefinitions returns the kind and name of each object in databases, or in all user databases if that is empty. It opens no table.
func (c *Conn) ListDefinitions(ctx context.Context, databases []string) ([]Definition, error) {
	names, err := c.ListDatabases(ctx, nil)
	schema := &Schema{Databases: slices.DeleteFunc(names, func(name string) bool { return !IsSelected(databases, name) })}
	for index := 0; index < len(schema.Databases) && err == nil; index++ {
		var rows [][]string
		rows, err = c.Query(ctx, "SELECT TABLE_NAME, TABLE_TYPE FROM information_schema.TABLES WHERE TABLE_SCHEMA = "+catalog.QuoteString(schema.Databases[index]))
		for _, row := range rows {
			schema.Tables = append(schema.Tables, TableSummary{Database: schema.Databases[index], Name: row[0], IsView: row[1] == "VIEW"})
		}
	}
	if err != nil {
		return nil, err
	}
	return c.listObjects(ctx, schema)
}

// readDefinitions fills in definitions, which are in the order of Schema.Definitions.
func (c *Conn) readDefinitions(ctx context.Context, definitions []*Definition) (err error) {
	// A table's text is exact only without conversion, which replaces 4-byte characters. The text
	// of the other objects, which follow, is stored in the character set of the client that wrote it.
	isConverting := false
	for _, definition := range definitions {
		if !isConverting && definition.Kind != KindDatabase && definition.Kind != KindTable {
			isConverting = true
			if err := c.Execute(ctx, "SET SESSION character_set_results = 'utf8mb4'"); err != nil {
				return err
			}
		}
		if err = c.readDefinition(ctx, definition); err != nil {
			break
		}
	}
	if !isConverting {
		return err
	}
	return cmp.Or(err, c.Execute(ctx, "SET SESSION character_set_results = 'binary'"))
}

func (c *Conn) listObjects(ctx context.Context, schema *Schema) ([]Definition, error) {
	var definitions, views []Definition
	for _, database := range schema.Databases {
		definitions = append(definitions, Definition{Kind: KindDatabase, Database: database, Name: database})
	}
	for _, table := range schema.Tables {
		if table.IsView {
			views = append(views, table.newDefinition())
		} else {
			definitions = append(definitions, table.newDefinition())
		}
	}
	for _, database := range schema.Databases {
		for _, query := range []string{
			"SELECT ROUTINE_TYPE, ROUTINE_NAME, '', ROUTINE_SCHEMA FROM information_schema.ROUTINES WHERE ROUTINE_SCHEMA = %s",
			"SELECT 'TRIGGER', TRIGGER_NAME, EVENT_OBJECT_TABLE, TRIGGER_SCHEMA FROM information_schema.TRIGGERS WHERE TRIGGER_SCHEMA = %s ORDER BY ACTION_ORDER",
			"SELECT 'EVENT', EVENT_NAME, '', EVENT_SCHEMA FROM information_schema.EVENTS WHERE EVENT_SCHEMA = %s",
		} {
			rows, err := c.Query(ctx, fmt.Sprintf(query, catalog.QuoteString(database)))
			if err != nil {
				return nil, err
			}
			for _, row := range rows {
				// MySQL 5.7 compares the name without regard to case.
				if row[3] == database && (row[0] != string(catalog.ObjectTrigger) || !IsFenceTrigger(row[1])) {
					definitions = append(definitions, Definition{Kind: row[0], Database: database, Name: row[1], Table: row[2]})
				}
			}
		}
	}
	return append(definitions, views...), nil
}

func (c *Conn) readDefinition(ctx context.Context, definition *Definition) error {
	if _, isKnown := showCreateColumns[definition.Kind]; !isKnown {
		return fmt.Errorf("%s has an unknown object type", definition.Describe())
	}
	query := "SHOW CREATE " + definition.Describe()
	rows, err := c.Query(ctx, query)
	// MySQL 5.7 needs a default database for a view with nested derived tables. With the view's own, it would print unqualified names.
	if GetErrorNumber(err) == sqlerror.NoDatabaseSelected && c.Execute(ctx, "USE information_schema") == nil {
		rows, err = c.Query(ctx, query)
	}
	if definition.Kind == KindDatabase && c.profile.MayIgnoreGlobalSelect && IsAccessDenied(err) {
		rows, err = c.readDatabaseWithGlobalSelect(ctx, definition.Name, err)
	}
	if err != nil {
		return err
	}
	return c.completeDefinition(ctx, definition, rows)
}

// completeDefinition sets definition from the rows of its SHOW CREATE statement, and reads what those show inexactly.
func (c *Conn) completeDefinition(ctx context.Context, definition *Definition, rows [][]string) error {
	columns := showCreateColumns[definition.Kind]
	if len(rows) != 1 || len(rows[0]) <= max(columns.sql, columns.collation, columns.databaseCollation) {
		return fmt.Errorf("SHOW CREATE %s returned %d rows; expected one with all columns", definition.Describe(), len(rows))
	}
	row := rows[0]
	if definition.SQL = row[columns.sql]; definition.SQL == "" {
		return fmt.Errorf("the source hides the body of %s; grant SHOW_ROUTINE to the account", definition.Describe())
	}
	if definition.ServerVersion = c.profile.DefinitionVersion; columns.collation > 0 {
		definition.ServerVersion = c.profile.ProgramVersion
	}
	if definition.Kind == KindTable && c.profile.HasMariaDBSyntax {
		definition.SQL, definition.UnsupportedFeature = mariadb.TranslateTable(definition.SQL)
	} else if definition.Kind == KindDatabase && c.profile.HasMariaDBSyntax {
		definition.SQL = mariadb.TranslateStatement(definition.SQL, ddl.Session{}, c.profile)
	}
	if definition.UnsupportedFeature != "" {
		return nil
	}
	if columns.sqlMode > 0 {
		definition.SQLMode, definition.DatabaseCollation = upgradeSQLMode(row[columns.sqlMode], c.profile), row[columns.databaseCollation]
	}
	if columns.timeZone > 0 {
		definition.TimeZone = row[columns.timeZone]
	}
	if columns.collation > 0 {
		definition.Collation = row[columns.collation]
	}
	if columns.collation > 0 && c.profile.HasInexactText {
		return c.restorePrintedClauses(ctx, definition, row[columns.collation-1], columns.sql) // That column is character_set_client.
	}
	if definition.Kind == KindTable {
		if err := c.readHiddenDefaults(ctx, definition); err != nil {
			return err
		}
	}
	if definition.Kind == KindTable && uniqueFunctionalIndexPattern.MatchString(definition.SQL) {
		var err error
		if definition.KeyTypes, err = c.ReadKeyTypes(ctx, ddl.Name{Database: definition.Database, Name: definition.Name}); err != nil {
			return err
		}
	}
	if definition.Kind == KindTable && c.profile.HasInexactText {
		if err := c.restoreLabels(ctx, definition); err != nil {
			return err
		}
		if err := c.restoreStringDefaults(ctx, definition); err != nil {
			return err
		}
	}
	if definition.Kind == KindTable && c.profile.ShowsExactFloatDefaults {
		return c.restoreFloatDefaults(ctx, definition)
	}
	return nil
}
