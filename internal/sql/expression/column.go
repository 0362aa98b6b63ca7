package expression

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/transload/transload/internal/types/sqlvalue"
)

// ColumnID identifies a column in its statement, and is the index of its register.
type ColumnID int32

// Column reads a register. Two with one ID are the same column, whatever their names.
type Column struct {
	leaf
	ID        ColumnID
	ValueType *sqlvalue.Type
	// Table and Name are for EXPLAIN and error messages. Both may be empty.
	Table, Name string
	// IsMergedCall marks an item with a volatile Function in a view or derived table that MySQL merges. It is computed only if it is read.
	IsMergedCall bool
}

// Type implements Expression.
func (c *Column) Type() *sqlvalue.Type { return c.ValueType }

// Eval implements Expression.
func (c *Column) Eval(ctx *Context) (sqlvalue.Datum, error) { return ctx.Registers[c.ID], nil }

func (c *Column) String() string {
	if c.Table != "" {
		return c.Table + "." + c.Name
	}
	return cmp.Or(c.Name, "#"+strconv.Itoa(int(c.ID)))
}

// ToExpressions returns columns as expressions.
func ToExpressions(columns []*Column) []Expression {
	expressions := make([]Expression, len(columns))
	for i, column := range columns {
		expressions[i] = column
	}
	return expressions
}

// ColumnSet is an immutable set of ids in ascending order.
type ColumnSet []ColumnID

func sortIntoSet(ids []ColumnID) ColumnSet {
	slices.Sort(ids)
	return slices.Compact(ids)
}

// NewColumnSet returns the ids of columns.
func NewColumnSet(columns ...*Column) ColumnSet {
	ids := make([]ColumnID, len(columns))
	for i, column := range columns {
		ids[i] = column.ID
	}
	return sortIntoSet(ids)
}

// ListColumns returns the columns that expressions read, including the outer columns of their subqueries.
func ListColumns(expressions ...Expression) ColumnSet {
	var ids []ColumnID
	for _, e := range expressions {
		Visit(e, func(e Expression) {
			switch e := e.(type) {
			case *Column:
				ids = append(ids, e.ID)
			case *Subquery:
				ids = append(ids, e.Outer...)
			}
		})
	}
	return sortIntoSet(ids)
}

// Contains reports whether id is in s.
func (s ColumnSet) Contains(id ColumnID) bool {
	_, isFound := slices.BinarySearch(s, id)
	return isFound
}

func (s ColumnSet) lacks(id ColumnID) bool { return !s.Contains(id) }

// Intersects reports whether s and other share a column.
func (s ColumnSet) Intersects(other ColumnSet) bool { return slices.ContainsFunc(s, other.Contains) }

// IsSubsetOf reports whether other has each column of s.
func (s ColumnSet) IsSubsetOf(other ColumnSet) bool { return !slices.ContainsFunc(s, other.lacks) }

// Union returns the columns that are in s or other.
func (s ColumnSet) Union(other ColumnSet) ColumnSet {
	if other.IsSubsetOf(s) {
		return s
	}
	return sortIntoSet(slices.Concat(s, other))
}

// Intersection returns the columns that are in both s and other.
func (s ColumnSet) Intersection(other ColumnSet) ColumnSet {
	return slices.DeleteFunc(slices.Clone(s), other.lacks)
}

// Difference returns the columns of s that are not in other.
func (s ColumnSet) Difference(other ColumnSet) ColumnSet {
	return slices.DeleteFunc(slices.Clone(s), other.Contains)
}

// AppendRegisters appends the current values of columns to dst.
func (e *Execution) AppendRegisters(dst Row, columns []ColumnID) Row {
	dst = slices.Grow(dst, len(columns))
	for _, id := range columns {
		dst = append(dst, e.Registers[id])
	}
	return dst
}

// RestoreRegisters is the inverse of AppendRegisters.
func (e *Execution) RestoreRegisters(columns []ColumnID, row Row) {
	for i, id := range columns {
		e.Registers[id] = row[i]
	}
}
