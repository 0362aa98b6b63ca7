// Package ddl turns a DDL statement into a change of the catalog and the work on rows that the change
// needs. It reads no rows and has no side effects. Errors are *sqlerror.Error with MySQL's numbers;
// whatever cannot be done exactly is error 1235.
package ddl

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl/syntax"
	"github.com/transload/transload/internal/sql/lexer"
)

// Result is the plan of one statement.
type Result struct {
	// PromotableTimestamp is the column that a source's statement gave ON UPDATE if it ran with explicit_defaults_for_timestamp=OFF.
	// It is nil if the binlog has that variable, or if no column depends on it.
	PromotableTimestamp *ColumnName
	// Change is never nil, but may change nothing besides the catalog's version.
	Change *catalog.Change
	// Counters are committed with Change.
	Counters []Counter
	// SetsAutoIncrement is true if the statement has that table option.
	SetsAutoIncrement bool
	// RecountTable, if set, got a new AUTO_INCREMENT counter, which must be raised to the largest
	// value in the column.
	RecountTable *catalog.Table
	// Work is nil if the existing rows and index entries are valid as they are.
	Work *Work
	// CopiedTableID, unless zero, is the table that MySQL would copy. The execution of a client's statement sets CopiedRowCount.
	CopiedTableID  uint32
	CopiedRowCount uint64
	// KeepsColumnValues marks an ALTER TABLE or an index statement after which the table has the same name,
	// primary key and rows, and each of its earlier columns the same name and values.
	KeepsColumnValues bool
	Warnings          []*sqlerror.Error
	// BinlogSQL is the statement for a replica, in UTF-8. It names the definer of a stored program,
	// and the columns of CREATE TABLE ... SELECT.
	BinlogSQL string
	// IsBinlogSQLGenerated tells that BinlogSQL is written for the default session settings.
	IsBinlogSQLGenerated bool
	// IsUnlogged marks a statement that changes nothing and that a replica must not repeat.
	IsUnlogged bool
	// TargetDatabase is the database that the statement creates, alters or drops.
	TargetDatabase string
	// counterOffset, unless 0, is the position in BinlogSQL at which FormatBinlogSQL inserts the AUTO_INCREMENT option.
	counterOffset int
	// binlogComment precedes BinlogSQL, and tells a replay what the statement itself cannot.
	binlogComment string
	replayContext replayContext
	// IsReplayed is that of the Session.
	IsReplayed bool
	// UsesTime tells that existing rows may get Session.Time, which a replica must then use as well.
	UsesTime bool
	// SetsSchedule tells that an event takes the session's time zone.
	SetsSchedule bool
	// UsesUnloggedSettings tells that the result may depend on div_precision_increment, default_week_format or block_encryption_mode.
	UsesUnloggedSettings bool
	// NewIDs are the IDs that the plan assigned, in order.
	NewIDs []uint32
}

// Counter is the largest used value of an AUTO_INCREMENT counter.
type Counter struct {
	ID    uint32
	Value uint64
}

// planner holds the state of one Plan. Like lexer.Cursor it keeps the first error, so a step may
// report a failure and go on as long as it does not depend on what failed.
type planner struct {
	// isCopied is the result of isCopiedByMySQL for the table of the statement.
	isCopied  bool
	session   Session
	statement *syntax.Statement
	// catalog includes the effects of the steps so far.
	catalog          *catalog.Catalog
	lastID           uint32
	reservedIDs      []uint32
	result           Result
	err, deferredErr error
	// dependsOnAlgorithm tells that ALGORITHM=COPY changes the values that the statement computes, or makes it valid.
	dependsOnAlgorithm bool
	// binlogEdits have offsets in the original statement.
	binlogEdits []lexer.Edit
}

// Plan returns the plan of sql on current.
func Plan(current *catalog.Catalog, session Session, sql string) (*Result, error) {
	return PlanWithIDs(current, session, sql, nil)
}

// PlanWithIDs is Plan that assigns reservedIDs, in order, before any new ID. With the NewIDs of an
// earlier plan of the statement on the same table, it repeats that plan on a later catalog.
func PlanWithIDs(current *catalog.Catalog, session Session, sql string, reservedIDs []uint32) (*Result, error) {
	session.NameCase = cmp.Or(current.NameCase, session.NameCase)
	statement, text, err := session.parse(sql)
	if err != nil {
		return nil, err
	}
	if statement.NameLengthError != nil {
		return nil, statement.NameLengthError
	}
	if session.Time.IsZero() {
		session.Time = time.Now()
	}
	p := &planner{session: session, statement: statement, catalog: current, lastID: current.LastID, reservedIDs: reservedIDs}
	p.result.BinlogSQL, p.result.IsReplayed = text, session.IsReplayed
	if statement.HasCastTimestampCall {
		p.selectCurrentSemantics()
	}
	p.planStatement()
	p.rejectMySQL57CharUsing(text)
	p.editBinlogSQL()
	for _, option := range statement.ServerOptions {
		p.rejectIfReplayed("the option %s", option)
	}
	if err := cmp.Or(p.err, p.deferredErr); err != nil {
		return nil, err
	}
	p.result.UsesUnloggedSettings = p.result.UsesUnloggedSettings || len(statement.WeekModeOffsets) > 0 || p.result.Work != nil && len(p.result.Work.ListExpressions()) > 0
	p.result.Change = catalog.Diff(current, p.catalog)
	return &p.result, nil
}

func (p *planner) planStatement() {
	s := p.statement
	switch {
	case s.Action == ActionNone:
		p.reject("the statement %.40q as DDL", p.result.BinlogSQL)
	case !slices.ContainsFunc(s.Names, p.session.includes) && (s.Table.RenameTo == nil || !p.session.includes(*s.Table.RenameTo)):
	case s.IsTemporary && !p.session.isClient():
		// The rows of a temporary table are not in the binlog.
	case s.IsTemporary && !p.session.IsTemporary:
		p.reject("a temporary table in the cluster's catalog")
	case s.Unsupported != "":
		p.reject("%s", s.Unsupported)
	case s.Object == ObjectDatabase:
		p.planDatabase()
	case s.Object == ObjectIndex, s.Object == ObjectTable && s.Action == ActionAlter:
		p.planAlterTable()
	case s.Object != ObjectTable:
		p.planProgram()
	case s.Action == ActionCreate:
		p.planCreateTable()
	case s.Action == ActionDrop:
		p.planDropTables()
	case s.Action == ActionTruncate:
		p.planTruncateTable()
	default:
		for pair := range slices.Chunk(s.Names, 2) {
			p.renameTableOrView(pair[0], pair[1])
		}
	}
}

func (p *planner) failWith(err error) {
	if p.err == nil {
		p.err = err
	}
}

func (p *planner) fail(number uint16, format string, arguments ...any) {
	p.failWith(sqlerror.New(number, format, arguments...))
}

// failForClient reports an error that the source, which has executed the statement, did not.
func (p *planner) failForClient(number uint16, format string, arguments ...any) {
	if p.session.isClient() {
		p.fail(number, format, arguments...)
	}
}

// deferForClient is failForClient for an error that MySQL reports only if it finds no other.
func (p *planner) deferForClient(number uint16, format string, arguments ...any) {
	if p.session.isClient() && p.deferredErr == nil {
		p.deferredErr = sqlerror.New(number, format, arguments...)
	}
}

// failUnlessConditional reports an error that IF EXISTS or IF NOT EXISTS turns into a warning.
func (p *planner) failUnlessConditional(number uint16, format string, arguments ...any) {
	if p.statement.IsConditional {
		p.warn(number, format, arguments...)
	} else {
		p.fail(number, format, arguments...)
	}
}

// failIfStrict reports an error that is a warning outside strict mode.
func (p *planner) failIfStrict(number uint16, format string, arguments ...any) {
	if p.session.isStrict() && p.session.isClient() {
		p.fail(number, format, arguments...)
	} else {
		p.warn(number, format, arguments...)
	}
}

func (p *planner) warn(number uint16, format string, arguments ...any) {
	p.result.Warnings = append(p.result.Warnings, sqlerror.New(number, format, arguments...))
}

func (p *planner) reject(format string, arguments ...any) {
	p.failWith(sqlerror.NewUnsupported(format, arguments...))
}

func (p *planner) allocateID() uint32 {
	var id uint32
	if count := len(p.result.NewIDs); count < len(p.reservedIDs) {
		id = p.reservedIDs[count]
	} else {
		p.lastID++
		id = p.lastID
	}
	p.result.NewIDs = append(p.result.NewIDs, id)
	return id
}

// apply adds change to the plan, unless the plan has failed.
func (p *planner) apply(change catalog.Change) {
	if p.err != nil {
		return
	}
	change.BaseVersion, change.LastID = p.catalog.Version, p.lastID
	next, err := p.catalog.Apply(&change)
	if err != nil {
		p.fail(sqlerror.UnknownError, "invalid schema change: %w", err)
		return
	}
	p.catalog = next
}

func (p *planner) putTables(tables ...*catalog.Table) {
	for _, table := range tables {
		p.checkReplayableFileNames(table)
	}
	p.apply(catalog.Change{PutTables: tables})
}

// findDatabase and findTable fail if they return nil.
func (p *planner) findDatabase(name string) *catalog.Database {
	database := p.catalog.Database(name)
	if database == nil {
		p.fail(sqlerror.UnknownDatabase, "Unknown database '%s'", name)
	}
	return database
}

func (p *planner) findTable(name Name) *catalog.Table {
	table := p.catalog.Table(name.Database, name.Name)
	switch {
	case !p.session.includes(name):
		// A table of that name is the cluster's own.
		p.reject("a statement that takes table %s.%s from a database that is not migrated", name.Database, name.Name)
		return nil
	case table != nil:
	case p.getView(name) != nil:
		p.fail(sqlerror.WrongObject, "'%s.%s' is not BASE TABLE", name.Database, name.Name)
	case p.findDatabase(name.Database) != nil:
		p.fail(sqlerror.NoSuchTable, "Table '%s.%s' doesn't exist", name.Database, name.Name)
	}
	return table
}

func (p *planner) getView(name Name) *catalog.Object {
	return p.catalog.Object(catalog.ObjectView, name.Database, name.Name)
}

func (p *planner) hasTableOrView(name Name) bool {
	return p.catalog.Table(name.Database, name.Name) != nil || p.getView(name) != nil
}

// checkName rejects the names that the parser accepts and MySQL does not.
func (p *planner) checkName(number uint16, kind, name string) {
	if name == "" || strings.HasSuffix(name, " ") {
		p.fail(number, "Incorrect %s name '%s'", kind, name)
	}
}

// GetTableName returns the qualified name of table.
func GetTableName(table *catalog.Table) Name { return Name{Database: table.Database, Name: table.Name} }

// copyTable returns the next version of table. Its slices are shared and must be replaced, not modified.
func copyTable(table *catalog.Table) *catalog.Table {
	next := *table
	next.Version++
	return &next
}

func containsName(names []string, name string) bool {
	return slices.ContainsFunc(names, func(candidate string) bool { return catalog.EqualNames(candidate, name) })
}
