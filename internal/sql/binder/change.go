package binder

import (
	"cmp"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// change is the state of binding one UPDATE or DELETE.
type change struct {
	scope
	kind writeKind
	// targets maps each stored table that the statement changes to the table of the FROM clause through which it does.
	targets     map[*table]*table
	assignments map[*table][]plan.Assignment
	// hasSeveralTables is also true for one view of several tables.
	hasSeveralTables bool
}

func (s scope) beginChange(selection *ast.RowSelection, kind writeKind) *change {
	c := &change{scope: s.defineCommonTables(selection.With, queryUse{}), kind: kind, targets: map[*table]*table{}, assignments: map[*table][]plan.Assignment{}}
	c.block, c.mayWrite, c.changesRows = &block{isEvaluatedOnce: true}, true, true
	c.enterFrom(selection.From)
	if c.hasSeveralTables = len(c.visible.tables) > 1 || len(c.visible.tables[0].listBaseTables()) > 1; c.hasSeveralTables {
		for _, joined := range c.visible.tables {
			joined.lock(ast.Lock{Shared: true})
		}
	}
	return c
}

// addTarget makes the scan of stored, which is written or a table below it, return locked rows.
func (c *change) addTarget(written, stored *table) {
	if c.targets[stored] != nil {
		return
	}
	for _, other := range c.targets {
		if other == written {
			written.failSeveralBaseTables()
		}
	}
	c.targets[stored] = written
	written.visitWritePath(func(current *table) {
		if slices.Contains(current.listBaseTables(), stored) {
			current.reference.IsTarget, current.reference.DeletesRows = true, c.kind == writeDelete
		}
	})
	scan := stored.getScan()
	if scan.Table.Engine == "ARCHIVE" {
		c.deferFailure(sqlerror.UnsupportedByEngine, "Table storage engine for '%s' doesn't have this option", scan.Table.Name)
	}
	scan.Options.Shared, scan.Options.Exclusive, scan.Options.IsUpdated = false, true, c.kind == writeUpdate
	scan.StoredRow = c.Allocator.NewColumn("stored row", sqlvalue.TypeNull)
}

// finish binds WHERE, ORDER BY and LIMIT, and returns the plan.
func (c *change) finish(selection *ast.RowSelection, ignoresErrors bool) *plan.Change {
	if c.hasSeveralTables && len(selection.OrderBy) > 0 {
		fail(sqlerror.WrongUsage, "Incorrect usage of %s and ORDER BY", c.kind)
	}
	if c.hasSeveralTables && selection.Limit != nil {
		fail(sqlerror.WrongUsage, "Incorrect usage of %s and LIMIT", c.kind)
	}
	rows := addSort(plan.AddFilter(c.block.rows, c.bindConditions(selection.Where, clauseWhere)), c.bindOrderBy(selection.OrderBy))
	result := &plan.Change{Input: c.addLimit(rows, selection.Limit), Ignores: ignoresErrors}
	result.IsPlannedAsQuery = c.hasSeveralTables || selection.Limit == nil && len(selection.OrderBy) == 0 && c.hasSubqueryPredicate(rows)
	for _, written := range c.visible.tables {
		for _, stored := range written.listBaseTables() {
			if c.targets[stored] == nil {
				continue
			}
			scan := stored.getScan()
			result.Targets = append(result.Targets, plan.Target{Scan: scan, Assignments: c.assignments[stored]})
			if c.rejectSubqueryOn(c.References, written, scan.Table, c.kind); c.kind == writeUpdate {
				result.CheckOption = cmp.Or(newCheckOption(written, scan, c.binder), result.CheckOption)
				result.PartitionCheck = cmp.Or(newPartitionCheck(stored), result.PartitionCheck)
			}
		}
	}
	rejectIf(result.CheckOption != nil && len(result.Targets) > 1, "CHECK OPTION in an UPDATE of several tables")
	rejectIf(result.PartitionCheck != nil && len(result.Targets) > 1, "PARTITION selection in an UPDATE of several tables")
	return result
}

func (s scope) bindUpdate(update *ast.Update) *plan.Change {
	c := s.beginChange(&update.RowSelection, writeUpdate)
	var assigned []*column
	readsAssignedColumn := false
	for _, assignment := range update.Assignments {
		named := c.visible.requireColumn(assignment.Column, clauseSelect)
		named.table.requireWritable(writeUpdate)
		stored := named.recordWrite(writeUpdate)
		c.addTarget(named.table, stored.table)
		value := c.bindAssignedValue(stored, assignment.Value)
		rejectIf(value != nil && searchesAnyColumn(value, assigned), "MATCH ... AGAINST on a column assigned earlier in the UPDATE; assign its value first")
		if value != nil && !readsAssignedColumn {
			read := expression.ListColumns(value)
			readsAssignedColumn = slices.ContainsFunc(assigned, func(earlier *column) bool { return read.Contains(earlier.value.(*plan.Column).ID) })
		}
		assigned = append(assigned, stored)
		c.assignments[stored.table] = append(c.assignments[stored.table], plan.Assignment{ColumnIndex: stored.Origin.Index, Value: value})
	}
	rejectIf(c.hasSeveralTables && c.block.accessesVariables, unorderedAssignment)
	rejectKeyUpdateConflict(assigned)
	// MySQL gives the old or the new value, depending on its join order.
	rejectIf(readsAssignedColumn && c.hasSeveralTables, "a value that reads a column assigned earlier in an UPDATE of several tables")
	result := c.finish(&update.RowSelection, update.Ignores)
	if readsAssignedColumn {
		prediction := predictBuffering(result)
		rejectIf(prediction == bufferedBySomePlans,
			"a value that reads a column assigned earlier in this UPDATE with a subquery; assign it first for the old value, or add ORDER BY for the new one")
		for i := range result.Targets[0].Assignments {
			result.Targets[0].Assignments[i].IsBuffered = prediction == alwaysBuffered
		}
	} else if !c.hasSeveralTables {
		for i := range result.Targets[0].Assignments {
			if a := &result.Targets[0].Assignments[i]; a.Value == nil {
				prediction := predictBuffering(result)
				a.IsBuffered = prediction == alwaysBuffered || prediction == bufferedBySomePlans
			}
		}
	}
	return result
}

// rejectKeyUpdateConflict rejects an assignment to the primary key of a table that is also updated under another alias.
func rejectKeyUpdateConflict(assigned []*column) {
	for _, key := range assigned {
		if !slices.ContainsFunc(key.Origin.Table.Primary.Parts, func(part catalog.IndexPart) bool { return part.Column == key.Origin.Index }) {
			continue
		}
		for _, other := range assigned {
			if other.table != key.table && other.Origin.Table == key.Origin.Table {
				fail(sqlerror.MultiUpdateKeyConflict, "Primary key/partition key update is not allowed since the table is updated both as '%s' and '%s'.",
					key.table.name, other.table.name)
			}
		}
	}
}

func (s scope) bindDelete(deletion *ast.Delete) *plan.Change {
	c := s.beginChange(&deletion.RowSelection, writeDelete)
	var targets []*table
	for _, name := range deletion.Targets {
		written := c.findDeletionTarget(name)
		if slices.Contains(targets, written) {
			failDuplicateTable(name.Name)
		}
		targets = append(targets, written)
	}
	if len(targets) == 0 {
		targets = c.visible.tables
	}
	for _, written := range targets {
		written.requireWritable(writeDelete)
		c.addTarget(written, written.listBaseTables()[0])
		written.reference.IsListedTarget = len(deletion.Targets) > 0
	}
	result := c.finish(&deletion.RowSelection, deletion.Ignores)
	result.IsPlannedAsQuery = result.IsPlannedAsQuery || len(deletion.Targets) > 0
	return result
}

func (c *change) findDeletionTarget(name ast.Name) *table {
	matches := slices.DeleteFunc(slices.Clone(c.visible.tables), func(candidate *table) bool { return !candidate.matches(name) })
	if len(matches) > 1 {
		matches = slices.DeleteFunc(matches, func(candidate *table) bool { return candidate.database != c.database })
	}
	if len(matches) == 0 {
		fail(sqlerror.UnknownTable, "Unknown table '%s' in MULTI DELETE", name.Name)
	}
	return matches[0]
}
