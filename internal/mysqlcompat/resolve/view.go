package resolve

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sqlengine/syntax"
	"github.com/transload/transload/internal/sqlerror"
)

const maxColumnNameLength = 64

var temporaryAlgorithmPattern = regexp.MustCompile(`(?i)^CREATE\s+(OR\s+REPLACE\s+)?ALGORITHM\s*=\s*TEMPTABLE`)

// NewInvalidViewError returns the error that hides what is wrong within the definition of view.
func NewInvalidViewError(view *catalog.Object) error {
	return sqlerror.New(1356, "View '%s.%s' references invalid table(s) or column(s) or function(s) or definer/invoker of view lack rights to use them",
		view.Database, view.Name)
}

// enterView calls resolve with the definition of view and the scope in which its names are resolved.
func (s *scope) enterView(view *catalog.Object, resolve func(inner scope, query sqlparser.SelectStatement)) {
	if s.viewCount++; s.viewCount > maxViewExpansions || slices.Contains(s.views, view) {
		fail(1462, "`%s`.`%s` contains view recursion, or the statement uses more than %d views", view.Database, view.Name, maxViewExpansions)
	}
	parsed, err := syntax.ParseQuery(view.Body, syntax.ParseMode(view.SQLMode))
	failOnError(err)
	s.countCopiedNodes(parsed.TokenCount)
	tree, err := parsed.TakeTree()
	failOnError(err)
	query, isQuery := tree.(sqlparser.SelectStatement)
	refuseIf(!isQuery, "the definition of this view")
	inner := scope{resolver: s.resolver, database: cmp.Or(view.DefaultDatabase, view.Database), views: append(slices.Clip(s.views), view), isInDerivedTable: true}
	err = catchFailure(func() { resolve(inner, query) })
	if slices.ContainsFunc([]uint16{sqlerror.NoSuchTable, unknownTable, sqlerror.UnknownColumn, sqlerror.UnknownDatabase, columnCountMismatch},
		func(number uint16) bool { return sqlerror.HasNumber(err, number) }) {
		err = NewInvalidViewError(inner.views[0])
	}
	failOnError(err)
}

// NameViewColumns returns the names of the columns of a view without a column list. It replaces those that MySQL replaces.
func NameViewColumns(columns []Column) ([]string, error) {
	names, isUsed := make([]string, len(columns)), map[string]bool{}
	for i, current := range columns {
		if names[i] = current.Name; current.hasOwnName && isUsed[strings.ToLower(current.Name)] {
			return nil, sqlerror.New(duplicateColumn, "Duplicate column name '%s'", current.Name)
		}
		isUsed[strings.ToLower(current.Name)] = isUsed[strings.ToLower(current.Name)] || current.hasOwnName
	}
	for i, current := range columns {
		if current.hasOwnName {
			continue
		}
		if current.Name == "" || utf8.RuneCountInString(current.Name) > maxColumnNameLength || strings.HasSuffix(current.Name, " ") {
			names[i] = "Name_exp_" + strconv.Itoa(i+1)
		}
		for attempt := 0; isUsed[strings.ToLower(names[i])]; attempt++ {
			if names[i] = "Name_exp_" + current.Name; attempt > 0 {
				names[i] = "Name_exp_" + strconv.Itoa(attempt) + "_" + current.Name
			}
		}
		isUsed[strings.ToLower(names[i])] = true
	}
	return names, nil
}

func renameViewColumns(view *catalog.Object, columns []Column) []Column {
	names := view.ColumnNames
	if len(names) == 0 {
		var err error
		names, err = NameViewColumns(columns)
		failOnError(err)
	}
	return renameColumns(columns, names)
}

// expandView makes node a derived table.
func (s *scope) expandView(node *sqlparser.AliasedTableExpr, reference *Reference) *table {
	if node.Hints != nil && len(node.Hints.Indexes) > 0 {
		fail(1176, "Key '%s' doesn't exist in table '%s'", node.Hints.Indexes[0].String(), reference.Name)
	}
	var columns []Column
	referenceCount := len(s.references)
	s.enterView(reference.View, func(inner scope, query sqlparser.SelectStatement) {
		columns = renameViewColumns(reference.View, inner.resolveQuery(query, queryUse{needsNames: true}))
		node.Expr = &sqlparser.Subquery{Select: query}
	})
	for i := 0; i < len(columns) && temporaryAlgorithmPattern.MatchString(reference.View.SQL); i++ {
		columns[i].merge = notMerged
	}
	expanded := s.newDerivedTable(node, cmp.Or(node.As.String(), reference.Name), columns)
	expanded.database, expanded.reference = reference.Database, reference
	expanded.lockable = slices.Clone(s.references[referenceCount-1:])
	return expanded
}

// writeKind is the statement that writes to a table.
type writeKind string

const (
	writeInsert writeKind = "INSERT"
	writeUpdate writeKind = "UPDATE"
	writeDelete writeKind = "DELETE"
)

func failNotWritable(kind writeKind, name string) {
	if kind == writeInsert {
		fail(1471, "The target table %s of the INSERT is not insertable-into", name)
	}
	fail(1288, "The target table %s of the %s is not updatable", name, kind)
}

// writableTable is the only table of a write: a stored table, or a view that is merged into the statement.
type writableTable struct {
	*table
	// chain lists the views from the outermost one, and then the stored table.
	chain []*Reference
	// condition is the conjunction of the views' WHERE clauses, or nil.
	condition sqlparser.Expr
}

func (w writableTable) getStoredTable() *catalog.Table { return w.chain[len(w.chain)-1].Table }

// resolveWritableTable leaves the stored table in node.
func (s *scope) resolveWritableTable(node *sqlparser.AliasedTableExpr, kind writeKind) writableTable {
	name, isNamed := node.Expr.(sqlparser.TableName)
	if !isNamed || kind != writeInsert && s.findCommonTable(name) != nil {
		failNotWritable(kind, cmp.Or(node.As.String(), name.Name.String()))
	}
	refuseIf(node.AsOf != nil, "AS OF")
	reference := s.addReference(name)
	refuseIf(reference.SystemColumns != nil, "writes to a system table")
	if reference.View == nil {
		return writableTable{table: s.resolveStoredTable(node, reference), chain: []*Reference{reference}}
	}
	refuseIf(node.Hints != nil || node.Partitions != nil, "index hints or partitions in a write to a view")
	merged := writableTable{table: &table{name: cmp.Or(node.As.String(), reference.Name), database: reference.Database, reference: reference}}
	s.enterView(reference.View, func(inner scope, query sqlparser.SelectStatement) { inner.mergeView(&merged, node, query, kind) })
	return merged
}

// mergeView completes merged from query, the definition of the innermost view of s.
func (s scope) mergeView(merged *writableTable, node *sqlparser.AliasedTableExpr, query sqlparser.SelectStatement, kind writeKind) {
	view := s.views[len(s.views)-1]
	definition, isBlock := unwrapQuery(query).(*sqlparser.Select)
	if !isBlock || !hasMergeableForm(definition) || temporaryAlgorithmPattern.MatchString(view.SQL) {
		failNotWritable(kind, s.views[0].Name)
	}
	source, isTable := definition.From[0].(*sqlparser.AliasedTableExpr)
	refuseIf(!isTable || len(definition.From) > 1 || definition.With != nil, "writes to a view of several tables")
	refuseIf(definition.OrderBy != nil && kind != writeInsert, "UPDATE and DELETE on a view with ORDER BY")
	refuseIf(view.CheckOption != "" && kind != writeDelete, "INSERT and UPDATE on a view with CHECK OPTION")
	*node = *source
	base := s.resolveWritableTable(node, kind)
	s.block, s.visible, s.clause = &block{isQuery: true, windows: definition.Window}, newNamespace(base.table), clauseSelect
	referenceCount, volatileCallCount := len(s.references), s.volatileCallCount
	if s.resolveSelectList(definition.SelectExprs); s.block.aggregateCount+s.block.windowCount > 0 {
		failNotWritable(kind, s.views[0].Name)
	}
	refuseIf(len(s.references) > referenceCount || s.volatileCallCount > volatileCallCount,
		"writes to a view with a subquery, random value or stored function in its select list")
	merged.chain, merged.condition = append([]*Reference{merged.reference}, base.chain...), base.condition
	if s.resolveCondition(definition.Where, clauseWhere); definition.Where != nil {
		merged.condition = conjoin(base.condition, definition.Where.Expr)
	}
	if slices.ContainsFunc(s.references[referenceCount:], func(other *Reference) bool { return other.Table == merged.getStoredTable() }) {
		failNotWritable(kind, s.views[0].Name)
	}
	_, columns := s.finishSelectList(queryUse{})
	for i, shown := range renameViewColumns(view, columns) {
		selected := s.block.items[i]
		merged.addColumn(column{name: shown.Name, base: selected.column,
			build: func() sqlparser.Expr { return &sqlparser.ParenExpr{Expr: copyTree(s.resolver, selected.node.Expr)} }})
	}
}

// findStoredColumn returns the column of the stored table that a write to c changes. It passes the reference and name of c,
// and of each column between them, to record.
func (c *column) findStoredColumn(record func(reference *Reference, name string)) *column {
	if record(c.table.reference, c.name); c.definition != nil {
		return c
	}
	if c.base == nil {
		fail(1348, "Column '%s' is not updatable", c.name)
	}
	return c.base.findStoredColumn(record)
}

func recordUpdate(reference *Reference, name string) {
	reference.Updated = append(reference.Updated, name)
}
