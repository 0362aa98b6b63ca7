package ddlexec

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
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

func (e *Executor) isTemporaryTable(name ddl.Name) bool {
	return e.Locks.FindTemporaryDefinition(name.Database, name.Name) != nil
}

// ChangesTemporaryTables reports whether statement is DDL on a temporary table. As in MySQL, RENAME TABLE is not.
func (e *Executor) ChangesTemporaryTables(statement *ddl.Classification) bool {
	switch {
	case statement.IsTemporary:
		return true
	case statement.Object == ddl.ObjectTable && statement.Action == ddl.ActionDrop:
		return slices.ContainsFunc(statement.Targets, e.isTemporaryTable)
	case statement.Object == ddl.ObjectIndex, statement.Object == ddl.ObjectTable && statement.Action != ddl.ActionCreate && statement.Action != ddl.ActionRename:
		return e.isTemporaryTable(statement.Targets[0])
	}
	return false
}

func (e *Executor) executeTemporaryDDL(ctx *expression.Context, session ddl.Session, text string, statement *ddl.Classification) (affectedRows uint64, err error) {
	if !statement.IsTemporary {
		if err := e.Host.ImplicitCommit(ctx); err != nil {
			return 0, err
		}
	}
	if e.Host.IsReadOnly() {
		return 0, txn.ErrReadOnly
	}
	for _, name := range statement.Targets {
		if slices.Contains(e.UsedTables, e.Locks.FindTemporaryDefinition(name.Database, name.Name)) {
			return 0, binder.NewReopenError(name.Name)
		}
	}
	if statement.Action == ddl.ActionAlter && len(statement.Targets) > 1 {
		if err := e.checkTableAccess(accounts.Create|accounts.Insert, statement.Targets[1]); err != nil {
			return 0, err
		}
	}
	if statement.IsLike && *e.LockedTables != nil {
		if err := e.requireTableLocks(statement.References, false); err != nil {
			return 0, err
		}
	}
	session.IsTemporary = true
	switch {
	case statement.Object == ddl.ObjectTable && statement.Action == ddl.ActionDrop:
		return 0, e.dropTemporaryTables(ctx, session, text, statement)
	case statement.Select != "":
		return e.createTemporaryTableFromQuery(ctx, session, text, statement)
	}
	definition, err := e.ChangeTemporaryTable(ctx, session, text, statement)
	if err != nil || definition == nil {
		return 0, err
	}
	// As in MySQL, every change copies the table and counts its rows.
	err = e.Locks.FindTemporaryTable(definition).VisitRows(func([]byte) error { affectedRows++; return nil })
	return affectedRows, err
}

// dropTemporaryTables first drops the other tables of a DROP TABLE, which may fail.
func (e *Executor) dropTemporaryTables(ctx *expression.Context, session ddl.Session, text string, statement *ddl.Classification) error {
	if !statement.IsTemporary {
		var temporaryNames, otherNames []string
		for _, target := range statement.Targets {
			names := generic.IfElse(e.isTemporaryTable(target), &temporaryNames, &otherNames)
			*names = append(*names, catalog.QuoteQualifiedName(target.Database, target.Name))
		}
		if text = "DROP TABLE " + strings.Join(temporaryNames, ", "); otherNames != nil {
			if err := e.Host.ExecuteText(ctx, "DROP TABLE "+generic.IfElse(statement.IsConditional, "IF EXISTS ", "")+strings.Join(otherNames, ", ")); err != nil {
				return err
			}
		}
	}
	_, err := e.ChangeTemporaryTable(ctx, session, text, statement)
	return err
}

// getTemporaryCatalog returns the session's temporary tables, and the databases in which statement may create one.
func (e *Executor) getTemporaryCatalog(ctx *expression.Context, statement *ddl.Classification) (_ *catalog.Catalog, err error) {
	current := cmp.Or(e.Locks.TemporaryCatalog(), catalog.New())
	change := catalog.Change{BaseVersion: current.Version, LastID: catalog.FirstTemporaryID}
	for _, target := range statement.Targets {
		if statement.Action == ddl.ActionDrop || e.isTemporaryTable(target) {
			continue
		}
		if err := e.checkAccess(func(access *accounts.Access) error {
			return access.CheckDatabase(accounts.CreateTemporaryTables, target.Database)
		}); err != nil {
			return nil, err
		}
		if err := e.rejectSystemDatabase(target.Database); err != nil {
			return nil, err
		}
		database, err := e.Host.FindDatabase(ctx, target.Database)
		if err != nil {
			return nil, err
		}
		change.PutDatabases = append(change.PutDatabases, database)
		if current.TableCount() >= maxTemporaryTableCount {
			return nil, sqlerror.New(sqlerror.CannotCreateTable, "Can't create table '%s': a session may have %d temporary tables", target.Name, maxTemporaryTableCount)
		}
	}
	return current.Apply(&change)
}

// ChangeTemporaryTable executes a statement without its query, and returns the table that it has created or changed, if any.
func (e *Executor) ChangeTemporaryTable(ctx *expression.Context, session ddl.Session, text string, statement *ddl.Classification) (*catalog.Table, error) {
	current, err := e.getTemporaryCatalog(ctx, statement)
	if err != nil {
		return nil, err
	}
	if statement.IsLike && session.Template == nil {
		if session.Template, err = e.findTemplate(ctx, statement.References[0]); err != nil {
			return nil, err
		}
	}
	result, err := ddl.Plan(current, session, text)
	if err == nil {
		err = cmp.Or(e.checkPrimaryKeys(statement, current, result), e.Host.ValidateTables(ctx, current, result))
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
		rows = e.Transactions.NewTemporaryTable(definition)
		err = e.fillTemporaryTable(ctx, session, result, current.TableByID(definition.ID), rows)
	}
	if err == nil {
		err = e.Locks.SetTemporaryTables(next, rows)
		e.Host.RecordTemporaryChange()
	}
	if err != nil && rows != nil {
		rows.Close()
	}
	for _, warning := range result.Warnings {
		expression.Note(ctx, warning)
	}
	return definition, err
}

// findTemplate returns the stored table that CREATE TEMPORARY TABLE ... LIKE names.
func (e *Executor) findTemplate(ctx *expression.Context, name ddl.Name) (template *catalog.Table, err error) {
	schema, err := e.Host.ReadCatalog(ctx)
	if err != nil {
		return nil, err
	}
	if template = schema.Table(name.Database, name.Name); template == nil {
		err = sqlerror.NewNoSuchTable(name.Database, name.Name)
	}
	return template, cmp.Or(e.checkTableAccess(accounts.Select, name), err)
}

// fillTemporaryTable copies the rows of old, which is nil for a new table, to the table that result defines.
func (e *Executor) fillTemporaryTable(ctx *expression.Context, session ddl.Session, result *ddl.Result, old *catalog.Table, rows *txn.TemporaryTable) (err error) {
	definition := result.Change.PutTables[0]
	for _, counter := range result.Counters {
		rows.AutoIncrement = counter.Value
	}
	if isTruncated := result.Work == nil && old != nil && old.Primary.ID != definition.Primary.ID; old == nil || isTruncated {
		return nil
	}
	oldRows := e.Locks.FindTemporaryTable(old)
	if old.AutoIncrementCounterID == definition.AutoIncrementCounterID {
		rows.AutoIncrement = oldRows.AutoIncrement
	}
	convert := func(encoded []byte) (rowcodec.Row, error) { return rowcodec.DecodeRow(nil, definition, encoded) }
	if result.Work != nil {
		if convert, err = schemachange.NewRowConverter(ctx, session, e.Evaluator, result); err != nil {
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
func (e *Executor) createTemporaryTableFromQuery(ctx *expression.Context, session ddl.Session, text string, statement *ddl.Classification) (affectedRows uint64, err error) {
	if session.SelectColumns, err = e.Host.DefineSelectColumns(ctx, statement); err != nil {
		return 0, err
	}
	definition, err := e.ChangeTemporaryTable(ctx, session, text, statement)
	if err != nil || definition == nil {
		return 0, err
	}
	hidden := *definition
	// No statement can create a table whose name ends with a space.
	hidden.Name += " "
	if err = e.renameTemporaryTable(&hidden); err == nil {
		affectedRows, err = e.Host.InsertSelectedRows(ctx, &hidden, session.SelectColumns, statement.Select, nil)
	}
	if err == nil {
		err = e.renameTemporaryTable(definition)
	}
	if current := e.Locks.TemporaryCatalog(); err != nil && current != nil {
		// If this fails, the epoch has ended, and with it the table.
		if next, applyErr := current.Apply(&catalog.Change{BaseVersion: current.Version, DropTables: []uint32{definition.ID}}); applyErr == nil {
			_ = e.Locks.SetTemporaryTables(next, nil)
		}
	}
	return affectedRows, err
}

func (e *Executor) renameTemporaryTable(renamed *catalog.Table) error {
	current := e.Locks.TemporaryCatalog()
	if current == nil {
		return txn.ErrSessionLocksLost
	}
	next, err := current.Apply(&catalog.Change{BaseVersion: current.Version, PutTables: []*catalog.Table{renamed}})
	if err != nil {
		return err
	}
	e.Locks.FindTemporaryTable(renamed).Rename(renamed)
	return e.Locks.SetTemporaryTables(next, nil)
}
