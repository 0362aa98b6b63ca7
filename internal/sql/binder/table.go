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

// bindNamedTable binds a table, view or common table expression.
func (s scope) bindNamedTable(node *ast.Table) *table {
	if definition := s.findCommonTable(node.Name); definition != nil {
		return s.expandCommonTable(definition, cmp.Or(node.Alias, definition.name))
	}
	reference := s.addReference(node.Name)
	switch {
	case reference.View != nil: // MySQL ignores its PARTITION clause.
		return s.expandView(node, reference)
	case len(node.Partitions) > 0:
		return s.bindPartitions(node, reference)
	case reference.System != nil:
		return s.bindSystemTable(node, reference)
	default:
		return s.bindStoredTable(node, reference)
	}
}

func (s *scope) addReference(name ast.Name) *Reference {
	if name.Database = cmp.Or(name.Database, s.database); name.Database == "" {
		fail(sqlerror.NoDatabaseSelected, "No database selected")
	}
	reference := &Reference{
		Relation: must(s.environment.FindRelation(name, len(s.views) > 0)), Database: name.Database, Name: name.Name,
		EnclosingViews: s.views, isInSubquery: s.isInSubquery && !s.isInDerivedTable,
		isInDerivedSubquery: s.subqueryDerivedDepth == 1 && len(s.views) == 0, IsListedInChange: s.block != nil && !s.block.isQuery && len(s.views) == 0,
	}
	if reference.Table != nil && reference.Table.IsTemporary() && findReference(s.References, reference.Table) != nil {
		failOnError(NewReopenError(reference.Name))
	}
	s.References = append(s.References, reference)
	return reference
}

// findReference returns the first of references that is to stored, or nil.
func findReference(references []*Reference, stored *catalog.Table) *Reference {
	if index := slices.IndexFunc(references, func(reference *Reference) bool { return reference.Table == stored }); index >= 0 {
		return references[index]
	}
	return nil
}

// newTable returns the table whose rows are the result of source. reference is nil for a derived table.
func (s *scope) newTable(name string, reference *Reference, source relation) *table {
	// The first release expanded the wildcards of views with lowercase aliases.
	created := &table{name: name, node: source.node, block: source.block, ignoresCase: len(s.views) > 0 && name != strings.ToLower(name)}
	if created.isMerged = source.block != nil && source.columns[0].merge != notMerged; reference != nil {
		created.database, created.reference, created.lockable = reference.Database, reference, []*Reference{reference}
	}
	s.countExpandedNodes(len(source.columns))
	values := slices.Clone(source.node.Columns())
	for i, value := range values {
		if !created.isMerged {
			values[i] = value.AsDerivedColumn()
		}
	}
	setColumns(created, source.columns, values)
	if source.block != nil {
		for i, c := range created.columns {
			c.source = source.block.items[i]
		}
	}
	if created.isMerged {
		for _, selected := range source.block.items {
			if selected.computed == nil && expression.Contains(selected.value, isVolatileFunction) {
				selected.output.IsMergedCall = true
			}
		}
	}
	if derived, isDerived := source.node.(*plan.Derived); isDerived && derived.Shared != nil {
		derived.Shared.IsMerged = created.isMerged && s.environment.AllowsMerging()
		// MySQL keeps a materialized table for all evaluations of its subquery. A view is exempt, so that its indexes remain usable.
		derived.Shared.IsEvaluatedOnce = s.isInSubquery && !created.isMerged && reference == nil && selectsVolatileConstant(derived)
	}
	return created
}

// selectsVolatileConstant reports whether a select list in query has a volatile call that reads no column.
func selectsVolatileConstant(query plan.Node) (isFound bool) {
	isVolatileConstant := func(e plan.Expression) bool { return expression.IsVolatile(e) && len(expression.ListColumns(e)) == 0 }
	plan.VisitNodes(query, func(node plan.Node) {
		if project, isProject := node.(*plan.Project); isProject {
			isFound = isFound || slices.ContainsFunc(project.Items, func(item plan.Definition) bool {
				return expression.IsVolatile(item.Value) && expression.Contains(item.Value, isVolatileConstant)
			})
		}
	})
	return isFound
}

func isVolatileFunction(e plan.Expression) bool {
	function, isFunction := e.(*expression.Function)
	return isFunction && !function.Definition.IsStable
}

func (s *scope) bindStoredTable(node *ast.Table, reference *Reference) *table {
	options := plan.TableOptions{SelectsPartitions: len(node.Partitions) > 0, IgnoredIndexes: slices.Clip(reference.IgnoredIndexes), RecomputedColumns: reference.RecomputedColumns}
	for _, hint := range node.IndexHints {
		switch {
		case hint.Purpose == "order" || hint.Purpose == "group": // These must not restrict how rows are found.
		case hint.Ignores:
			options.IgnoredIndexes = append(options.IgnoredIndexes, hint.Indexes...)
		default:
			options.OnlyIndexes = append(options.OnlyIndexes, hint.Indexes...)
		}
	}
	stored, name := reference.Table, cmp.Or(node.Alias, reference.Name)
	reference.scan = must(s.Allocator.NewScan(stored, name, options))
	columns := make([]Column, len(stored.Columns))
	for i := range columns {
		definition := &stored.Columns[i]
		columns[i] = Column{
			Name: definition.Name, Type: reference.scan.Output[i].ValueType, IsNullable: definition.Nullable, Origin: Origin{stored, i},
			isNotNullDate: !definition.Nullable && (definition.Type.Kind == catalog.KindDate || definition.Type.Kind == catalog.KindDateTime),
		}
	}
	bound := s.newTable(name, reference, relation{node: reference.scan, columns: columns})
	for i, c := range bound.columns {
		c.definition = &stored.Columns[i]
	}
	return bound
}

func (s *scope) bindSystemTable(node *ast.Table, reference *Reference) *table {
	name, columns := cmp.Or(node.Alias, reference.Name), reference.System.Columns
	scan := &plan.SystemScan{Name: name, Output: s.allocateColumns(columns), List: reference.System.List,
		DatabaseColumns: reference.System.DatabaseColumns, TableColumns: reference.System.TableColumns}
	bound := s.newTable(name, reference, relation{node: scan, columns: columns})
	if strings.EqualFold(reference.Database, InformationSchema) {
		bound.ignoresCase = true
		for _, c := range bound.columns {
			c.merge = mergedExpression
		}
	}
	return bound
}

func (s scope) bindDerivedTable(node *ast.DerivedTable) *table {
	inner := s
	if node.Lateral {
		inner = s.enterSubquery()
	}
	inner.block, inner.visible, inner.isInDerivedTable, inner.mayWrite = nil, namespace{}, true, false
	inner.derivedDepth++
	query := inner.bindQuery(node.Query, queryUse{isTable: true, mayMerge: true, isEvaluatedOnce: s.block.isEvaluatedOnce && !node.Lateral})
	query.node, query.columns = &plan.Derived{Input: query.node, Name: node.Alias, Shared: &plan.CommonTable{}}, requireDistinctNames(renameColumns(query.columns, node.Columns))
	return s.newTable(node.Alias, nil, query).setLabel(node.Label)
}

// renameColumns applies the column list of a derived table, which may be empty.
func renameColumns(columns []Column, names []string) []Column {
	if len(names) == 0 {
		return columns
	}
	if len(names) != len(columns) {
		fail(sqlerror.ViewWrongList, "In definition of view, derived table or common table expression, SELECT list and column names list have different column counts")
	}
	columns = slices.Clone(columns)
	for i, name := range names {
		columns[i].Name = name
	}
	return columns
}

func requireDistinctNames(columns []Column) []Column {
	isUsed := make(map[string]bool, len(columns))
	for i := range columns {
		lowercase := strings.ToLower(columns[i].Name)
		if isUsed[lowercase] {
			fail(sqlerror.DuplicateFieldName, "Duplicate column name '%s'", columns[i].Name)
		}
		isUsed[lowercase] = true
	}
	return columns
}
