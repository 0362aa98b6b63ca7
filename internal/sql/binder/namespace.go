package binder

import (
	"cmp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// table is a table, view or derived table of a FROM clause.
type table struct {
	// name is the alias, or else the table's own name. database is empty for a derived table.
	name, database string
	node           plan.Node
	columns        []*column
	// reference is nil for a derived table.
	reference *Reference
	// block is the definition of a view or derived table if that is one query block, and otherwise nil.
	block *block
	// lockable lists the references to which a locking clause on this table applies.
	lockable []*Reference
	// viewConditions has the WHERE clauses of a view that is written to, and of the views below it. checkedConditions are those
	// that CHECK OPTION requires of each written row.
	viewConditions, checkedConditions []plan.Expression
	// partitionCondition is nil, or true for the rows of the partitions that the reference names.
	partitionCondition plan.Expression
	// isMerged is true if MySQL merges block into the enclosing block instead of storing its rows.
	isMerged bool
	// isWritableView is true for a view whose columns are expressions on the tables of block, so that a write can reach these.
	isWritableView bool
	// ignoresCase is true if qualifiers match in any letter case.
	ignoresCase bool
	// isRecursive is true for a common table expression within its own definition.
	isRecursive bool
	// isNullSupplied is true on the nullable side of an outer join.
	isNullSupplied bool
}

// mergeKind tells what MySQL substitutes for a reference to a column of a view or derived table. Some rules for names depend on it.
type mergeKind uint8

const (
	notMerged mergeKind = iota
	mergedColumn
	mergedExpression
)

// column is a column of a table of a FROM clause.
type column struct {
	Column
	table *table
	value plan.Expression
	// definition is nil unless the column is that of a stored table.
	definition *catalog.Column
	// source is the select item that defines the column of a view or derived table, or nil.
	source *item
	// untruncated is nil, or the result of addUntruncatedColumn.
	untruncated *item
	// base is the column that a column of a writable view shows unchanged, or nil.
	base *column
	// aliased is the stored column behind a column of an upsert's row alias, or nil. Reading either needs the same privilege.
	aliased *column
	// isCommon is true if USING names the column, so that * shows it even if it is invisible.
	isCommon bool
}

// setColumns gives t one column for each of descriptions, whose value is the element of values with the same index.
func setColumns[E plan.Expression](t *table, descriptions []Column, values []E) {
	columns := make([]column, len(descriptions))
	t.columns = make([]*column, len(columns))
	for i, description := range descriptions {
		description.Table = cmp.Or(t.name, description.Table)
		if t.name != "" {
			if description.SourceName, description.SourceView = description.Name, nil; t.reference != nil {
				description.SourceView = t.reference.View
			}
		}
		columns[i] = column{Column: description, table: t, value: values[i]}
		t.columns[i] = &columns[i]
	}
}

// setLabel sets the spelling of the name of t in result metadata, and returns t.
func (t *table) setLabel(label string) *table {
	for _, c := range t.columns {
		c.TableLabel = label
	}
	return t
}

func (t *table) matches(qualifier ast.Name) bool {
	isEqual := func(a, b string) bool { return a == b || t.ignoresCase && strings.EqualFold(a, b) }
	return isEqual(qualifier.Name, t.name) && (qualifier.Database == "" || isEqual(qualifier.Database, t.database))
}

// isAlwaysMerged is isMerged without the tables that MySQL may store because of a subquery in a select list, or of a system table.
func (t *table) isAlwaysMerged() bool {
	isMerged := t.isMerged
	plan.VisitNodes(t.node, func(node plan.Node) {
		_, isSystemTable := node.(*plan.SystemScan)
		_, isProject := node.(*plan.Project)
		isMerged = isMerged && !isSystemTable && (!isProject || !slices.ContainsFunc(plan.ListExpressions(node), expression.HasSubquery))
	})
	return isMerged
}

// getScan returns nil unless t is a stored table.
func (t *table) getScan() *plan.Scan {
	if t.reference == nil {
		return nil
	}
	return t.reference.scan
}

func (c *column) isInvisible() bool { return c.definition != nil && c.definition.Invisible }

func (c *column) matches(name *ast.ColumnName) bool {
	return catalog.EqualNames(c.Name, name.Name) && (name.Table.Name == "" || c.table.matches(name.Table) || c.table.name == "" && name.Table.Name == c.Table)
}

// getMergedName returns the name by which an unresolved key matches c, or "" if none does.
func (c *column) getMergedName() string {
	switch {
	case c.merge == mergedExpression:
		return ""
	case c.merge == mergedColumn && c.mergedName != nil:
		return *c.mergedName
	}
	return c.Name
}

// read returns the value of c, and records the use for the check of privileges.
func (c *column) read() plan.Expression {
	if reference := c.table.reference; reference != nil {
		reference.Read = append(reference.Read, c.Name)
	}
	if c.source != nil {
		c.source.recordReads()
	}
	if c.aliased != nil {
		c.aliased.read()
	}
	return c.value
}

// namespace holds the names of a FROM clause or of a join in it.
type namespace struct {
	tables []*table
	// columns are those that * and unqualified names see. It has only one of the columns that USING equates.
	columns []*column
}

func newNamespace(only *table) namespace { return namespace{[]*table{only}, only.columns} }

func (n namespace) concat(other namespace) namespace {
	if len(n.tables) == 0 {
		return other
	}
	return namespace{slices.Concat(n.tables, other.tables), slices.Concat(n.columns, other.columns)}
}

// listMatches returns the columns that name can stand for.
func (n namespace) listMatches(name *ast.ColumnName) (matches []*column) {
	if name.Table.Name == "" {
		return appendMatches(nil, n.columns, name)
	}
	for _, candidate := range n.tables {
		if candidate.name == "" || candidate.matches(name.Table) {
			matches = appendMatches(matches, candidate.columns, name)
		}
	}
	return matches
}

func appendMatches(matches, candidates []*column, name *ast.ColumnName) []*column {
	for _, candidate := range candidates {
		if candidate.matches(name) {
			matches = append(matches, candidate)
		}
	}
	return matches
}

// findColumn returns nil if no column matches.
func (n namespace) findColumn(name *ast.ColumnName, position clause) *column {
	matches := n.listMatches(name)
	if len(matches) == 0 {
		return nil
	}
	if len(matches) > 1 {
		failAmbiguous(name, position)
	}
	return matches[0]
}

func (n namespace) requireColumn(name *ast.ColumnName, position clause) *column {
	found := n.findColumn(name, position)
	if found == nil {
		failUnknown(name, position)
	}
	return found
}

func formatColumnName(name *ast.ColumnName) string {
	parts := []string{name.Table.Database, name.Table.Name, name.Name}
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), ".")
}

func failAmbiguous(name *ast.ColumnName, position clause) {
	fail(sqlerror.AmbiguousColumn, "Column '%s' in %s is ambiguous", formatColumnName(name), position)
}

func failUnknown(name *ast.ColumnName, position clause) {
	rejectIf(strings.EqualFold(name.Name, "_rowid"), "_rowid")
	fail(sqlerror.UnknownColumn, "Unknown column '%s' in '%s'", formatColumnName(name), position)
}
