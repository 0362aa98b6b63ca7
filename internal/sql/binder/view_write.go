package binder

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// writeKind is the statement that writes to a table.
type writeKind string

const (
	writeInsert writeKind = "INSERT"
	writeUpdate writeKind = "UPDATE"
	writeDelete writeKind = "DELETE"
)

// bindWritableView binds definition, that of the innermost view of s, without a projection. The columns of the result are expressions
// on the tables of the view, so they show what an earlier assignment has changed.
func (s scope) bindWritableView(definition *ast.Select, name string, reference *Reference) *table {
	inner := s.defineCommonTables(definition.With, queryUse{})
	inner.mayWrite = true
	b := inner.bindSelect(definition, queryUse{mayMerge: true})
	if !b.isMergeable {
		return s.newViewTable(b.build(s.binder), name, reference)
	}
	view := &table{name: name, database: reference.Database, node: b.rows, reference: reference, block: b, isWritableView: true}
	values := make([]plan.Expression, len(b.items))
	for i, selected := range b.items {
		values[i] = selected.value
	}
	setColumns(view, nameViewColumns(reference.View, b.describeItems()), values)
	for i, selected := range b.items {
		view.columns[i].base, view.columns[i].source = selected.column, selected
		// Nested views can double the size of an expression at each level.
		expression.Visit(selected.value, func(plan.Expression) { s.countExpandedNodes(1) })
	}
	for _, source := range b.tables {
		view.viewConditions = append(view.viewConditions, source.viewConditions...)
		view.checkedConditions = append(view.checkedConditions, source.checkedConditions...)
	}
	switch view.viewConditions = append(view.viewConditions, b.where...); reference.View.CheckOption {
	case "CASCADED":
		view.checkedConditions = view.viewConditions
	case "LOCAL":
		view.checkedConditions = append(view.checkedConditions, b.where...)
	}
	return view
}

// listBaseTables returns the tables to which a write to t can go: those below its writable views, or else t itself.
func (t *table) listBaseTables() (bases []*table) {
	t.visitWritePath(func(current *table) {
		if !current.isWritableView {
			bases = append(bases, current)
		}
	})
	return bases
}

// visitWritePath calls visit with t and, if that is a writable view, with the tables below it.
func (t *table) visitWritePath(visit func(*table)) {
	if visit(t); t.isWritableView {
		for _, source := range t.block.tables {
			source.visitWritePath(visit)
		}
	}
}

func failNotWritable(kind writeKind, name string) {
	if kind == writeInsert {
		fail(sqlerror.NonInsertableTable, "The target table %s of the INSERT is not insertable-into", name)
	}
	fail(sqlerror.NonUpdatableTable, "The target table %s of the %s is not updatable", name, kind)
}

// requireWritable rejects a table that the given kind of statement cannot change.
func (t *table) requireWritable(kind writeKind) {
	bases, storedCount := t.listBaseTables(), 0
	t.visitWritePath(func(current *table) {
		switch reference := current.reference; {
		case current != t && current.isNullSupplied:
			failNotWritable(kind, t.name)
		case reference == nil:
		case reference.System != nil:
			reject("writes to a system table")
		case reference.Table != nil:
			storedCount++
		case current.isWritableView:
			rejectIf(kind != writeInsert && len(current.block.order) > 0, "UPDATE and DELETE on a view with ORDER BY")
			rejectIf(kind != writeDelete && len(bases) > 1 && reference.View.CheckOption != "", "CHECK OPTION of a view of several tables")
		default:
			rejectIf(current.isMerged, "changing a view in the nullable operand of an outer join")
		}
	})
	if storedCount == 0 || kind == writeInsert && storedCount < len(bases) {
		failNotWritable(kind, t.name)
	}
	if kind == writeDelete {
		t.rejectJoinViewDeletion()
	}
}

func (t *table) rejectJoinViewDeletion() {
	if len(t.listBaseTables()) > 1 {
		fail(sqlerror.ViewDeleteMergeView, "Can not delete from join view '%s.%s'", t.database, t.reference.Name)
	}
}

func (t *table) failSeveralBaseTables() {
	fail(sqlerror.ViewMultiUpdate, "Can not modify more than one base table through a join view '%s.%s'", t.database, t.reference.Name)
}

// findStoredColumn returns the column of a stored table that c shows unchanged through writable views, or nil.
func (c *column) findStoredColumn() *column {
	for c != nil && c.definition == nil {
		c = c.base
	}
	return c
}

// recordWrite returns the stored column that a write to c changes, and records the write for the check of privileges.
func (c *column) recordWrite(kind writeKind) *column {
	stored := c.findStoredColumn()
	for current := c; current != nil; current = current.base {
		switch reference := current.table.reference; {
		case stored == nil && !current.table.isWritableView:
			failNotWritable(kind, current.table.name)
		case kind == writeInsert:
			reference.Inserted = append(reference.Inserted, current.Name)
		default:
			reference.Updated = append(reference.Updated, current.Name)
		}
	}
	if stored == nil {
		fail(sqlerror.NonUpdatableColumn, "Column '%s' is not updatable", c.Name)
	}
	return stored
}

// newCheckOption returns what written requires of the new rows of its stored table, or nil.
func newCheckOption(written *table, scan *plan.Scan, statement *binder) *plan.CheckOption {
	if len(written.checkedConditions) == 0 {
		return nil
	}
	condition := statement.newConjunction(written.checkedConditions)
	rejectIf(!expression.IsMovable(condition), "CHECK OPTION with a subquery, random value or stored function")
	return &plan.CheckOption{View: written.reference.View, Table: scan.Table, Condition: plan.RowExpression{Value: condition, Columns: scan.Output}}
}

// newConjunction requires at least one condition.
func (b *binder) newConjunction(conditions []plan.Expression) plan.Expression {
	if len(conditions) == 1 {
		return conditions[0]
	}
	return b.newCall(ast.OperatorAnd, conditions...)
}

// rejectSubqueryOn defers the error for a subquery, among references, on the stored table that the statement changes through written.
func (b *binder) rejectSubqueryOn(references []*Reference, written *table, stored *catalog.Table, kind writeKind) {
	for _, other := range references {
		switch {
		case other.Table != stored || !other.isInSubquery && (kind != writeUpdate || !other.isMergedIntoChange):
		case slices.Contains(written.lockable, other): // The subquery is in the definition of written.
			failNotWritable(kind, written.name)
		case kind == writeInsert && !slices.ContainsFunc(written.listBaseTables(), func(base *table) bool { return base.name == other.scan.Name }):
			// For INSERT, MySQL accepts the table under another alias.
		case len(other.EnclosingViews) > 0 && other.EnclosingViews[0] != written.reference.View:
			b.deferFailure(sqlerror.ViewPreventUpdate, "The definition of table '%s' prevents operation %s on table '%s'.", other.EnclosingViews[0].Name, kind, written.name)
		case len(other.EnclosingViews) == 0 && written.reference.View != nil:
			b.deferFailure(sqlerror.ViewPreventUpdate, "The definition of table '%s' prevents operation %s on table '%s'.", written.name, kind, written.name)
		default:
			b.deferFailure(sqlerror.UpdateTableUsed, "You can't specify target table '%s' for update in FROM clause", written.name)
		}
	}
}

// bindAssignedValue returns nil for DEFAULT.
func (s *scope) bindAssignedValue(stored *column, value ast.Expression) plan.Expression {
	if isDefaultKeyword(value) {
		return nil
	}
	rejectGeneratedColumn(stored)
	bound, source := s.bindOperand(value)
	if source != nil && source.Origin.Table != nil {
		return s.convertCopiedValue(bound, stored.definition)
	}
	rejectTextConversion(bound, stored.definition)
	return s.convertStoredParameter(restoreStoredFields(bound, stored.definition), stored.definition)
}

// rejectGeneratedColumn is called for a column that gets a value other than DEFAULT.
func rejectGeneratedColumn(stored *column) {
	if stored.definition.Generated != nil {
		fail(sqlerror.NonDefaultValueForGeneratedColumn, "The value specified for generated column '%s' in table '%s' is not allowed.", stored.Name, stored.table.reference.Name)
	}
}
