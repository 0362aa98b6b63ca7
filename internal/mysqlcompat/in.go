package mysqlcompat

import (
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/transload/transload/internal/mysqlcompat/sqlvalue"
	"github.com/transload/transload/internal/sqlerror"
)

// valueSet answers IN for the result of a subquery.
type valueSet struct {
	rows rowComparator
	// values holds all members, buckets those without a NULL by key, and valuesWithNull the others.
	values, valuesWithNull []any
	buckets                map[string][]any
	key                    []byte
}

func newValueSet(ctx *sql.Context, rows rowComparator, values []any) (*valueSet, error) {
	set := &valueSet{rows: rows, buckets: make(map[string][]any, len(values)), values: values}
	for _, value := range values {
		key, hasNull, err := rows.appendKey(ctx, set.key[:0], value, false)
		if err != nil {
			return nil, err
		}
		if set.key = key; hasNull {
			set.valuesWithNull = append(set.valuesWithNull, value)
		} else {
			set.buckets[string(key)] = append(set.buckets[string(key)], value)
		}
	}
	return set, GetState(ctx).Memory.Reserve(len(values) * (EntryOverhead + len(set.key)))
}

func (s *valueSet) contains(ctx *sql.Context, value any) (sqlvalue.Datum, error) {
	key, hasNull, err := s.rows.appendKey(ctx, s.key[:0], value, true)
	if s.key = key; err != nil {
		return nil, err
	}
	if hasNull {
		return s.rows.search(ctx, Equal, value, s.values)
	}
	if result, err := s.rows.search(ctx, Equal, value, s.buckets[string(key)]); result == sqlvalue.NewBoolean(true) || err != nil {
		return result, err
	}
	return s.rows.search(ctx, Equal, value, s.valuesWithNull)
}

// search reports whether the operator holds for value and any candidate. It is NULL if that is unknown.
func (r rowComparator) search(ctx *sql.Context, operator Operator, value any, candidates []any) (sqlvalue.Datum, error) {
	result := sqlvalue.NewBoolean(false)
	for _, candidate := range candidates {
		holds, err := r.evaluate(ctx, operator, value, candidate)
		if holds == sqlvalue.NewBoolean(true) || err != nil || len(r) == 1 && value == nil {
			return holds, err
		}
		if holds == nil {
			result = nil
		}
	}
	return result, nil
}

// quantified is value operator ANY (subquery), of which IN is a case. Plans with subqueries are never reused, so set
// lives for one statement.
type quantified struct {
	predicate
	operator Operator
	rows     rowComparator
	set      *valueSet
}

func newQuantified(ctx *sql.Context, operator Operator, value, subquery sql.Expression) (sql.Expression, error) {
	if _, isSubquery := subquery.(*plan.Subquery); !isSubquery || operator == "" || operator == NullSafeEqual {
		return nil, sqlerror.New(sqlerror.ParseError, "You have an error in your SQL syntax near ANY or ALL")
	}
	rows, err := newRowComparator(ctx, string(operator), value, subquery)
	if err == nil && operator != Equal && len(rows) > 1 {
		err = errOperandColumns
	}
	return &quantified{predicate: newPredicate(value, subquery), operator: operator, rows: rows}, err
}

func (q *quantified) String() string {
	return fmt.Sprintf("(%s %s ANY %s)", q.operands[0], q.operator, q.operands[1])
}

func (q *quantified) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	if hasPlaceholder(children) {
		return &quantified{predicate: newPredicate(children...), operator: q.operator}, nil
	}
	return newQuantified(ctx, q.operator, children[0], children[1])
}

func (q *quantified) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := q.operands[0].Eval(ctx, row)
	if err != nil {
		return nil, err
	}
	if q.set == nil {
		subquery := q.operands[1].(*plan.Subquery)
		values, err := subquery.EvalMultiple(ctx, row)
		if err != nil {
			return nil, err
		}
		if subquery.IsNonDeterministic() || q.operator != Equal {
			return q.rows.search(ctx, q.operator, value, values)
		}
		if q.set, err = newValueSet(ctx, q.rows, values); err != nil {
			return nil, err
		}
	}
	return q.set.contains(ctx, value)
}
