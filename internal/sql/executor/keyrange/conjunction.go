// Package keyrange turns the conditions on a table into the key ranges of one of its indexes.
package keyrange

import (
	"slices"

	"github.com/transload/transload/internal/sql/expression"
)

// The comparisons that only a Term has. IsNotNull ignores its operand.
const (
	Like      expression.Comparison = "like"
	IsNotNull expression.Comparison = "is not null"
	// LikeWithEscape has its escape character in the next operand.
	LikeWithEscape expression.Comparison = "like escape"
	// EqualBytes is text = BINARY operand, which implies equality in the column's collation.
	EqualBytes expression.Comparison = "= binary"
	// In has an expression.Row of values as its operand, one of which equals the column. A nil operand restricts nothing.
	In expression.Comparison = "in"
)

// Term compares a column with an operand that does not depend on the table's row.
type Term struct {
	// ColumnIndex is the index of the column in its table, and Operand an index into Builder.Operands.
	ColumnIndex, Operand int
	Comparison           expression.Comparison
	Comparator           expression.Comparator
	// StartsBetween says that this term and the next one are the bounds of a BETWEEN.
	StartsBetween bool
}

// Conjunction is what an index can check of a condition. Every row that satisfies the condition satisfies all terms, one
// term of each list, and one branch of each disjunction. The converse need not hold.
type Conjunction struct {
	Terms []Term
	// Lists holds IN lists: equalities on one column.
	Lists        [][]Term
	Disjunctions [][]Conjunction
}

// IsEmpty reports whether the conjunction restricts nothing.
func (c *Conjunction) IsEmpty() bool { return len(c.Terms)+len(c.Lists)+len(c.Disjunctions) == 0 }

// Restricts reports whether the conjunction limits the values of column.
func (c *Conjunction) Restricts(column int) bool {
	return slices.ContainsFunc(c.Terms, func(t Term) bool { return t.ColumnIndex == column }) ||
		slices.ContainsFunc(c.Lists, func(list []Term) bool { return list[0].ColumnIndex == column }) ||
		slices.ContainsFunc(c.Disjunctions, func(branches []Conjunction) bool {
			return !slices.ContainsFunc(branches, func(branch Conjunction) bool { return !branch.Restricts(column) })
		})
}

// FindEquality returns a term that gives column a single value, or nil.
func (c *Conjunction) FindEquality(column int) *Term {
	for i := range c.Terms {
		if c.Terms[i].ColumnIndex == column && c.Terms[i].Comparison.IsEquality() {
			return &c.Terms[i]
		}
	}
	return nil
}

// CountValues returns the number of values that a list or an OR of equalities allows for column, or 0 if there is neither.
func (c *Conjunction) CountValues(column int) int {
	for _, list := range c.Lists {
		if list[0].ColumnIndex == column {
			return len(list)
		}
	}
	for _, branches := range c.Disjunctions {
		if !slices.ContainsFunc(branches, func(branch Conjunction) bool { return branch.FindEquality(column) == nil }) {
			return len(branches)
		}
	}
	return 0
}

// VisitTerms calls visit for each term, including those of lists and disjunctions.
func (c *Conjunction) VisitTerms(visit func(*Term)) {
	for _, terms := range append(slices.Clip(c.Lists), c.Terms) {
		for i := range terms {
			visit(&terms[i])
		}
	}
	for _, branches := range c.Disjunctions {
		for i := range branches {
			branches[i].VisitTerms(visit)
		}
	}
}
