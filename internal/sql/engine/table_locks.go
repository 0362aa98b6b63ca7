package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/ddlexec"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/parser"
	"github.com/transload/transload/internal/txn"
)

func (s *Session) executeLockTables(ctx *expression.Context, command *ast.LockTables) error {
	if err := s.ImplicitCommit(ctx); err != nil {
		return err
	}
	if command.IsFlush {
		if err := s.checkAccess(checkFlushTablesPrivilege); err != nil {
			return err
		}
	}
	s.releaseTableLocks()
	locks := []txn.TableLock{}
	for _, lock := range command.Locks {
		names, err := s.findCheckedTables(ctx, s.checkLockTablesAccess, lock.Table)
		if err != nil {
			return err
		}
		if s.locks.FindTemporaryDefinition(names[0].Database, names[0].Name) == nil {
			locks = append(locks, txn.TableLock{Database: names[0].Database, Name: names[0].Name, Exclusive: lock.Write})
		}
	}
	// DDL may give a table a trigger during the wait.
	for range maxPlanAttempts {
		expanded := s.expandTableLocks(locks)
		if err := s.locks.LockTables(ctx, expanded, s.settings.MetadataLockTimeout); err != nil {
			return err
		}
		if slices.Equal(expanded, s.expandTableLocks(locks)) {
			s.lockedTables = expanded
			s.recordEvents(eventLockTables)
			return nil
		}
	}
	s.locks.ReleaseTableLocks()
	return txn.ErrSchemaChanged
}

// checkLockTablesAccess accepts SELECT on any column of the table, as MySQL does.
func (s *Session) checkLockTablesAccess(name ast.Name) error {
	return s.checkAccess(func(access *accounts.Access) error {
		return cmp.Or(access.CheckDatabase(accounts.LockTables, name.Database), access.CheckColumns(accounts.Select, name.Database, name.Name))
	})
}

// checkSessionLocks precedes a statement of the client, and fails if the session has lost a lock. The commit of a write confirms the leader.
func (s *Session) checkSessionLocks(ctx context.Context, statement *Statement) (err error) {
	if s.ResolveEffects(statement).Kind != effects.KindWrite {
		err = s.ConfirmLocks(ctx)
	}
	if lossErr := s.locks.Err(); lossErr != nil {
		s.lockedTables, err = nil, lossErr
	}
	return err
}

// ConfirmLocks is txn.Session.ConfirmLocks.
func (s *Session) ConfirmLocks(ctx context.Context) error { return s.locks.ConfirmLocks(ctx) }

func (s *Session) releaseTableLocks() {
	s.locks.ReleaseTableLocks()
	s.lockedTables = nil
	s.recordEvents(eventUnlockTables)
}

// checkTableLocks refuses, under LOCK TABLES, a table that is not locked and a write to one that is locked for reading.
func (s *Session) checkTableLocks(planned *queryPlan) error {
	if s.lockedTables == nil {
		return nil
	}
	for _, table := range slices.Concat(planned.targets, planned.tables) {
		switch isLocked, isExclusive := s.lockedTables.Find(table.Database, table.Name); {
		case table.IsTemporary() || isExclusive:
		case !isLocked:
			return sqlerror.New(sqlerror.TableNotLocked, "Table '%s' was not locked with LOCK TABLES", table.Name)
		// The tables that a stored program reads FOR UPDATE have only an implicit shared lock.
		case slices.Contains(planned.targets, table), len(s.running) == 0 && slices.Contains(planned.lockedTables, table):
			return ddlexec.NewReadLockError(table.Name)
		}
	}
	return nil
}

// executeUnlockTables commits only after LOCK TABLES, so that a snapshot opened under the global read lock stays open.
func (s *Session) executeUnlockTables(ctx *expression.Context) (err error) {
	if s.lockedTables != nil {
		s.lockedTables, err = nil, s.ImplicitCommit(ctx)
	}
	s.locks.UnlockTables()
	s.recordEvents(eventUnlockTables)
	return err
}

// lockExpansion finds the tables that LOCK TABLES locks implicitly: those of views, of triggers, and of the routines that these call.
type lockExpansion struct {
	session *Session
	schema  *catalog.Catalog
	// locks and programs are queues. A table may have a shared and an exclusive entry.
	locks    []txn.TableLock
	isQueued map[txn.TableLock]bool
	programs []*catalog.Object
}

// expandTableLocks skips a definition that does not parse, which no statement can use either.
func (s *Session) expandTableLocks(explicit []txn.TableLock) []txn.TableLock {
	e := lockExpansion{session: s, schema: s.engine.config.Pipeline.Machine().State().Catalog, locks: []txn.TableLock{}, isQueued: map[txn.TableLock]bool{}}
	for _, lock := range explicit {
		e.addLock(lock)
	}
	e.visitQueues()
	return e.locks
}

func (e *lockExpansion) visitQueues() {
	for lockIndex, programIndex := 0, 0; lockIndex < len(e.locks) || programIndex < len(e.programs); {
		if programIndex < len(e.programs) {
			e.visitProgram(e.programs[programIndex])
			programIndex++
		} else {
			e.visitLock(e.locks[lockIndex])
			lockIndex++
		}
	}
}

func (e *lockExpansion) addLock(lock txn.TableLock) {
	if !e.isQueued[lock] {
		e.isQueued[lock], e.locks = true, append(e.locks, lock)
	}
}

// addProgram accepts nil.
func (e *lockExpansion) addProgram(object *catalog.Object) {
	if object != nil && !slices.Contains(e.programs, object) {
		e.programs = append(e.programs, object)
	}
}

func (e *lockExpansion) visitLock(lock txn.TableLock) {
	if view := e.schema.Object(catalog.ObjectView, lock.Database, lock.Name); view != nil {
		if query, err := parser.ParseQuery(view.Body, parser.ParseMode(view.SQLMode, e.schema.NameCase)); err == nil {
			e.visitTree(query.GetTree(), binder.GetViewDatabase(view), lock.Exclusive)
		}
	} else if table := e.schema.Table(lock.Database, lock.Name); table != nil && lock.Exclusive {
		for _, trigger := range e.schema.Triggers(table) {
			e.addProgram(trigger)
		}
	}
}

func (e *lockExpansion) visitProgram(object *catalog.Object) {
	parsed, err := e.session.getProgram(e.schema, object)
	if err != nil {
		return
	}
	effects.Search{
		MatchQuery: func(query *ast.Query) bool {
			if query != nil {
				e.visitStatement(query.GetTree(), object.Database)
			}
			return false
		},
		MatchTarget: func(ast.Variable) bool { return false },
		MatchOther: func(command ast.Command) bool {
			if call, isCall := command.(*ast.ProcedureCall); isCall {
				e.addProgram(e.schema.Object(catalog.ObjectProcedure, cmp.Or(call.Procedure.Database, object.Database), call.Procedure.Name))
			}
			return false
		},
	}.MatchCommand(parsed.Body)
}

// visitStatement locks the tables that tree may write exclusively, and those of its subqueries for reading.
func (e *lockExpansion) visitStatement(tree ast.Statement, database string) {
	e.visitTree(tree, database, false)
	ast.Walk(tree, func(node ast.Node) bool {
		switch node.(type) {
		case *ast.Insert, *ast.Update, *ast.Delete, *ast.Join:
			return true
		case *ast.Table:
			e.visitTree(node, database, true)
		}
		return false
	})
}

func (e *lockExpansion) visitTree(tree ast.Node, database string, isExclusive bool) {
	ast.Walk(tree, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.Table:
			e.addLock(txn.TableLock{Database: cmp.Or(node.Name.Database, database), Name: node.Name.Name, Exclusive: isExclusive})
		case *ast.Call:
			e.addProgram(e.schema.Object(catalog.ObjectFunction, cmp.Or(node.Database, database), node.Name))
		}
		return true
	})
}

// lockForRead takes the metadata locks of a statement's plain reads. One that writes or locks rows only waits for LOCK TABLES here.
func (s *Session) lockForRead(ctx *expression.Context, planned *queryPlan) error {
	// A local read must not depend on the leader.
	if !s.statement.hasBegun || s.settings.ReadsLocally && !s.locks.IsUsingSnapshot() && (s.current.Autocommit || s.current.ReadOnly) {
		return nil
	}
	if err := s.transaction.CheckEarlierReads(planned.tables, planned.objects); err != nil {
		return err
	}
	names := make([]txn.TableLock, 0, 4)
	for _, table := range planned.tables {
		if !table.IsTemporary() && !slices.Contains(planned.targets, table) && !slices.Contains(planned.lockedTables, table) {
			names = append(names, txn.TableLock{Database: table.Database, Name: table.Name, Exclusive: true})
		}
	}
	for _, table := range s.listProgramTables(planned) {
		names = append(names, txn.TableLock{Database: table.Database, Name: table.Name, Exclusive: true})
	}
	for _, object := range planned.objects {
		names = append(names, txn.NewObjectLock(object.Kind, object.Database, object.Name))
	}
	// lockDefinitions locks nothing in a READ ONLY transaction.
	return s.transaction.LockForRead(ctx, names, s.current.ReadOnly || !planned.query.Writes && !planned.query.Locks && s.scans.DefaultLock == txn.LockNone)
}

// isMissingDefinition reports whether DDL that drops or renames something can be the cause of err, the error of a plan.
func isMissingDefinition(err error) bool {
	if err == nil {
		return false
	}
	switch toSQLError(err).Number {
	case mysql.ER_BAD_DB_ERROR, mysql.ER_NO_SUCH_TABLE, mysql.ER_BAD_FIELD_ERROR, mysql.ER_KEY_DOES_NOT_EXITS, mysql.ER_SP_DOES_NOT_EXIST,
		mysql.ER_VIEW_INVALID, mysql.ER_UNKNOWN_PARTITION, mysql.ER_NON_UNIQ_ERROR:
		return true
	}
	return false
}

// requestSnapshotCatalog follows txn.ErrSnapshotTooOld or isMissingDefinition, and returns txn.ErrSchemaChanged if planned is a repeated read that has had no effect yet.
func (s *Session) requestSnapshotCatalog(ctx *expression.Context, planned *queryPlan) error {
	if state := &s.statement; state.needsLocks || state.hasOutput || state.hasCalledFunction || state.usesSnapshotCatalog || len(s.undo.userVariables) > 0 {
		return txn.ErrSnapshotTooOld
	}
	err := s.transaction.CheckRepeatedRead(ctx, planned.tables, planned.objects)
	s.statement.needsSnapshotCatalog = err == nil
	return cmp.Or[error](err, txn.ErrSchemaChanged)
}

// lockObjects keeps DDL from replacing the views and functions of a statement that locks rows, until its transaction ends.
// A plain read fails if one was replaced after its snapshot.
func (s *Session) lockObjects(ctx *expression.Context, planned *queryPlan) (err error) {
	for i := 0; i < len(planned.objects) && err == nil; i++ {
		if s.statement.needsLocks || planned.query.Writes {
			err = s.transaction.LockObject(ctx, planned.objects[i])
		} else {
			err = s.transaction.CheckSnapshotObject(ctx, planned.objects[i])
		}
	}
	if errors.Is(err, txn.ErrSnapshotTooOld) && s.locks.IsUsingSnapshot() && !s.statement.hasOutput {
		return s.transaction.CheckRepeatedRead(ctx, planned.tables, planned.objects) // It releases the locks of this read, and forwards it.
	}
	return err
}

// GetTransactionManager returns the manager of the sessions' locks.
func (e *Engine) GetTransactionManager() *txn.Manager { return e.config.Transactions }
