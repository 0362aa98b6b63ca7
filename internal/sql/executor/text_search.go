package executor

import (
	"bytes"
	"cmp"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/sql/textsearch"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// maxCountedRowCount bounds the rows that a search counts. A larger table has an estimate, as it does in InnoDB.
const maxCountedRowCount = 5000

// TextSearch is one MATCH ... AGAINST. Its function computes the relevance of a row from that row's text and from the statistics of one
// search for each execution. A Pass with the search reads only the rows that it has found.
type TextSearch struct {
	Source *plan.Scan
	// Index has the ID 0 until its entries are built by the current rules. Each word of the query then takes a scan of the table.
	Index     *catalog.Index
	IsBoolean bool
}

// NewRelevance returns the value of the search. columns are those of s.Index, in its order, and query is constant during an execution.
func (s *TextSearch) NewRelevance(query expression.Expression, columns []expression.Expression) (expression.Expression, error) {
	definition := &expression.FunctionDefinition{Name: "match", MaximumCount: 1 + len(columns), Type: sqlvalue.TypeDouble, IsStable: true,
		EvaluateLazily: s.computeRelevance, Details: s}
	if s.IsBoolean {
		definition.Name = "boolean_match"
	}
	return expression.NewFunction(definition, append([]expression.Expression{query}, columns...)...)
}

// FindTextSearch returns the search of a result of NewRelevance, and otherwise nil. The operands of e are the query and the columns.
func FindTextSearch(e expression.Expression) *TextSearch {
	if function, isFunction := e.(*expression.Function); isFunction {
		search, _ := function.Definition.Details.(*TextSearch)
		return search
	}
	return nil
}

func (s *TextSearch) computeRelevance(ctx *expression.Context, operands []expression.Expression) (sqlvalue.Datum, error) {
	result, err := expression.GetCached(ctx, s, func() (*textsearch.Result, error) { return s.search(ctx, operands[0], false) })
	if err != nil {
		return nil, err
	}
	texts := make([][]byte, len(operands)-1)
	for i, column := range operands[1:] {
		datum, err := column.Eval(ctx)
		if err != nil {
			return nil, err
		}
		text, _ := datum.(string)
		texts[i] = []byte(text)
	}
	return float64(result.ComputeRelevance(texts)), nil
}

// getMatches is search, once for each execution. The relevance then uses the same result.
func (p *SearchPass) getMatches(ctx *expression.Context) ([]textsearch.Match, error) {
	return expression.GetCached(ctx, p, func() ([]textsearch.Match, error) {
		result, err := p.Search.search(ctx, p.Query, true)
		if err != nil {
			return nil, err
		}
		_, _ = expression.GetCached(ctx, p.Search, func() (*textsearch.Result, error) { return result, nil })
		return result.Matches, new(expression.Reservation).Grow(ctx, len(result.Matches)*expression.EntryOverhead)
	})
}

func (s *TextSearch) search(ctx *expression.Context, query expression.Expression, listsMatches bool) (*textsearch.Result, error) {
	table := s.Source.Table
	options := textsearch.Options{Collation: table.GetPartType(&s.Index.Parts[0]).Collation, Rules: s.Index.Words, IsBoolean: s.IsBoolean,
		IsMyISAM: !table.HasTransactionalEngine(), ListsMatches: listsMatches}
	text, err := evaluateQuery(ctx, query, options.Collation)
	if err != nil {
		return nil, err
	}
	source := &indexSource{TextSearch: s, ctx: ctx}
	defer source.memory.Release(ctx)
	if source.view, err = getState(ctx).Transaction.OpenSearchView(ctx, table, cmp.Or(s.getStoredIndex(), table.Primary), getState(ctx).getReadOptions(s.Source)); err != nil {
		return nil, err
	}
	defer source.view.Close()
	if options.DocumentCount, err = source.countRows(); err != nil {
		return nil, err
	}
	return textsearch.Search(text, source, options)
}

// getStoredIndex returns nil if the index has no entries.
func (s *TextSearch) getStoredIndex() *catalog.Index {
	return generic.IfElse(s.Index.ID != 0, s.Index, nil)
}

// evaluateQuery returns the empty text for NULL.
func evaluateQuery(ctx *expression.Context, query expression.Expression, collation catalog.Collation) ([]byte, error) {
	datum, err := query.Eval(ctx)
	if datum == nil || err != nil {
		return nil, err
	}
	if binary, isString := datum.(string); isString && query.Type().Collation == catalog.CollationBinary {
		return []byte(binary), nil
	}
	text, err := expression.ToText(ctx, datum, query.Type())
	converted, _ := rowcodec.Transcode(nil, collation, catalog.CollationDefault, []byte(text))
	return converted, err
}

func (s *indexSource) countRows() (count uint64, err error) {
	estimate, err := s.ctx.Session.(Session).EstimateRowCount(s.Source.Table)
	if err != nil || estimate > maxCountedRowCount {
		return estimate, err
	}
	cursor, err := s.view.Scan(s.Source.Table.Primary, nil, nil)
	if err != nil {
		return 0, err
	}
	for count <= maxCountedRowCount && cursor.Next(s.ctx) {
		count++
	}
	return count, cursor.Close()
}

// indexSource is the textsearch.Source of a table. A document is a primary key.
type indexSource struct {
	*TextSearch
	ctx     *expression.Context
	view    *txn.SearchView
	encoder rowcodec.EntryEncoder
	cells   rowcodec.Row
	memory  expression.Reservation
}

func (s *indexSource) VisitPostings(keyPrefix []byte, visit func(document []byte, frequency int)) (err error) {
	lower := append(rowcodec.AppendWordPrefix(nil, s.Index), keyPrefix...)
	if s.getStoredIndex() == nil {
		return s.visitRows(nil, nil, func(primaryKey []byte) {
			for _, entry := range s.encoder.Encode(s.Source.Table, s.Index, s.cells, primaryKey) {
				if bytes.HasPrefix(entry.Key, lower) {
					visit(primaryKey, rowcodec.DecodeWordFrequency(entry.Value))
				}
			}
		})
	}
	cursor, err := s.view.Scan(s.Index, lower, rowcodec.AppendPrefixEnd(nil, lower))
	if err != nil {
		return err
	}
	for cursor.Next(s.ctx) {
		visit(cursor.PrimaryKey(), rowcodec.DecodeWordFrequency(cursor.IndexValue()))
	}
	return cursor.Close()
}

// visitRows sets s.cells for each call of visit.
func (s *indexSource) visitRows(lower, upper []byte, visit func(primaryKey []byte)) (err error) {
	cursor, err := s.view.Scan(s.Source.Table.Primary, lower, upper)
	if err != nil {
		return err
	}
	for err == nil && cursor.Next(s.ctx) {
		var encoded []byte
		if encoded, err = cursor.Row(); err == nil {
			s.cells, err = rowcodec.DecodeRow(s.cells, s.Source.Table, encoded)
		}
		if s.ctx.ExaminedRowCount++; err == nil {
			visit(cursor.PrimaryKey())
		}
	}
	return cmp.Or(err, cursor.Close())
}

func (s *indexSource) ReadTexts(document string) (texts [][]byte, err error) {
	err = s.visitRows([]byte(document), []byte(document+"\x00"), func([]byte) {
		for _, part := range s.Index.Parts {
			texts = append(texts, bytes.Clone(s.cells[part.Column]))
		}
	})
	return texts, err
}

func (s *indexSource) ReserveMemory(byteCount int) error { return s.memory.Grow(s.ctx, byteCount) }

// SearchPass makes a Pass read the matches of Search.
type SearchPass struct {
	Search *TextSearch
	Query  expression.Expression
	// Remaining, unless nil, is the filter of the scan without the condition on the relevance.
	Remaining *RowFilter
}

// readMatches may skip the test of the relevance only in a snapshot, because a locked row can be newer than the search.
func (s *scanRun) readMatches(ctx *expression.Context, pass *SearchPass) error {
	matches, err := pass.getMatches(ctx)
	if err != nil {
		return err
	}
	if s.options.Lock == txn.LockNone {
		s.filter = pass.Remaining
	}
	for i := 0; i < len(matches) && err == nil; i++ {
		if err = cmp.Or(ctx.CheckProgress(), s.state.charge(LookupCost)); err == nil {
			err = s.readByPrimaryKey(ctx, []byte(matches[i].Document))
		}
	}
	return err
}
