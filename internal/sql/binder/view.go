package binder

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/parser"
	"github.com/transload/transload/internal/sql/plan"
)

const maxColumnNameLength = 64

var temporaryAlgorithmPattern = regexp.MustCompile(`(?i)^CREATE\s+(OR\s+REPLACE\s+)?ALGORITHM\s*=\s*TEMPTABLE`)

// errorsHiddenInViews are reported as an invalid view.
var errorsHiddenInViews = []uint16{sqlerror.NoSuchTable, sqlerror.UnknownTable, sqlerror.UnknownColumn, sqlerror.UnknownDatabase, sqlerror.ViewWrongList}

func parseView(view *catalog.Object, nameCase catalog.NameCase) ast.QueryExpression {
	query, isQuery := must(parser.ParseQuery(view.Body, parser.ParseMode(view.SQLMode, nameCase))).Tree.(ast.QueryExpression)
	rejectIf(!isQuery, "the definition of this view")
	return query
}

// DefinitionEnvironment is an Environment whose statement may be the query of a view, or a part of it.
type DefinitionEnvironment interface {
	IsViewDefinition() bool
}

func (s *scope) isInViewDefinition() bool {
	definition, isDefinition := s.environment.(DefinitionEnvironment)
	return len(s.views) > 0 || isDefinition && definition.IsViewDefinition()
}

// GetViewDatabase returns the database of the unqualified names in the definition of view.
func GetViewDatabase(view *catalog.Object) string { return cmp.Or(view.DefaultDatabase, view.Database) }

func (s *scope) expandView(node *ast.Table, reference *Reference) (expanded *table) {
	view, name := reference.View, cmp.Or(node.Alias, reference.Name)
	for _, hint := range node.IndexHints {
		if len(hint.Indexes) > 0 {
			fail(sqlerror.UnknownKey, "Key '%s' doesn't exist in table '%s'", hint.Indexes[0], reference.Name)
		}
	}
	if s.viewCount++; s.viewCount > maxViewExpansions || slices.Contains(s.views, view) {
		fail(sqlerror.ViewRecursion, "`%s`.`%s` contains view recursion, or the statement uses more than %d views", view.Database, view.Name, maxViewExpansions)
	}
	s.expansionDepth++
	defer func() { s.expansionDepth-- }()
	inner := scope{
		binder: s.binder, database: GetViewDatabase(view), views: append(slices.Clip(s.views), view),
		isInSubquery: s.isInSubquery, isInDerivedTable: s.isInDerivedTable,
	}
	firstReference, isMerged := len(s.References)-1, false
	err := catchFailure(func() {
		query := parseView(view, reference.NameCase)
		definition := findUpdatableBlock(view, query)
		isMerged = definition != nil
		if inner.isInDerivedTable = inner.isInDerivedTable || definition == nil; definition != nil && s.mayWrite {
			expanded = inner.bindWritableView(definition, name, reference)
		} else {
			expanded = s.newViewTable(inner.bindQuery(query, queryUse{isTable: true, mayMerge: definition != nil}), name, reference)
		}
	})
	if slices.ContainsFunc(errorsHiddenInViews, func(number uint16) bool { return sqlerror.HasNumber(err, number) }) {
		err = NewInvalidViewError(inner.views[0])
	}
	failOnError(err)
	// As in MySQL, a locking clause reaches only the tables of a merged view.
	if expanded.lockable = slices.Clone(s.References[firstReference:]); !isMerged {
		expanded.lockable = expanded.lockable[:1]
	}
	return expanded
}

func (s *scope) newViewTable(query relation, name string, reference *Reference) *table {
	isTemporary := temporaryAlgorithmPattern.MatchString(reference.View.SQL)
	query.node, query.columns = &plan.Derived{Input: query.node, Name: name, Shared: &plan.CommonTable{IsTemporary: isTemporary}}, nameViewColumns(reference.View, query.columns)
	if isTemporary {
		markStored(query.columns)
	}
	return s.newTable(name, reference, query)
}

// findUpdatableBlock returns query, the definition of view, or nil if its form allows no write in MySQL.
func findUpdatableBlock(view *catalog.Object, query ast.QueryExpression) *ast.Select {
	definition, isBlock := query.(*ast.Select)
	if !isBlock || !hasMergeableForm(definition) || temporaryAlgorithmPattern.MatchString(view.SQL) ||
		slices.ContainsFunc(definition.Items, func(selected ast.SelectItem) bool { return hasAggregateOrWindow(selected.Value) }) {
		return nil
	}
	return definition
}

// IsUpdatable reports whether the definition of view itself has a form that allows writes in MySQL.
func IsUpdatable(view *catalog.Object) (isUpdatable bool) {
	return catchFailure(func() { isUpdatable = findUpdatableBlock(view, parseView(view, catalog.NameCaseSensitive)) != nil }) == nil && isUpdatable
}

// CheckViewColumns returns the error of CREATE VIEW, if the result columns of its query do not fit view.
func CheckViewColumns(view *catalog.Object, columns []Column) error {
	if err := CheckColumnNames(slices.DeleteFunc(slices.Clone(columns), func(c Column) bool { return !c.hasOwnName })); err != nil {
		return err
	}
	return catchFailure(func() { nameViewColumns(view, columns) })
}

// CheckColumnNames returns an error if the name of one of columns is invalid in a table or view.
func CheckColumnNames(columns []Column) error {
	for _, column := range columns {
		if !isValidColumnName(column.Name) {
			return sqlerror.New(sqlerror.WrongColumnName, "Incorrect column name '%.100s'", column.Name)
		}
	}
	return nil
}

func isValidColumnName(name string) bool {
	return name != "" && utf8.RuneCountInString(name) <= maxColumnNameLength && !strings.HasSuffix(name, " ")
}

// nameViewColumns applies the column list of view. Without one, it replaces the names that MySQL replaces.
func nameViewColumns(view *catalog.Object, columns []Column) []Column {
	if len(view.ColumnNames) > 0 {
		return renameColumns(columns, view.ColumnNames)
	}
	isUsed := map[string]bool{}
	for _, named := range requireDistinctNames(slices.DeleteFunc(slices.Clone(columns), func(c Column) bool { return !c.hasOwnName })) {
		isUsed[strings.ToLower(named.Name)] = true
	}
	columns = slices.Clone(columns)
	for i := range columns {
		current, text := &columns[i], columns[i].Name
		if current.hasOwnName {
			continue
		}
		if !isValidColumnName(text) {
			current.Name = "Name_exp_" + strconv.Itoa(i+1)
		}
		for attempt := 0; isUsed[strings.ToLower(current.Name)]; attempt++ {
			if current.Name = "Name_exp_" + text; attempt > 0 {
				current.Name = "Name_exp_" + strconv.Itoa(attempt) + "_" + text
			}
		}
		isUsed[strings.ToLower(current.Name)] = true
	}
	return columns
}

// findExpandedColumn resolves an unknown name by its position in the stored expansion of a view's wildcard. The first releases
// generated other names for the columns without an alias, and their views have those names.
func (s *scope) findExpandedColumn(name *ast.ColumnName) *column {
	if len(s.views) == 0 || s.item == nil || s.item.syntax != name || name.Table.Name == "" {
		return nil
	}
	var names []string
	var columnIndex int
	for _, selected := range s.block.items {
		if selected == s.item {
			columnIndex = len(names)
		}
		if other, isName := selected.syntax.(*ast.ColumnName); isName && other.Table == name.Table {
			names = append(names, catalog.QuoteQualifiedName(other.Table.Name, other.Name))
		}
	}
	index := slices.IndexFunc(s.visible.tables, func(candidate *table) bool {
		return candidate.matches(name.Table) && len(candidate.columns) == len(names)
	})
	if index < 0 || !strings.Contains(s.views[len(s.views)-1].Body, strings.Join(names, ", ")) {
		return nil
	}
	// The earlier name is the item's whole text: of any length, and with its parentheses, plus sign, introducer or adjacent strings.
	found, isLiteral := s.visible.tables[index].columns[columnIndex], false
	if found.source != nil && !found.source.hasAlias {
		_, isLiteral = found.source.syntax.(*ast.Literal)
	}
	earlierName := name.Name // The parser has replaced its supplementary characters with "?".
	if !found.hasOwnName && !isValidColumnName(earlierName) || isLiteral && strings.Contains(earlierName, found.Name) ||
		strings.EqualFold(strings.Trim(earlierName, "(+ )"), found.Name) || strings.Contains(earlierName, "?") && strings.HasSuffix(found.Name, earlierName) {
		return found
	}
	return nil
}
