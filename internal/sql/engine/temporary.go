package engine

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/dml"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/rowcodec"
)

// A temporary table hides a table or view of the same name from its session, except within views. Its definition is planned like any
// other, on a catalog that only the session has. Once it exists, no privilege is checked for it.

const maxTemporaryTableCount = 1024

// findTemporaryTable returns nil if the session has no such table.
func (s *Session) findTemporaryTable(databaseName, name string) *catalog.Table {
	if temporary := s.locks.TemporaryCatalog(); temporary != nil {
		return temporary.Table(databaseName, name)
	}
	return nil
}

// findTable returns the temporary table of that name, or else the table of schema, or nil.
func (s *Session) findTable(schema *catalog.Catalog, name ast.Name) *catalog.Table {
	return cmp.Or(s.findTemporaryTable(name.Database, name.Name), schema.Table(name.Database, name.Name))
}

func (s *Session) isTemporaryTable(name ddl.Name) bool {
	return s.findTemporaryTable(name.Database, name.Name) != nil
}

// changesTemporaryTables reports whether statement is for executeTemporaryDDL. As in MySQL, RENAME TABLE is not.
func (s *Session) changesTemporaryTables(statement *ddl.Classification) bool {
	switch {
	case statement.IsTemporary:
		return true
	case statement.Object == ddl.ObjectTable && statement.Action == ddl.ActionDrop:
		return slices.ContainsFunc(statement.Targets, s.isTemporaryTable)
	case statement.Object == ddl.ObjectIndex, statement.Object == ddl.ObjectTable && statement.Action != ddl.ActionCreate && statement.Action != ddl.ActionRename:
		return s.isTemporaryTable(statement.Targets[0])
	}
	return false
}

func (s *Session) executeTemporaryDDL(ctx *expression.Context, f *frame, session ddl.Session, text string, statement *ddl.Classification) (Result, error) {
	if !statement.IsTemporary {
		if err := s.ImplicitCommit(ctx); err != nil {
			return Result{}, err
		}
	}
	if s.transaction != nil && s.current.ReadOnly || s.transaction == nil && s.isNextTransactionReadOnly() {
		return Result{}, txn.ErrReadOnly
	}
	for _, name := range statement.Targets {
		if slices.Contains(s.usedTables, s.findTemporaryTable(name.Database, name.Name)) {
			return Result{}, binder.NewReopenError(name.Name)
		}
	}
	if statement.Action == ddl.ActionAlter && len(statement.Targets) > 1 {
		if err := s.checkTableAccess(accounts.Create|accounts.Insert, statement.Targets[1].Database, statement.Targets[1].Name); err != nil {
			return Result{}, err
		}
	}
	if statement.IsLike && s.lockedTables != nil {
		if err := s.requireTableLocks(statement.References, false); err != nil {
			return Result{}, err
		}
	}
	session.IsTemporary = true
	switch {
	case statement.Object == ddl.ObjectTable && statement.Action == ddl.ActionDrop:
		return Result{}, s.dropTemporaryTables(ctx, f, session, text, statement)
	case statement.Select != "":
		return s.createTemporaryTableFromQuery(ctx, f, session, text, statement)
	}
	definition, err := s.changeTemporaryTable(ctx, session, text, statement)
	if err != nil || definition == nil {
		return Result{}, err
	}
	// As in MySQL, every change copies the table and counts its rows.
	var result Result
	err = s.locks.FindTemporaryTable(definition).VisitRows(func([]byte) error { result.AffectedRows++; return nil })
	return result, err
}

// dropTemporaryTables first drops the other tables of a DROP TABLE, which may fail.
func (s *Session) dropTemporaryTables(ctx *expression.Context, f *frame, session ddl.Session, text string, statement *ddl.Classification) error {
	if !statement.IsTemporary {
		var temporaryNames, otherNames []string
		for _, target := range statement.Targets {
			names := generic.IfElse(s.isTemporaryTable(target), &temporaryNames, &otherNames)
			*names = append(*names, catalog.QuoteQualifiedName(target.Database, target.Name))
		}
		if text = "DROP TABLE " + strings.Join(temporaryNames, ", "); otherNames != nil {
			if _, err := s.executeText(ctx, f, "DROP TABLE "+generic.IfElse(statement.IsConditional, "IF EXISTS ", "")+strings.Join(otherNames, ", ")); err != nil {
				return err
			}
		}
	}
	_, err := s.changeTemporaryTable(ctx, session, text, statement)
	return err
}

// getTemporaryCatalog returns the session's temporary tables, and the databases in which statement may create one.
func (s *Session) getTemporaryCatalog(ctx *expression.Context, statement *ddl.Classification) (_ *catalog.Catalog, err error) {
	current := cmp.Or(s.locks.TemporaryCatalog(), catalog.New())
	change := catalog.Change{BaseVersion: current.Version, LastID: catalog.FirstTemporaryID}
	for _, target := range statement.Targets {
		if statement.Action == ddl.ActionDrop || s.isTemporaryTable(target) {
			continue
		}
		if err := s.checkAccess(func(access *accounts.Access) error {
			return access.CheckDatabase(accounts.CreateTemporaryTables, target.Database)
		}); err != nil {
			return nil, err
		}
		if err := s.rejectSystemDatabase(target.Database); err != nil {
			return nil, err
		}
		if err := s.runWithoutTransaction(ctx, func() error {
			found, err := s.findDatabase(ctx, target.Database)
			change.PutDatabases = append(change.PutDatabases, found)
			return err
		}); err != nil {
			return nil, err
		}
		if current.TableCount() >= maxTemporaryTableCount {
			return nil, sqlerror.New(sqlerror.CannotCreateTable, "Can't create table '%s': a session may have %d temporary tables", target.Name, maxTemporaryTableCount)
		}
	}
	return current.Apply(&change)
}

// changeTemporaryTable executes a statement without its query, and returns the table that it has created or changed, if any.
func (s *Session) changeTemporaryTable(ctx *expression.Context, session ddl.Session, text string, statement *ddl.Classification) (*catalog.Table, error) {
	current, err := s.getTemporaryCatalog(ctx, statement)
	if err != nil {
		return nil, err
	}
	if statement.IsLike && session.Template == nil {
		if session.Template, err = s.findTemplate(ctx, statement.References[0]); err != nil {
			return nil, err
		}
	}
	result, err := ddl.Plan(current, session, text)
	if err == nil {
		err = cmp.Or(s.checkPrimaryKeys(statement, current, result), s.engine.validateTables(ctx, current, ctx.Mode, result))
	}
	if err != nil {
		return nil, err
	}
	next, err := current.Apply(result.Change)
	if err != nil {
		return nil, err
	}
	var definition *catalog.Table
	var rows *txn.TemporaryTable
	if len(result.Change.PutTables) > 0 {
		definition = result.Change.PutTables[0]
		rows = s.engine.config.Transactions.NewTemporaryTable(definition)
		err = s.fillTemporaryTable(ctx, session, result, current.TableByID(definition.ID), rows)
	}
	if err == nil {
		err = s.locks.SetTemporaryTables(next, rows)
		s.recordEvents(eventStateChange)
	}
	if err != nil && rows != nil {
		rows.Close()
	}
	for _, warning := range result.Warnings {
		expression.Note(ctx, warning)
	}
	clear(s.compiled.tables)
	return definition, err
}

// findTemplate returns the stored table that CREATE TEMPORARY TABLE ... LIKE names.
func (s *Session) findTemplate(ctx *expression.Context, name ddl.Name) (template *catalog.Table, err error) {
	err = s.runWithoutTransaction(ctx, func() error {
		schema, err := s.getCatalog(ctx)
		if err != nil {
			return err
		}
		if template = schema.Table(name.Database, name.Name); template == nil {
			err = sqlerror.NewNoSuchTable(name.Database, name.Name)
		}
		return cmp.Or(s.checkTableAccess(accounts.Select, name.Database, name.Name), err)
	})
	return template, err
}

// fillTemporaryTable copies the rows of old, which is nil for a new table, to the table that result defines.
func (s *Session) fillTemporaryTable(ctx *expression.Context, session ddl.Session, result *ddl.Result, old *catalog.Table, rows *txn.TemporaryTable) (err error) {
	definition := result.Change.PutTables[0]
	for _, counter := range result.Counters {
		rows.AutoIncrement = counter.Value
	}
	if isTruncated := result.Work == nil && old != nil && old.Primary.ID != definition.Primary.ID; old == nil || isTruncated {
		return nil
	}
	oldRows := s.locks.FindTemporaryTable(old)
	if old.AutoIncrementCounterID == definition.AutoIncrementCounterID {
		rows.AutoIncrement = oldRows.AutoIncrement
	}
	convert := func(encoded []byte) (rowcodec.Row, error) { return rowcodec.DecodeRow(nil, definition, encoded) }
	if result.Work != nil {
		if convert, err = schemachange.NewRowConverter(ctx, session, s.engine.NewEvaluator(), result); err != nil {
			return err
		}
	}
	err = oldRows.VisitRows(func(encoded []byte) error {
		row, err := convert(encoded)
		if err != nil {
			return err
		}
		return cmp.Or(rows.Insert(row), ctx.Err())
	})
	if duplicate, ok := errors.AsType[*txn.DuplicateKeyError](err); ok {
		return dml.DescribeDuplicate(ctx, duplicate)
	}
	return err
}

// createTemporaryTableFromQuery fills the table under another name, because the query may read the table that it will hide.
func (s *Session) createTemporaryTableFromQuery(ctx *expression.Context, f *frame, session ddl.Session, text string, statement *ddl.Classification) (result Result, err error) {
	if session.SelectColumns, err = s.defineSelectColumns(ctx, f, statement); err != nil {
		return Result{}, err
	}
	definition, err := s.changeTemporaryTable(ctx, session, text, statement)
	if err != nil || definition == nil {
		return Result{}, err
	}
	hidden := *definition
	// No statement can create a table whose name ends with a space.
	hidden.Name += " "
	if err = s.renameTemporaryTable(&hidden); err == nil {
		result, err = s.insertSelectedRows(ctx, f, &hidden, session.SelectColumns, statement.Select)
	}
	if err == nil {
		err = s.renameTemporaryTable(definition)
	}
	if current := s.locks.TemporaryCatalog(); err != nil && current != nil {
		// If this fails, the epoch has ended, and with it the table.
		if next, applyErr := current.Apply(&catalog.Change{BaseVersion: current.Version, DropTables: []uint32{definition.ID}}); applyErr == nil {
			_ = s.locks.SetTemporaryTables(next, nil)
		}
	}
	return result, err
}

func (s *Session) renameTemporaryTable(renamed *catalog.Table) error {
	current := s.locks.TemporaryCatalog()
	if current == nil {
		return txn.ErrSessionLocksLost
	}
	next, err := current.Apply(&catalog.Change{BaseVersion: current.Version, PutTables: []*catalog.Table{renamed}})
	if err != nil {
		return err
	}
	s.locks.FindTemporaryTable(renamed).Rename(renamed)
	return s.locks.SetTemporaryTables(next, nil)
}
