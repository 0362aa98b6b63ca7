package binder

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/fulltext"
)

// bindMatch binds MATCH ... AGAINST, whose operands are the query and the columns.
func (s *scope) bindMatch(e *ast.Operation) plan.Expression {
	var source *plan.Scan
	var readSettings func() fulltext.Settings
	var isDestination bool
	values := map[int]plan.Expression{}
	for _, operand := range e.Operands[1:] {
		value, named := s.bindOperand(operand)
		stored := findSearchedColumn(named)
		if source != nil && source != stored.table.reference.scan {
			fail(sqlerror.WrongArguments, "Incorrect arguments to MATCH")
		}
		readSettings, isDestination = stored.table.reference.ReadFullTextSettings, stored.table.reference.IsDestination
		source, values[stored.Origin.Index] = stored.table.reference.scan, value
	}
	query := s.bindScalar(e.Operands[0])
	if len(expression.ListColumns(query)) > 0 || expression.PreventsCaching(query) {
		fail(sqlerror.WrongArguments, "Incorrect arguments to AGAINST")
	}
	search := &executor.TextSearch{Source: source, IsBoolean: e.Name == ast.OperatorBooleanMatch}
	rejectIf(isDestination, "MATCH ... AGAINST on the destination of an INSERT")
	rejectIf(readSettings == nil, "MATCH ... AGAINST on a temporary table")
	rejectIf(s.block != nil && s.block.isQuery && s.block.hasRollup && s.clause != clauseWhere && s.clause != clauseOn && !s.isInAggregate, "MATCH ... AGAINST on the rows of ROLLUP")
	for _, index := range source.Table.ListUserIndexes() {
		if index.Kind == catalog.IndexFullText && search.Index == nil && len(index.Parts) == len(e.Operands)-1 && !index.Invisible && (!search.IsBoolean || source.CanUseIndex(index)) &&
			!slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool { return values[part.Column] == nil }) {
			search.Index = index
		}
	}
	if search.Index == nil {
		rejectIf(search.IsBoolean && !source.Table.HasTransactionalEngine(), "MATCH ... AGAINST without an index")
		fail(sqlerror.FulltextIndexNotFound, "Can't find FULLTEXT index matching the column list")
	}
	collation := source.Table.GetPartType(&search.Index.Parts[0]).Collation
	rejectIf(search.Index.Parser != "", "MATCH ... AGAINST with the parser "+search.Index.Parser)
	rejectIf(!fulltext.SupportsCollation(collation), "MATCH ... AGAINST in the collation "+collation.Name())
	settings := readSettings()
	rules := settings.GetRules(source.Table)
	rejectIf(rules.Stopwords == catalog.StopwordsUnknown, "MATCH ... AGAINST with the stopwords or the boolean syntax that the source has")
	if search.Index.Words != rules {
		search.Index = plan.Modify(search.Index, func(index *catalog.Index) { index.ID, index.Words = 0, rules })
	}
	columns := make([]plan.Expression, len(search.Index.Parts))
	for i, part := range search.Index.Parts {
		columns[i] = values[part.Column]
	}
	return must(search.NewRelevance(query, columns))
}

// searchesAnyColumn reports whether value has a MATCH on one of columns, which belong to stored tables. After an assignment to such
// a column, MySQL still returns the relevance of the stored row, whereas executor.TextSearch would read the new text.
func searchesAnyColumn(value plan.Expression, columns []*column) bool {
	return expression.Contains(value, func(e plan.Expression) bool {
		return executor.FindTextSearch(e) != nil &&
			slices.ContainsFunc(columns, func(c *column) bool { return expression.ListColumns(e).Contains(c.value.(*plan.Column).ID) })
	})
}

// findSearchedColumn returns the column of a stored table that named shows through merged views and derived tables. named may be nil.
func findSearchedColumn(named *column) *column {
	for named != nil && named.definition == nil {
		if !named.table.isMerged || named.source == nil {
			fail(sqlerror.TableCannotHandleFulltext, "The used table type doesn't support FULLTEXT indexes")
		}
		named = named.source.column
	}
	if named == nil || named.table.reference == nil || named.table.reference.scan == nil {
		fail(sqlerror.WrongArguments, "Incorrect arguments to MATCH")
	}
	return named
}
