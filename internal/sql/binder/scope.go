package binder

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// clause is the part of a query block in which an expression stands. Its value is the name in MySQL's error messages.
type clause string

const (
	clauseSelect clause = "field list"
	clauseFrom   clause = "from clause"
	clauseOn     clause = "on clause"
	clauseWhere  clause = "where clause"
	clauseGroup  clause = "group statement"
	clauseHaving clause = "having clause"
	clauseWindow clause = "window order by"
	clauseOrder  clause = "order clause"
)

// scope is a position in a statement. It is passed by value, so that a method changes it only for the nodes below.
type scope struct {
	*binder
	// database is the default database, and views are the enclosing views, outermost first.
	database     string
	views        []*catalog.Object
	commonTables *commonTable

	block   *block
	clause  clause
	visible namespace
	// item is the select item that holds the position, or nil.
	item *item
	// conjunct is the operand of the outermost AND of a condition that holds the position.
	conjunct ast.Expression
	// outer is the position of the subquery in the enclosing block, or nil.
	outer                                         *scope
	isInAggregate, isInSubquery, isInDerivedTable bool
	// derivedDepth counts the enclosing derived tables and common table expressions, and subqueryDerivedDepth those around the innermost subquery.
	derivedDepth, subqueryDerivedDepth int
	// mayWrite is true among the tables that the statement can change.
	mayWrite bool
	// isBelowUsing is true in an operand of USING or NATURAL, where MySQL lists the right columns of a RIGHT JOIN first.
	isBelowUsing bool
}

func (s scope) enterClause(position clause) *scope {
	s.clause = position
	return &s
}

// enterSubquery returns the scope of a query that sees the names of s.
func (s scope) enterSubquery() scope {
	inner := s
	inner.outer, inner.block, inner.item, inner.visible, inner.isInAggregate, inner.mayWrite = &s, nil, nil, namespace{}, false, false
	return inner
}

// isInAggregateOf reports whether s is in the arguments of an aggregate that stands in the block of level or in one of its subqueries.
func (s *scope) isInAggregateOf(level *scope) bool {
	return s.isInAggregate || s != level && s.outer.isInAggregateOf(level)
}

// resolvedName is the column or else the select item that a name stands for, and the position from which its block sees it.
type resolvedName struct {
	// level is nil for an unknown name.
	level  *scope
	column *column
	item   *item
}

// searchRules select the order in which a block is searched for a name.
type searchRules uint8

const (
	// columnsFirst searches the tables and then the select list.
	columnsFirst searchRules = iota
	// keysFirst, for HAVING, searches GROUP BY, the select list, and only in enclosing blocks the tables. It finds a mergedExpression
	// only in the select list, and an unqualified name must be that of the item.
	keysFirst
	// keysFirstWithoutMerge is keysFirst as MySQL applies it without derived_merge.
	keysFirstWithoutMerge
)

// bindName returns the value of a column, select item or variable. It also returns the column, if the name stands for one.
func (s *scope) bindName(name *ast.ColumnName) (plan.Expression, *column) {
	if variable := s.bindProgramVariable(name); variable != nil {
		return variable, nil
	}
	switch found := s.resolveName(name); {
	case found.item != nil:
		return s.readItem(found.level, found.item), found.item.column
	case found.column != nil:
		if observer := s.getNameObserver(); observer != nil && name.Table.Name == "" && found.column.table.name != "" && (s.clause != clauseHaving || s.isInAggregate) {
			observer.ObserveColumn(name, found.column.table.name)
		}
		return s.readColumn(found.level, found.column), found.column
	case name.Table.Name != "" && len(s.visible.tables) == 0 && s.outer == nil:
		fail(sqlerror.UnknownTable, "Unknown table '%s' in %s", name.Table.Name, s.clause)
	}
	if found := s.findExpandedColumn(name); found != nil {
		return s.readColumn(s, found), found
	}
	failUnknown(name, s.clause)
	return nil, nil
}

// readColumn returns the value, at s, of a column of the block of level.
func (s *scope) readColumn(level *scope, c *column) plan.Expression {
	if b := level.block; level != s && level.clause == clauseHaving && b.hasGroupBy && c.merge != notMerged {
		b.uncheckedColumns = b.uncheckedColumns.Union(expression.ListColumns(c.value))
	}
	if s.columnReadCount++; s.item == nil {
		return c.read()
	}
	s.item.unrecordedReads = append(s.item.unrecordedReads, c)
	return c.value
}

func (s *scope) resolveName(name *ast.ColumnName) resolvedName {
	if s.clause == clauseHaving && !s.isInAggregate {
		return s.resolveHavingName(name)
	}
	found := s.searchBlocks(name, columnsFirst)
	if found.column != nil && found.column.merge == notMerged && found.level.clause == clauseHaving && !s.isInAggregateOf(found.level) {
		// For a subquery of HAVING, MySQL searches again with the qualified name.
		return s.resolveHavingName(&ast.ColumnName{Table: ast.Name{Name: found.column.table.name}, Name: name.Name})
	}
	return found
}

// resolveHavingName also accepts a name that MySQL knows only if it merges no table, where a hint or setting may cause that.
func (s *scope) resolveHavingName(name *ast.ColumnName) resolvedName {
	if found := s.searchBlocks(name, keysFirst); found.level != nil {
		return found
	}
	found := s.searchBlocks(name, keysFirstWithoutMerge)
	// MySQL merges no derived table in a subquery of UPDATE or DELETE.
	if found.column != nil && found.column.table.isAlwaysMerged() && !s.changesRows && s.isMergingCertain() {
		return resolvedName{}
	}
	return found
}

// isMergingCertain reports whether MySQL merges each table at s whose form allows it. The hints of a view are unknown.
func (s *scope) isMergingCertain() bool { return len(s.views) == 0 && s.environment.AllowsMerging() }

// searchBlocks starts at the innermost block.
func (s *scope) searchBlocks(name *ast.ColumnName, rules searchRules) resolvedName {
	for level := s; level != nil; level = level.outer {
		if found, selected := s.findName(level, name, rules); found != nil || selected != nil {
			return resolvedName{level, found, selected}
		}
	}
	return resolvedName{}
}

// findName returns the column or else the select item of the block of level that a name at s stands for. Both may be nil.
func (s *scope) findName(level *scope, name *ast.ColumnName, rules searchRules) (*column, *item) {
	seesItems := level.clause == clauseHaving || level.clause == clauseGroup || level.clause == clauseOrder || level.clause == clauseWindow ||
		level != s && level.clause == clauseSelect
	if rules == columnsFirst {
		if found := level.visible.findColumn(name, s.clause); found != nil || !seesItems {
			return found, nil
		}
		return nil, level.block.findItem(name, s.clause)
	}
	if seesItems {
		isHidden := func(c *column) bool { return c.merge == mergedExpression && rules == keysFirst }
		if grouped := level.findGroupedColumn(name, isHidden); grouped != nil {
			return grouped, nil
		}
		selected := level.block.findItem(name, s.clause)
		if selected != nil && (name.Table.Name != "" || catalog.EqualNames(selected.name, name.Name) || !isHidden(selected.column)) {
			return nil, selected
		}
	}
	if level == s || level.clause == clauseHaving && (level.block.isGrouped() || level.block.isDistinct) {
		return nil, nil
	}
	return level.visible.findColumn(name, s.clause), nil
}

// findGroupedColumn returns the column in GROUP BY that a name in HAVING matches, or nil.
func (s *scope) findGroupedColumn(name *ast.ColumnName, isHidden func(*column) bool) (found *column) {
	if s.clause != clauseHaving {
		return nil
	}
	for _, candidate := range slices.DeleteFunc(appendMatches(nil, s.block.groupedColumns, &ast.ColumnName{Name: name.Name}), isHidden) {
		if !candidate.matches(name) {
			return nil // MySQL stops at a key of that name from another table.
		}
		if found != nil && found != candidate {
			failAmbiguous(name, s.clause)
		}
		found = candidate
	}
	return found
}

// bindProgramVariable returns nil unless name is that of a stored program's variable.
func (s *scope) bindProgramVariable(name *ast.ColumnName) plan.Expression {
	if len(s.views) > 0 || name.Table.Database != "" {
		return nil
	}
	return s.environment.BindProgramVariable(ast.Variable{Qualifier: strings.ToLower(name.Table.Name), Name: strings.ToLower(name.Name)})
}
