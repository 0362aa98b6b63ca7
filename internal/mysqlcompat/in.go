package mysqlcompat

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// minHashedListLength is the length from which a constant IN list is searched by hash.
const minHashedListLength = 8

// valueSet answers IN for a fixed list of values.
type valueSet struct {
	rows rowComparator
	keys map[string]struct{}
	// values holds all members, and valuesWithNull those whose comparison can be unknown.
	values, valuesWithNull []any
	key                    []byte
}

func newValueSet(ctx *sql.Context, rows rowComparator, values []any) (*valueSet, error) {
	set := &valueSet{rows: rows, keys: make(map[string]struct{}, len(values)), values: values}
	for _, value := range values {
		key, hasNull, err := rows.appendKey(ctx, set.key[:0], value, false)
		if err != nil {
			return nil, err
		}
		if set.key = key; hasNull {
			set.valuesWithNull = append(set.valuesWithNull, value)
		} else {
			set.keys[string(key)] = struct{}{}
		}
	}
	return set, nil
}

func (s *valueSet) contains(ctx *sql.Context, value any) (any, error) {
	key, hasNull, err := s.rows.appendKey(ctx, s.key[:0], value, true)
	if s.key = key; err != nil {
		return nil, err
	}
	if hasNull {
		return searchValues(ctx, s.rows, value, s.values)
	}
	if _, ok := s.keys[string(key)]; ok {
		return true, nil
	}
	return searchValues(ctx, s.rows, value, s.valuesWithNull)
}

func searchValues(ctx *sql.Context, rows rowComparator, value any, candidates []any) (any, error) {
	var result any = false
	for _, candidate := range candidates {
		isEqual, err := rows.evaluate(ctx, Equal, value, candidate)
		if isEqual == true || err != nil || isEqual == nil && len(rows) == 1 && value == nil {
			return isEqual, err
		}
		if isEqual == nil {
			result = nil
		}
	}
	return result, nil
}

// inList is value IN (list). Its first operand is the value.
type inList struct {
	predicate
	rows []rowComparator
	// set holds the list if isHashable. It was built from the parameters at the time, so it is checked against them.
	isHashable bool
	set        *valueSet
	parameters []any
}

func newInList(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error) {
	in := &inList{predicate: predicate{operands}, isHashable: len(operands) > minHashedListLength}
	for _, element := range operands[1:] {
		rows, err := newRowComparator(ctx, "in", operands[0], element)
		if err != nil {
			return nil, err
		}
		in.rows = append(in.rows, rows)
		in.isHashable = in.isHashable && isLiteralOrParameter(element) && slices.EqualFunc(rows, in.rows[0], func(a, b Comparator) bool {
			return a.class == b.class && a.text.Collation == b.text.Collation && classify(a.right) == classify(b.right)
		})
	}
	return in, nil
}

func isLiteralOrParameter(e sql.Expression) bool {
	switch e := e.(type) {
	case *expression.Literal, *Parameter:
		return true
	case expression.Tuple:
		return !slices.ContainsFunc(e, func(element sql.Expression) bool { return !isLiteralOrParameter(element) })
	}
	return false
}

func (in *inList) String() string {
	return fmt.Sprintf("(%s IN %s)", in.operands[0], expression.Tuple(in.operands[1:]))
}

func (in *inList) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return newInList(ctx, children)
}

func (in *inList) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := in.operands[0].Eval(ctx, row)
	if err != nil {
		return nil, err
	}
	if in.isHashable {
		if err := in.refreshSet(ctx); err != nil {
			return nil, err
		}
		return in.set.contains(ctx, value)
	}
	var result any = false
	for i, element := range in.operands[1:] {
		candidate, err := element.Eval(ctx, row)
		if err != nil {
			return nil, err
		}
		if isEqual, err := in.rows[i].evaluate(ctx, Equal, value, candidate); isEqual == true || err != nil {
			return isEqual, err
		} else if isEqual == nil {
			result = nil
		}
	}
	return result, nil
}

// refreshSet relies on each execution having its own slice of parameters.
func (in *inList) refreshSet(ctx *sql.Context) (err error) {
	parameters := GetState(ctx).Parameters
	if in.set != nil && (len(parameters) == 0 || len(in.parameters) > 0 && &parameters[0] == &in.parameters[0]) {
		return nil
	}
	values := make([]any, len(in.operands)-1)
	for i := range values {
		if values[i], err = in.operands[i+1].Eval(ctx, nil); err != nil {
			return err
		}
	}
	in.parameters = parameters
	in.set, err = newValueSet(ctx, in.rows[0], values)
	return err
}

// inSubquery is value IN (subquery). Plans with subqueries are never reused, so set lives for one statement.
type inSubquery struct {
	predicate
	rows rowComparator
	set  *valueSet
}

func newInSubquery(ctx *sql.Context, value, subquery sql.Expression) (sql.Expression, error) {
	rows, err := newRowComparator(ctx, "=", value, subquery)
	return &inSubquery{predicate: predicate{[]sql.Expression{value, subquery}}, rows: rows}, err
}

func (in *inSubquery) String() string {
	return fmt.Sprintf("(%s IN %s)", in.operands[0], in.operands[1])
}

func (in *inSubquery) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return newInSubquery(ctx, children[0], children[1])
}

func (in *inSubquery) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := in.operands[0].Eval(ctx, row)
	if err != nil {
		return nil, err
	}
	if in.set == nil {
		subquery := in.operands[1].(*plan.Subquery)
		values, err := subquery.EvalMultiple(ctx, row)
		if err != nil {
			return nil, err
		}
		if subquery.IsNonDeterministic() {
			return searchValues(ctx, in.rows, value, values)
		}
		if in.set, err = newValueSet(ctx, in.rows, values); err != nil {
			return nil, err
		}
	}
	return in.set.contains(ctx, value)
}
