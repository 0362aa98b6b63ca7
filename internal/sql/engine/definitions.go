package engine

import (
	"context"
	"slices"
	"strings"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/builtin"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/dml"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/parser"
	"github.com/transload/transload/internal/types/rowcodec"
)

// definitionBinder binds stored definitions in a catalog that need not be committed. It reads no row and checks no privilege.
type definitionBinder struct {
	session *Session
	ctx     *expression.Context
}

func (e *Engine) newDefinitionBinder(ctx context.Context, schema *catalog.Catalog) definitionBinder {
	return New(Config{Pipeline: e.config.Pipeline, Transactions: e.config.Transactions, Logger: e.config.Logger}).bindInNewSession(ctx, schema)
}

func (e *Engine) bindInNewSession(ctx context.Context, schema *catalog.Catalog) definitionBinder {
	session := e.NewSession(SessionOptions{})
	session.statement.catalog = schema
	return definitionBinder{session, session.NewContext(ctx)}
}

func (b definitionBinder) run(body func() error) error {
	if err := b.session.runRecovering(body); err != nil {
		return toSQLError(err)
	}
	return nil
}

// listFields returns the columns of the query in text, under the default database and sql_mode of view.
func (b definitionBinder) listFields(view *catalog.Object, text string) ([]*wire.Field, error) {
	query, err := parser.ParseQuery(text, parser.ParseMode(view.SQLMode, b.session.GetNameCase()))
	if err != nil {
		return nil, err
	}
	return b.listQueryFields(view, query)
}

func (b definitionBinder) useViewSettings(view *catalog.Object) {
	b.session.SetCurrentDatabase(view.DefaultDatabase)
	b.session.variables.Values["sql_mode"] = view.SQLMode
	b.session.refreshSettings()
	b.session.isViewDefinition = true
}

// IsViewDefinition implements binder.DefinitionEnvironment.
func (e *environment) IsViewDefinition() bool { return e.session.isViewDefinition }

func (b definitionBinder) listQueryFields(view *catalog.Object, query *ast.Query) (fields []*wire.Field, err error) {
	b.useViewSettings(view)
	err = b.run(func() error {
		bound, err := b.session.describeQuery(b.ctx, query)
		if err == nil {
			fields = b.session.newResultColumns(bound.Columns).fields
		}
		return err
	})
	return fields, err
}

// ExpandWildcards implements schemachange.Evaluator.
func (e evaluator) ExpandWildcards(ctx context.Context, schema *catalog.Catalog, view *catalog.Object) string {
	binder, explicit := e.engine.newDefinitionBinder(ctx, schema), *view
	explicit.Body = parser.ConvertTableStatements(view.Body, parser.ParseMode(view.SQLMode, schema.NameCase))
	return binder.convertUsingClauses(view, binder.expandWildcards(schema, &explicit))
}

func (b definitionBinder) expandWildcards(schema *catalog.Catalog, view *catalog.Object) string {
	body := b.qualifyNames(view)
	isQualified := body != view.Body
	for _, wildcard := range slices.Backward(parser.ListWildcards(body, parser.ParseMode(view.SQLMode, schema.NameCase))) {
		// A wildcard stays if its tables do not bind alone, as in a recursive or lateral reference.
		fields, err := b.listQueryFields(view, wildcard.Query)
		if err != nil {
			continue
		}
		names := make([]string, len(fields))
		for i, field := range fields {
			if names[i] = catalog.QuoteIdentifier(field.Name); field.Table != "" {
				names[i] = catalog.QuoteIdentifier(field.Table) + "." + names[i]
			}
		}
		expanded := body[:wildcard.Start] + " " + strings.Join(names, ", ") + " " + body[wildcard.End:]
		if _, err := b.listFields(view, expanded); err == nil {
			body = expanded
		}
	}
	if !isQualified {
		return b.shortenAndQualifyNames(view, body)
	}
	return body
}

// formatPortableBody returns the query of view in a form that, as MySQL's, needs neither the sql_mode nor the default database of
// its creation. A dump records neither.
func formatPortableBody(schema *catalog.Catalog, view *catalog.Object) string {
	database := generic.IfElse(view.DefaultDatabase == view.Database, "", view.DefaultDatabase)
	return parser.FormatPortableQuery(view.Body, parser.ParseMode(view.SQLMode, schema.NameCase), database, func(name string) bool {
		name = strings.ToLower(name)
		return !builtin.IsFunction(name) && sessionFunctions[name] == nil && schema.Object(catalog.ObjectFunction, database, name) != nil
	})
}

// formatPortableView returns the CREATE statement of view with the result of formatPortableBody. As in MySQL, it omits the view's
// database if that is currentDatabase, so that a dump can be restored under another name.
func formatPortableView(schema *catalog.Catalog, view *catalog.Object, currentDatabase string) string {
	body := formatPortableBody(schema, view)
	if currentDatabase == view.Database {
		body = parser.RemoveDatabase(body, parser.ParseMode("", schema.NameCase), view.Database)
	}
	return view.WithBody(body).SQL
}

// FindUnsupportedDefinitions calls report for each table of schema whose rows no statement can change, and for each view and
// stored program that is known to be refused when it is used. kind is "TABLE" or a catalog.ObjectKind.
func (e *Engine) FindUnsupportedDefinitions(ctx context.Context, schema *catalog.Catalog, report func(kind, database, name string, cause error)) {
	binder := e.newDefinitionBinder(ctx, schema)
	for _, table := range schema.AllTables() {
		if err := binder.checkTable(table); err != nil {
			report("TABLE", table.Database, table.Name, err)
		}
	}
	for _, object := range schema.AllObjects() {
		if err := binder.checkObject(object); err != nil {
			report(string(object.Kind), object.Database, object.Name, err)
		}
	}
}

func (b definitionBinder) checkTable(table *catalog.Table) error {
	return b.run(func() error {
		_, err := dml.NewRules(table, func(text string) (*dml.RowExpression, error) {
			return b.session.compileRowExpression(b.ctx, table, text)
		})
		return err
	})
}

// checkObject binds a view or a stored program. The names of functions are checked apart, for the statements on temporary tables.
func (b definitionBinder) checkObject(object *catalog.Object) error {
	if object.Kind == catalog.ObjectView {
		return b.checkView(object)
	}
	program, err := b.session.parseStoredProgram(object)
	if err != nil {
		return err
	}
	for c := lexer.NewCursor(program.BodyText, lexer.ParseMode(object.SQLMode)); c.Token.Kind != lexer.End; c.Advance() {
		isCall := c.Token.Kind == lexer.Word && c.Peek().Is("(") && !slices.ContainsFunc([]string{".", "into", "call"}, c.Previous.Is)
		if name := strings.ToLower(c.Token.Text); isCall && !builtin.IsFunction(name) && sessionFunctions[name] == nil && isNativeFunction(name) {
			return sqlerror.NewUnsupported("the function %s", name)
		}
	}
	return b.checkProgram(b.session.statement.catalog, object, true)
}

// checkView also plans the query, since the planner does not support all that binds.
func (b definitionBinder) checkView(view *catalog.Object) error {
	if _, err := b.listFields(view, view.Body); err != nil {
		return err
	}
	checker := commandChecker{definitionBinder: b, checksOnlySupport: true}
	checker.checkText(view.Body)
	return checker.err
}

// defineColumns returns the definitions that the result columns of a query have in a view or a new table.
func (s *Session) defineColumns(schema []binder.Column) (columns []catalog.Column, err error) {
	for _, result := range schema {
		column := catalog.Column{Name: result.Name, Nullable: true, Default: &catalog.Default{}}
		if result.Origin.Table != nil {
			source := &result.Origin.Table.Columns[result.Origin.Index]
			if column.Type, column.Comment, column.HasExplicitCollation = source.Type, source.Comment, source.HasExplicitCollation; source.Nullable == result.IsNullable && source.Generated == nil {
				column.Nullable, column.Default, column.OnUpdateCurrentTimestamp = source.Nullable, source.Default, source.OnUpdateCurrentTimestamp
			}
			if source.AutoIncrement {
				column.Default = &catalog.Default{Value: rowcodec.AppendZero(nil, &source.Type)}
			}
		} else if column.Type, err = ddl.ParseType(formatColumnType(result.Type), s.values.Collation); err != nil {
			return nil, err
		} else if result.IsDefinedNotNull() {
			column.Nullable = false
			column.Default = newZeroDefault(&column)
		}
		columns = append(columns, column)
	}
	return columns, nil
}

// newZeroDefault returns the default of a computed NOT NULL column. It is nil for a date and for a large object.
func newZeroDefault(column *catalog.Column) *catalog.Default {
	switch kind := column.Type.Kind; {
	case kind.IsTemporal() && kind != catalog.KindTime, kind == catalog.KindText, kind == catalog.KindBlob, kind == catalog.KindJSON, kind == catalog.KindGeometry:
		return nil
	}
	return &catalog.Default{Value: rowcodec.GetImplicitDefault(column)}
}
