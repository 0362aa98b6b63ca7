package engine

import (
	"cmp"
	"context"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/dml"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// compiledObjects caches the table expressions and stored programs of one catalog version for one session.
type compiledObjects struct {
	// writtenTables has the results of listExclusiveTables. It may be nil.
	writtenTables  map[*catalog.Object][]*catalog.Table
	catalogVersion uint64
	tables         map[compiledTableKey]*compiledTable
	// lastTable is tables[lastKey]. It saves the hashing for each row of a scan.
	lastKey   compiledTableKey
	lastTable *compiledTable
	programs  map[*catalog.Object]*program.Program
}

// compiledTableKey has the session settings that binding may build into an expression.
type compiledTableKey struct {
	table                                     *catalog.Table
	mode                                      sqlvalue.Mode
	divisionScaleIncrement, defaultWeekFormat int
}

// compiledTable holds the expressions of a table, each compiled on first use.
type compiledTable struct {
	rules *dml.Rules
	// virtualColumns is aligned with the columns. It is separate from rules, so that an unsupported expression fails only its readers.
	virtualColumns []*dml.RowExpression
	// computedOnRead has the positions for which catalog.Table.IsComputedOnRead is true.
	computedOnRead []int
	// rowDependencies is nil until the first write.
	rowDependencies *ddl.RowDependencies
	// expressionsByText is nil until replicaEvaluator.CompileExpression fills it.
	expressionsByText map[string]*dml.RowExpression
}

// getCompiled drops the entries of earlier catalogs. The keys are immutable definitions, so no entry is ever wrong.
func (s *Session) getCompiled(schema *catalog.Catalog) *compiledObjects {
	if v := &s.variableTypes; v.routineCatalogVersion != schema.Version {
		v.routineTypes, v.routineCatalogVersion = nil, schema.Version
	}
	if s.compiled.tables == nil || s.compiled.catalogVersion != schema.Version {
		s.compiled = compiledObjects{catalogVersion: schema.Version, tables: map[compiledTableKey]*compiledTable{}, programs: map[*catalog.Object]*program.Program{}}
	}
	return &s.compiled
}

func (s *Session) newCompiledTableKey(table *catalog.Table) compiledTableKey {
	return compiledTableKey{table, s.values.Mode, s.values.DivisionScaleIncrement, s.values.DefaultWeekFormat}
}

func (s *Session) getCompiledTable(table *catalog.Table) *compiledTable {
	cache := s.getCompiled(s.statement.catalog)
	key := s.newCompiledTableKey(table)
	if key != cache.lastKey {
		if cache.tables[key] == nil {
			cache.tables[key] = newCompiledTable(table)
		}
		cache.lastKey, cache.lastTable = key, cache.tables[key]
	}
	return cache.lastTable
}

func newCompiledTable(table *catalog.Table) *compiledTable {
	compiled := &compiledTable{virtualColumns: make([]*dml.RowExpression, len(table.Columns))}
	for columnIndex := range table.Columns {
		if table.IsComputedOnRead(columnIndex) {
			compiled.computedOnRead = append(compiled.computedOnRead, columnIndex)
		}
	}
	return compiled
}

func (s *Session) compileRowExpression(ctx *expression.Context, table *catalog.Table, text string) (*dml.RowExpression, error) {
	bound, err := s.bindRowExpression(ctx, table, text)
	if err != nil {
		return nil, err
	}
	compiled := dml.NewRowExpression(table, bound)
	if ctx.UnderestimatesReplace() && !ctx.ValidatesIndexLength && strings.Contains(text, "replace(") {
		ctx.ValidatesIndexLength = true
		defer func() { ctx.ValidatesIndexLength = false }()
		if bound, err = s.bindRowExpression(ctx, table, text); err == nil && bound.Value.Type().Length < compiled.Type().Length {
			compiled.MaxKeyLength = bound.Value.Type().Length
		}
	}
	return compiled, err
}

// bindRowExpression binds an expression of a table's definition. Its value does not depend on the session's collation or on
// NO_BACKSLASH_ESCAPES.
func (s *Session) bindRowExpression(ctx *expression.Context, table *catalog.Table, text string) (plan.RowExpression, error) {
	return binder.BindStoredDefinition(ctx, &environment{session: s, ctx: ctx}, table, text)
}

// writeHost implements dml.Host.
type writeHost struct{ session *Session }

func (h writeHost) GetRules(ctx *expression.Context, table *catalog.Table) (*dml.Rules, error) {
	compiled := h.session.getCompiledTable(table)
	if compiled.rules != nil {
		return compiled.rules, nil
	}
	rules, err := dml.NewRules(table, func(text string) (*dml.RowExpression, error) { return h.session.getRowExpression(ctx, table, text) })
	if err == nil {
		compiled.rules = rules
	}
	return rules, err
}

func (h writeHost) FireTrigger(ctx *expression.Context, trigger *catalog.Object, table *catalog.Table, before, after rowcodec.Row, isAssigned []bool) error {
	return h.session.fireTrigger(ctx, trigger, table, before, after, isAssigned)
}

func (h writeHost) HasWarnings() bool { return h.session.diagnostics.Count > 0 }

func (h writeHost) ClearWarnings() { h.session.ClearWarnings() }

// NewEvaluator returns the evaluator of generated columns, expression defaults and checks for schema changes.
func (e *Engine) NewEvaluator() schemachange.Evaluator { return evaluator{e} }

type evaluator struct{ engine *Engine }

// newSession returns a session that reads no table and takes no lock, and so needs no closing.
func (e evaluator) newSession(settings ddl.Session) *Session {
	session := e.engine.NewSession(SessionOptions{})
	if !settings.IsFromEarlierRelease() {
		session.SetCurrentDatabase(settings.Database)
	}
	session.variables.Values["sql_mode"] = settings.SQLMode
	session.variables.Values["collation_connection"] = cmp.Or(settings.Collation, catalog.CollationDefault).Name()
	if session.variables.Values["time_zone"] = "UTC"; settings.TimeZone != nil {
		session.variables.Values["time_zone"] = settings.TimeZone.String()
	}
	session.refreshSettings()
	session.values.TimeZone, session.settings.FixedTime = cmp.Or(settings.TimeZone, session.values.TimeZone), settings.Time
	session.values.DivisionScaleIncrement = *cmp.Or(settings.DivisionScaleIncrement, &session.values.DivisionScaleIncrement)
	session.values.DefaultWeekFormat, session.values.CheckTimeZone = settings.DefaultWeekFormat, settings.CheckTimeZone
	session.values.BlockEncryptionMode = cmp.Or(settings.BlockEncryptionMode, session.values.BlockEncryptionMode)
	session.values.MaxPacketSize = cmp.Or(settings.MaxPacketSize, session.values.MaxPacketSize)
	return session
}

func (e evaluator) Compile(ctx context.Context, settings ddl.Session, table *catalog.Table, text string,
	target *catalog.Column) (func(rowcodec.Row) (rowcodec.Value, error), error) {
	session := e.newSession(settings)
	sqlContext := session.NewContext(ctx)
	var rowError error
	if settings.IsFromEarlierRelease() {
		table, rowError = definitionBinder{session, sqlContext}.adaptToEarlierRelease(table, text, target)
	} else if strings.Contains(text, "connection_id()") { // Neither a binlog nor an interrupted statement has that ID.
		rowError = sqlerror.NewUnsupported("CONNECTION_ID() as the value of existing rows; add the column first, and then set its default")
	}
	if rowError != nil {
		return func(rowcodec.Row) (rowcodec.Value, error) { return nil, rowError }, nil
	}
	var compiled *dml.RowExpression
	err := session.runRecovering(func() (err error) {
		compiled, err = session.compileRowExpression(sqlContext, table, text)
		return err
	})
	if err != nil {
		return nil, toSQLError(err)
	}
	if target != nil && !settings.IsFromEarlierRelease() {
		compiled = compiled.ConvertForColumn(target)
	}
	destination := expression.Destination{Column: target, Strict: session.values.Mode.Strict}
	return func(row rowcodec.Row) (cell rowcodec.Value, err error) {
		destination.RowNumber++
		session.diagnostics, session.values.IsStrict = program.Diagnostics{}, destination.Strict
		err = session.runRecovering(func() error {
			value, t, err := compiled.Evaluate(sqlContext, row)
			if err == nil && target == nil {
				err = compiled.ValidateKey(sqlContext, value)
			} else if err == nil {
				cell, err = expression.Store(sqlContext, destination, value, t)
			}
			return err
		})
		if err != nil {
			return nil, toSQLError(err)
		}
		return cell, nil
	}, nil
}
