package engine

import (
	"slices"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/txn"
)

// As in MySQL, a statement locks the definitions of all its tables before it starts, with those of its triggers and stored functions.
// It therefore waits for DDL and LOCK TABLES, and is planned again, before it has read a row or had an effect.

// programUses is what the triggers and stored functions of a statement may use, directly or not.
type programUses struct {
	tables []*catalog.Table
	// writtenTables are those of tables that a program may write, and the children that the statement's own cascades may change.
	writtenTables []*catalog.Table
	// relatedTables are those that the foreign keys of their writes, and of the statement's own, may read or change.
	relatedTables []*catalog.Table
	// objects are views and stored functions.
	objects []*catalog.Object
	// hasPrograms is true if there is any such program, and hasWrite if one may write a stored table.
	hasPrograms, hasWrite bool
}

// isInvokedByStatement reports whether a trigger or stored function of the running statement is executing.
func (s *Session) isInvokedByStatement() bool {
	return s.statement.isRunning && len(s.running) > s.statement.programDepth
}

// mayFireTrigger reports whether the write tree has event on its targets.
func mayFireTrigger(tree ast.Statement, event string) bool {
	switch tree := tree.(type) {
	case *ast.Insert:
		return event == "INSERT" || event == "DELETE" && tree.Replaces || event == "UPDATE" && len(tree.OnDuplicate) > 0
	case *ast.Load:
		return event == "INSERT" || event == "DELETE" && tree.Replaces
	case *ast.Update:
		return event == "UPDATE"
	}
	return event == "DELETE"
}

// mayReadSnapshot reports whether InnoDB takes no lock for the subqueries of the write tree in READ COMMITTED.
func mayReadSnapshot(tree ast.Statement) bool {
	switch tree := tree.(type) {
	case *ast.Insert:
		return tree.Query != nil
	case *ast.Update:
		_, isJoin := tree.From[0].(*ast.Join)
		return len(tree.From) == 1 && !isJoin
	}
	return false
}

func (s *Session) findProgramUses(built *queryPlan, tree ast.Statement) (uses programUses) {
	expansion := lockExpansion{session: s, schema: s.statement.catalog}
	for _, object := range built.objects {
		if object.Kind == catalog.ObjectFunction {
			expansion.addProgram(object)
		}
	}
	for _, target := range built.targets {
		for _, trigger := range expansion.schema.Triggers(target) {
			if !target.IsTemporary() && mayFireTrigger(tree, trigger.Event) {
				expansion.addProgram(trigger)
			}
		}
	}
	// LOAD DATA cannot be repeated either, once it has read from the client.
	_, isLoad := tree.(*ast.Load)
	if uses.hasPrograms = len(expansion.programs) > 0; !uses.hasPrograms && !isLoad {
		return uses
	}
	for _, target := range built.targets {
		uses.addRelatedTables(expansion.schema, target, mayFireTrigger(tree, "UPDATE") || mayFireTrigger(tree, "DELETE"))
		for _, reference := range expansion.schema.ReferencingForeignKeys(target) {
			for event, action := range map[string]catalog.ReferentialAction{"UPDATE": reference.ForeignKey.OnUpdate, "DELETE": reference.ForeignKey.OnDelete} {
				if mayFireTrigger(tree, event) && (action == catalog.ActionCascade || action == catalog.ActionSetNull) {
					uses.writtenTables = append(uses.writtenTables, reference.Child)
				}
			}
		}
	}
	expansion.isQueued = map[txn.TableLock]bool{}
	expansion.visitQueues()
	for _, lock := range expansion.locks {
		if table := expansion.schema.Table(lock.Database, lock.Name); table != nil {
			if uses.tables = append(uses.tables, table); lock.Exclusive {
				uses.hasWrite, uses.writtenTables = true, append(uses.writtenTables, table)
				uses.addRelatedTables(expansion.schema, table, true)
			}
		} else if view := expansion.schema.Object(catalog.ObjectView, lock.Database, lock.Name); view != nil {
			uses.objects = append(uses.objects, view)
		}
	}
	for _, object := range expansion.programs {
		if object.Kind == catalog.ObjectFunction {
			uses.objects = append(uses.objects, object)
		}
	}
	return uses
}

// addRelatedTables adds the parents of written. If changesRows, it also adds its children, and those that their cascades reach.
func (u *programUses) addRelatedTables(schema *catalog.Catalog, written *catalog.Table, changesRows bool) {
	for _, foreignKey := range written.ForeignKeys {
		if parent := schema.Table(foreignKey.ReferencedDatabase, foreignKey.ReferencedTable); parent != nil {
			u.relatedTables = append(u.relatedTables, parent)
		}
	}
	changed := []*catalog.Table{written}
	for index := 0; index < len(changed) && changesRows && !written.IsTemporary(); index++ {
		for _, reference := range schema.ReferencingForeignKeys(changed[index]) {
			if u.relatedTables = append(u.relatedTables, reference.Child); reference.ForeignKey.ChangesChild() && !slices.Contains(changed, reference.Child) {
				changed = append(changed, reference.Child)
			}
		}
	}
}

// listProgramTables omits the tables that a temporary one hides.
func (s *Session) listProgramTables(planned *queryPlan) []*catalog.Table {
	if !s.HasTemporaryTables() {
		return planned.programUses.tables
	}
	return slices.DeleteFunc(slices.Clone(planned.programUses.tables), func(table *catalog.Table) bool {
		return s.locks.FindTemporaryDefinition(table.Database, table.Name) != nil
	})
}

// lockDefinitions precedes a top-level statement. It does nothing for one that only reads the snapshot; see lockForRead.
func (s *Session) lockDefinitions(ctx *expression.Context, planned *queryPlan) error {
	query, uses := planned.query, &planned.programUses
	mayWrite := query.Writes || uses.hasWrite || planned.functionEffects.hasWrite
	if !s.statement.hasBegun || s.current.ReadOnly || !mayWrite && !s.statement.needsLocks {
		return nil
	}
	if mayWrite && uses.hasPrograms {
		s.transaction.AnnounceWrite()
	}
	tables := slices.Concat(s.listProgramTables(planned), generic.IfElse(s.settings.Writes.ForeignKeyChecks, uses.relatedTables, nil))
	if s.lockedTables != nil || query.Writes && !query.Locks && len(planned.tables)+len(tables) <= 1 && !uses.hasPrograms { // The first read or write locks that table.
		return nil
	}
	err := s.transaction.LockDefinitions(ctx, append(tables, planned.tables...), slices.Concat(planned.targets, planned.lockedTables, uses.writtenTables))
	for index := 0; index < len(uses.objects) && err == nil; index++ {
		err = s.transaction.LockObject(ctx, uses.objects[index])
	}
	return err
}

// listExclusiveTables returns the tables whose rows query, a statement of a trigger or stored function, locks exclusively without a
// locking clause. MySQL opens a table for writing if any statement of the program writes it. Only a SELECT below SERIALIZABLE ignores that.
func (s *Session) listExclusiveTables(f *frame, query *ast.Query) []*catalog.Table {
	if f.program == nil || !s.statement.hasBegun || s.current.ReadOnly || !isLockingExpression(query) && !s.transaction.LocksPlainReads() {
		return nil
	}
	schema, object := s.statement.catalog, f.program.Program.Object
	compiled := s.getCompiled(schema)
	tables, isCached := compiled.writtenTables[object]
	if isCached {
		return tables
	}
	expansion := lockExpansion{session: s, schema: schema, isQueued: map[txn.TableLock]bool{}}
	expansion.visitProgram(object)
	for index := 0; index < len(expansion.locks); index++ {
		lock := expansion.locks[index]
		if table := schema.Table(lock.Database, lock.Name); table == nil {
			expansion.visitLock(lock)
		} else if lock.Exclusive {
			tables = append(tables, table)
		}
	}
	if compiled.writtenTables == nil {
		compiled.writtenTables = map[*catalog.Object][]*catalog.Table{}
	}
	compiled.writtenTables[object] = tables
	return tables
}
