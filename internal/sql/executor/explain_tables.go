package executor

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor/keyrange"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// ExplainTables returns the rows of EXPLAIN FORMAT=TRADITIONAL, one for each stored table that roots read.
func ExplainTables(rowEstimates map[Operator]float64, roots ...Operator) (rows []expression.Row) {
	blockCount := int64(1)
	var visit func(operator Operator, blockID int64)
	visit = func(operator Operator, blockID int64) {
		switch operator := operator.(type) {
		case *Speculation:
			visit(operator.Optimistic, blockID)
			return
		case *Scan:
			selectType := "SIMPLE"
			if blockID > 1 {
				selectType = "SUBQUERY"
			}
			accessType, key, keyLength := operator.describeAccess()
			rows = append(rows, expression.Row{blockID, selectType, operator.Source.Name, nil, accessType, key, key, keyLength, nil,
				int64(max(math.Round(rowEstimates[operator]), 1)), int64(100), nil})
		}
		describe(operator).visitChildren(func(child *Operator, label string) {
			if label == "" {
				visit(*child, blockID)
			} else {
				blockCount++
				visit(*child, blockCount)
			}
		})
	}
	for _, root := range roots {
		visit(root, 1)
	}
	if rows == nil {
		return []expression.Row{{int64(1), "SIMPLE", nil, nil, nil, nil, nil, nil, nil, nil, nil, "No tables used"}}
	}
	return rows
}

// describeAccess returns the columns type, key and key_len of EXPLAIN.
func (s *Scan) describeAccess() (accessType string, key, keyLength sqlvalue.Datum) {
	var names, lengths []string
	for _, pass := range s.Passes {
		table, length, equalityCount := cmp.Or(pass.SearchedTable, s.Source.Table), 0, 0
		for _, part := range pass.Searched.Parts {
			if !pass.Condition.IsEmpty() && !readsPosition(&pass.Condition, part.Column) {
				break
			}
			if length += getKeyPartLength(table, part); pass.Condition.FindEquality(part.Column) != nil {
				equalityCount++
			}
		}
		switch {
		case pass.Search != nil:
			return "fulltext", pass.Index.Name, "0"
		case len(s.Passes) > 1:
			accessType = "index_merge"
		case pass.Condition.IsEmpty() && pass.Index == s.Source.Table.Primary:
			return "ALL", nil, nil
		case pass.Condition.IsEmpty():
			accessType = "index"
		case pass.Index.Unique && equalityCount == len(pass.Index.Parts):
			accessType = "eq_ref"
		case equalityCount > 0:
			accessType = "ref"
		default:
			accessType = "range"
		}
		names, lengths = append(names, pass.Index.Name), append(lengths, strconv.Itoa(length))
	}
	return accessType, strings.Join(names, ","), strings.Join(lengths, ",")
}

func readsPosition(condition *keyrange.Conjunction, index int) bool {
	return slices.ContainsFunc(condition.Terms, func(term keyrange.Term) bool { return term.ColumnIndex == index }) ||
		slices.ContainsFunc(slices.Concat(condition.Disjunctions...), func(branch keyrange.Conjunction) bool { return readsPosition(&branch, index) })
}

// getKeyPartLength returns the size of part in a search key of MySQL, which includes a length and a NULL flag.
func getKeyPartLength(table *catalog.Table, part catalog.IndexPart) int {
	if part.Expression != "" || part.Column >= len(table.Columns) {
		return 0
	}
	column := &table.Columns[part.Column]
	length := column.Type.MaxSize()
	if part.PrefixLength != 0 {
		length = part.PrefixLength * cmp.Or(column.Type.Collation, catalog.CollationBinary).MaxBytesPerCharacter()
	}
	if kind := column.Type.Kind; kind.IsString() && kind != catalog.KindChar && kind != catalog.KindBinary {
		length += 2
	}
	if column.Nullable {
		length++
	}
	return length
}
