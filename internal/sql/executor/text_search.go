package executor

import (
	"bytes"
	"cmp"
	"slices"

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

// searchOutcome is the result of one search in an execution.
type searchOutcome struct {
	*textsearch.Result
	listsMatches bool
	// lastTexts has the indexed columns of the row that a SearchPass has emitted last, and lastRelevance its relevance.
	lastTexts     expression.Row
	lastRelevance float32
}

// searchKey identifies the equal searches of one table reference, as in WHERE and in ORDER BY.
type searchKey struct {
	indexName, text string
	isBoolean       bool
}

func (s *TextSearch) computeRelevance(ctx *expression.Context, operands []expression.Expression) (sqlvalue.Datum, error) {
	outcome, err := expression.GetCached(ctx, s, func() (*searchOutcome, error) { return s.getOutcome(ctx, operands[0], false) })
	if err != nil {
		return nil, err
	}
	var buffer [4]sqlvalue.Datum
	values, err := expression.AppendValues(ctx, buffer[:0], operands[1:])
	if err != nil || slices.Equal(values, outcome.lastTexts) {
		return float64(outcome.lastRelevance), err
	}
	texts := make([][]byte, len(values))
	for i, value := range values {
		text, _ := value.(string)
		texts[i] = []byte(text)
	}
	return float64(outcome.ComputeRelevance(texts)), nil
}

func (s *TextSearch) getOutcome(ctx *expression.Context, query expression.Expression, listsMatches bool) (*searchOutcome, error) {
	table := s.Source.Table
	options := textsearch.Options{Collation: table.GetPartType(&s.Index.Parts[0]).Collation, Rules: s.Index.Words, IsBoolean: s.IsBoolean,
		IsMyISAM: !table.HasTransactionalEngine(), ListsMatches: listsMatches}
	text, err := evaluateQuery(ctx, query, options.Collation)
	if err != nil {
		return nil, err
	}
	outcomes, _ := expression.GetCached(ctx, &s.Source.Output, func() (map[searchKey]*searchOutcome, error) { return map[searchKey]*searchOutcome{}, nil })
	key := searchKey{s.Index.Name, string(text), s.IsBoolean}
	if outcome := outcomes[key]; outcome != nil && (outcome.listsMatches || !listsMatches) {
		return outcome, nil
	}
	result, err := s.search(ctx, text, options)
	if err != nil {
		return nil, err
	}
	outcomes[key] = &searchOutcome{Result: result, listsMatches: listsMatches}
	return outcomes[key], new(expression.Reservation).Grow(ctx, len(result.Matches)*expression.EntryOverhead)
}

func (s *TextSearch) search(ctx *expression.Context, text []byte, options textsearch.Options) (_ *textsearch.Result, err error) {
	table := s.Source.Table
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
	// Texts has the indexed columns if the scan returns them, and is otherwise nil.
	Texts []expression.Expression
	// Remaining, unless nil, is the filter of the scan without the condition on the relevance.
	Remaining *RowFilter
}

// readMatches may rely on the relevance of the search only in a snapshot, because a locked row can be newer.
func (s *scanRun) readMatches(ctx *expression.Context, pass *SearchPass) error {
	outcome, err := expression.GetCached(ctx, pass, func() (*searchOutcome, error) {
		outcome, err := pass.Search.getOutcome(ctx, pass.Query, true)
		if err == nil && s.Source.StoredRow != nil { // MySQL scans the target of an UPDATE or DELETE, and LIMIT depends on that order.
			slices.SortFunc(outcome.Matches, func(a, b textsearch.Match) int { return cmp.Compare(a.Document, b.Document) })
		}
		return outcome, err
	})
	if err != nil {
		return err
	}
	var match textsearch.Match
	isSnapshot := s.options.Lock == txn.LockNone
	if emit := s.emit; isSnapshot {
		s.filter = pass.Remaining
		s.emit = func() error {
			if outcome.lastTexts, outcome.lastRelevance = outcome.lastTexts[:0], match.Relevance; pass.Texts != nil {
				outcome.lastTexts, _ = expression.AppendValues(ctx, outcome.lastTexts, pass.Texts) // A column cannot fail.
			}
			return emit()
		}
	}
	for i := 0; i < len(outcome.Matches) && err == nil; i++ {
		match = outcome.Matches[i]
		primaryKey := []byte(match.Document)
		switch err = cmp.Or(ctx.CheckProgress(), s.state.charge(LookupCost)); {
		case err != nil:
		case isSnapshot && s.isCovering:
			if ctx.ExaminedRowCount++; s.decodeKeys(primaryKey, primaryKey) != nil {
				return rowcodec.ErrCorruptIndexEntry
			}
			_, err = s.visitRow(ctx, primaryKey, nil, nil)
		default:
			err = s.readByPrimaryKey(ctx, primaryKey)
		}
	}
	return err
}
