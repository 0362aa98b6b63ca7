package expression

import (
	"errors"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/types/sqlvalue"
)

// Quantified is Value Comparison ANY (Query), of which IN is a case.
type Quantified struct {
	Comparison Comparison
	Value      Expression
	Query      *Subquery
	// Lookup may be set by the planner.
	Lookup *MemberLookup
	// NewOverflow is set by the planner. It creates the table for the members that do not fit in memory.
	NewOverflow func(*Context) (SpilledHashTable, error)
	rows        rowComparator
	// dateChecks compare each constant string of Value with its column of dates. Only their constants are evaluated.
	dateChecks []Expression
}

// MemberLookup answers the first values of IN through an index, before the whole subquery is read into a set. So a statement that
// tests few values never reads it, and one that tests many spends at most about twice the necessary time. A subquery that is not invariant has no set.
type MemberLookup struct {
	// Operator emits at least the rows of the subquery that are NULL or equal Probe.
	Operator Operator
	Probe    *Column
	// MaxCount is the number of lookups that cost as much as the set.
	MaxCount int
}

// NewQuantified returns value comparison ANY (query). ALL is NOT of that with comparison.Negate().
func NewQuantified(ctx *Context, comparison Comparison, value Expression, query *Subquery) (Expression, error) {
	// The members are columns, even if the subquery as a whole is constant.
	rows, err := newRowComparator(ctx, comparison, value, NewTuple(ToExpressions(query.Columns)...))
	if err == nil && comparison != Equal && len(rows) > 1 {
		err = ErrOperandColumns
	}
	if err != nil {
		return nil, err
	}
	created := &Quantified{Comparison: comparison, Value: value, Query: query, rows: rows}
	for i, element := range ListElements(value) {
		if member := query.Columns[i]; IsConstant(element) && element.Type().Class() == sqlvalue.ClassString && member.ValueType.Class() == sqlvalue.ClassDateTime {
			check, err := NewCall(ctx, string(Equal), member, element)
			if err != nil {
				return nil, err
			}
			created.dateChecks = append(created.dateChecks, check)
		}
	}
	return created, nil
}

// Type implements Expression.
func (*Quantified) Type() *sqlvalue.Type { return sqlvalue.TypeBoolean }

// Operands implements Expression.
func (q *Quantified) Operands() []Expression { return []Expression{q.Value, q.Query} }

func (q *Quantified) String() string {
	return fmt.Sprintf("(%s %s ANY %s)", q.Value, q.Comparison, q.Query)
}

func (q *Quantified) withOperands(operands []Expression) Expression {
	copied := *q
	copied.Value, copied.Query = operands[0], operands[1].(*Subquery)
	return &copied
}

// Eval implements Expression.
func (q *Quantified) Eval(ctx *Context) (sqlvalue.Datum, error) {
	value, err := q.Value.Eval(ctx)
	switch {
	case err != nil:
		return nil, err
	case q.Lookup != nil && value != nil && (!q.Query.IsInvariant() || ctx.caches[q] == nil && q.Lookup.take(ctx)):
		ctx.Registers[q.Lookup.Probe.ID] = value
		return q.searchRows(ctx, q.Lookup.Operator, value)
	case !q.Query.IsInvariant():
		return q.searchRows(ctx, q.Query.Operator, value)
	}
	set, err := q.getSet(ctx)
	if err != nil {
		return nil, err
	}
	if len(set.values) == 0 && set.overflow == nil { // As in MySQL, value is not converted, which could fail in a strict write.
		return sqlvalue.NewBoolean(false), nil
	}
	if q.Comparison != Equal {
		return set.searchAll(ctx, q.Comparison, value)
	}
	return set.contains(ctx, value)
}

func (q *Quantified) getSet(ctx *Context) (*valueSet, error) {
	return GetCached(ctx, q, func() (*valueSet, error) {
		set := &valueSet{rows: q.rows, buckets: map[string][]sqlvalue.Datum{}}
		extremes := q.newExtremeMembers()
		err := q.Query.Operator.Run(ctx, func() error {
			if member := q.Query.getCurrentValue(ctx); extremes == nil || !extremes.add(ctx, member) {
				return set.add(ctx, member, q.NewOverflow)
			}
			return nil
		})
		for _, member := range extremes.listMembers() {
			if err == nil {
				err = set.add(ctx, member, q.NewOverflow)
			}
		}
		if err == nil && set.overflow != nil {
			err = set.overflow.FinishWriting(ctx)
		}
		return set, err
	})
}

type memberList struct {
	leaf
	source *Quantified
}

// NewMembers returns an expression whose value is a Row with the result of the invariant subquery of source. The two share one
// evaluation of it.
func NewMembers(source *Quantified) Expression { return &memberList{source: source} }

func (*memberList) Type() *sqlvalue.Type { return sqlvalue.TypeNull }

func (m *memberList) String() string { return m.source.Query.String() }

func (m *memberList) Eval(ctx *Context) (sqlvalue.Datum, error) {
	set, err := m.source.getSet(ctx)
	if err != nil {
		return nil, err
	}
	if set.overflow == nil {
		return set.values, nil
	}
	return GetCached(ctx, m, func() (sqlvalue.Datum, error) {
		values := slices.Clone(set.values)
		err := set.overflow.VisitRows(ctx, func(row Row) error {
			values = append(values, set.toMember(row))
			return ctx.Memory.Reserve(EstimateRowSize(row))
		})
		return values, err
	})
}

// take reports whether the execution may make another lookup.
func (l *MemberLookup) take(ctx *Context) bool {
	count, _ := GetCached(ctx, l, func() (*int, error) { return new(int), nil }) // The function cannot fail.
	*count++
	return *count <= l.MaxCount
}

// searchRows compares value with the rows of source, up to the first match.
func (q *Quantified) searchRows(ctx *Context, source Operator, value sqlvalue.Datum) (sqlvalue.Datum, error) {
	result := sqlvalue.NewBoolean(false)
	err := RunWhile(ctx, source, func() (bool, error) {
		holds, err := q.rows.evaluate(ctx, q.Comparison, value, q.Query.getCurrentValue(ctx))
		if holds != sqlvalue.NewBoolean(false) {
			result = holds
		}
		return holds != sqlvalue.NewBoolean(true), err
	})
	return result, err
}

// valueSet answers IN for the result of a subquery.
type valueSet struct {
	rows rowComparator
	// values holds all members, buckets those without a NULL by key, and valuesWithNull the others.
	values, valuesWithNull []sqlvalue.Datum
	buckets                map[string][]sqlvalue.Datum
	key                    []byte
	memory                 Reservation
	// overflow, unless nil, holds further members without a NULL, which are not in values.
	overflow SpilledHashTable
}

// add charges value to the statement, unless it repeats a member.
func (s *valueSet) add(ctx *Context, value sqlvalue.Datum, newOverflow func(*Context) (SpilledHashTable, error)) error {
	key, hasNull, err := s.rows.appendKey(ctx, s.key[:0], value, false)
	if s.key = key; err != nil {
		return err
	}
	bucket := s.buckets[string(key)]
	if hasNull {
		bucket = s.valuesWithNull
	}
	if len(s.rows) == 1 && len(bucket) > 0 && bucket[0] == value {
		return nil
	}
	if s.overflow != nil && !hasNull {
		if len(s.rows) == 1 {
			return s.overflow.AddRow(ctx, key, Row{value})
		}
		return s.overflow.AddRow(ctx, key, value.(Row))
	}
	if s.values = append(s.values, value); hasNull {
		s.valuesWithNull = append(bucket, value)
	} else {
		s.buckets[string(key)] = append(bucket, value)
	}
	size := 2*EntryOverhead + len(key) + EstimateContentSize(value)
	if hasNull {
		return s.memory.Grow(ctx, size)
	}
	if mustSpill, err := s.memory.GrowOrSpillLate(ctx, size); !mustSpill {
		return err
	}
	return s.spillMembers(ctx, newOverflow)
}

// spillMembers moves the members without a NULL into overflow.
func (s *valueSet) spillMembers(ctx *Context, newOverflow func(*Context) (SpilledHashTable, error)) (err error) {
	values := s.values
	s.memory.Release(ctx)
	s.values, s.valuesWithNull, s.buckets = nil, nil, nil
	if s.overflow, err = newOverflow(ctx); err == nil {
		ctx.AddCleanup(func() { s.overflow.Close(ctx) })
	}
	for i := 0; i < len(values) && err == nil; i++ {
		err, values[i] = s.add(ctx, values[i], nil), nil
	}
	return err
}

func (s *valueSet) toMember(row Row) sqlvalue.Datum {
	if len(s.rows) == 1 {
		return row[0]
	}
	return row
}

// searchAll is rowComparator.search for all members.
func (s *valueSet) searchAll(ctx *Context, operator Comparison, value sqlvalue.Datum) (sqlvalue.Datum, error) {
	result, err := s.rows.search(ctx, operator, value, s.values)
	if s.overflow == nil || result == sqlvalue.NewBoolean(true) || err != nil {
		return result, err
	}
	return s.searchOverflow(ctx, operator, value, nil, result)
}

// searchOverflow continues a search whose result so far is false or NULL, with the spilled members of key, or with all if key is nil.
func (s *valueSet) searchOverflow(ctx *Context, operator Comparison, value sqlvalue.Datum, key []byte, result sqlvalue.Datum) (_ sqlvalue.Datum, err error) {
	compareRow := func(row Row) error {
		holds, err := s.rows.evaluate(ctx, operator, value, s.toMember(row))
		if holds != sqlvalue.NewBoolean(false) {
			result = holds
		}
		if err == nil && s.rows.endsSearch(value, holds) {
			return errStopped
		}
		return err
	}
	if key == nil {
		err = s.overflow.VisitRows(ctx, compareRow)
	} else {
		err = s.overflow.VisitMatches(ctx, key, compareRow)
	}
	if errors.Is(err, errStopped) {
		err = nil
	}
	return result, err
}

// endsSearch reports whether no further candidate matters after one whose comparison with value gave holds.
func (r rowComparator) endsSearch(value, holds sqlvalue.Datum) bool {
	return holds == sqlvalue.NewBoolean(true) || len(r) == 1 && value == nil
}

func (s *valueSet) contains(ctx *Context, value sqlvalue.Datum) (sqlvalue.Datum, error) {
	key, hasNull, err := s.rows.appendKey(ctx, s.key[:0], value, true)
	if s.key = key; err != nil {
		return nil, err
	}
	if hasNull {
		return s.searchAll(ctx, Equal, value)
	}
	if result, err := s.rows.search(ctx, Equal, value, s.buckets[string(key)]); result == sqlvalue.NewBoolean(true) || err != nil {
		return result, err
	}
	result, err := s.rows.search(ctx, Equal, value, s.valuesWithNull)
	if s.overflow == nil || err != nil {
		return result, err
	}
	return s.searchOverflow(ctx, Equal, value, key, result)
}

// search reports whether the operator holds for value and any candidate. It is NULL if that is unknown.
func (r rowComparator) search(ctx *Context, operator Comparison, value sqlvalue.Datum, candidates []sqlvalue.Datum) (sqlvalue.Datum, error) {
	result := sqlvalue.NewBoolean(false)
	for _, candidate := range candidates {
		holds, err := r.evaluate(ctx, operator, value, candidate)
		if err != nil || r.endsSearch(value, holds) {
			return holds, err
		}
		if holds == nil {
			result = nil
		}
	}
	return result, nil
}
