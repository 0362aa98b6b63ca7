package binder

import (
	"cmp"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// addSort returns input itself if there are no keys.
func addSort(input plan.Node, keys []expression.SortKey) plan.Node {
	if len(keys) == 0 {
		return input
	}
	return &plan.Sort{Input: input, Keys: keys}
}

func (s scope) bindOrderBy(keys []ast.Order) []expression.SortKey {
	s.clause = clauseOrder
	isGrouped, bound := s.block.isGrouped(), make([]expression.SortKey, len(keys))
	for i, key := range keys {
		switch selected := s.findKeyItem(key.Key); {
		case selected == nil:
			if bound[i].Value = s.bindSortValue(key.Key); s.block.isGrouped() != isGrouped {
				fail(sqlerror.AggregateOrderNonAggregateQuery, "Expression #%d of ORDER BY contains aggregate function and applies to the result of a non-aggregated query", i+1)
			}
		case expression.IsMovable(selected.value):
			bound[i].Value = selected.value
		default:
			bound[i].Value = s.computeEarly(selected, beforeSort)
		}
		bound[i].IsDescending = key.Descending
	}
	return bound
}

// bindSortValue also accepts CONVERT(text USING gbk), possibly with its default collation, whose order is all that is implemented.
func (s *scope) bindSortValue(key ast.Expression) plan.Expression {
	if text := findNamedOperand(cmp.Or(findNamedOperand(key, "collate", "gbk_chinese_ci"), key), "convert using", "gbk"); text != nil {
		return s.newCall("gbk sort key", s.bindExpression(text))
	}
	return s.bindScalar(key)
}

// findNamedOperand returns the first operand of e if that is the operation operator with name as its second operand, and otherwise nil.
func findNamedOperand(e ast.Expression, operator, name string) ast.Expression {
	if operation, isOperation := e.(*ast.Operation); isOperation && operation.Name == operator && operation.Operands[1].(*ast.Literal).Value == name {
		return operation.Operands[0]
	}
	return nil
}

// bindResultOrder binds the ORDER BY of a query other than a block, which sees only the result columns. If the query is a block in
// parentheses with items as its select list, a key may also name the column that an item shows.
func (s scope) bindResultOrder(keys []ast.Order, sorted relation, items []*item) []expression.SortKey {
	if len(keys) == 0 {
		return nil
	}
	result := &table{node: sorted.node}
	setColumns(result, sorted.columns, sorted.node.Columns())
	s.block, s.clause, s.visible = &block{isQuery: true}, clauseOrder, newNamespace(result)
	for i, selected := range items {
		s.block.items = append(s.block.items, &item{name: selected.name, value: result.columns[i].value, column: selected.column})
	}
	bound := make([]expression.SortKey, len(keys))
	for i, key := range keys {
		name, isName := key.Key.(*ast.ColumnName)
		if isName && name.Table.Name != "" && s.outer == nil && s.bindProgramVariable(name) == nil && len(s.visible.listMatches(name)) == 0 &&
			s.block.findItem(name, s.clause) == nil {
			fail(sqlerror.TableNameNotAllowedHere, "Table '%s' from one of the SELECTs cannot be used in global ORDER clause", name.Table.Name)
		}
		if index, isPosition := getPosition(key.Key, len(result.columns), s.clause); isPosition {
			bound[i].Value = result.columns[index].value
		} else if bound[i].Value = s.bindSortValue(key.Key); len(s.block.aggregates)+len(s.block.windowCalls) > 0 {
			fail(sqlerror.AggregateOrderForUnion, "Expression #%d of ORDER BY contains aggregate function and applies to a UNION, EXCEPT or INTERSECT", i+1)
		}
		bound[i].IsDescending = key.Descending
	}
	return bound
}
