package executor

import (
	"errors"

	"github.com/transload/transload/internal/sql/expression"
)

// Relative costs, from the benchmarks in journal/sql-engine.md. The unit is one row of a scan of the primary index.
const (
	// SecondaryRowCost is an entry of a secondary index together with its row.
	SecondaryRowCost = 6
	// LookupCost is the seek to the start of a span.
	LookupCost = 8
)

var errBudgetExhausted = errors.New("the speculative plan has used up its budget")

func (s *State) charge(cost int) error {
	if s.budget == 0 {
		return nil
	}
	if s.budget <= cost {
		return errBudgetExhausted
	}
	s.budget -= cost
	return nil
}

// SuspendBudget precedes a nested statement, whose handlers must not meet the budget of its caller. It returns the argument of RestoreBudget.
func (s *State) SuspendBudget() (budget int) {
	budget, s.budget = s.budget, 0
	return budget
}

// RestoreBudget undoes SuspendBudget.
func (s *State) RestoreBudget(budget int) { s.budget = budget }

// Speculation has two plans with the same first rows and no side effects. Optimistic stops early if the matching rows are spread evenly
// over an index, but may read all of it. Once its scans have cost Budget, Fallback runs instead.
type Speculation struct {
	Optimistic, Fallback Operator
	Budget               int
	// Counts is as in Sort.
	Counts []expression.Expression
	Saved  expression.ColumnSet
}

// Run implements Operator.
func (s *Speculation) Run(ctx *expression.Context, emit func() error) error {
	state := getState(ctx)
	if state.budget != 0 { // The enclosing speculation bounds the cost.
		return s.Optimistic.Run(ctx, emit)
	}
	rows := rowSorter{saved: s.Saved, limit: noSortLimit}
	defer rows.close(ctx)
	err := func() error {
		defer func() { state.budget = 0 }()
		state.budget = s.Budget
		count, err := EvaluateCount(ctx, s.Counts...)
		if err != nil {
			return err
		}
		return expression.RunWhile(ctx, s.Optimistic, func() (bool, error) {
			count--
			return count != 0, rows.add(ctx, nil)
		})
	}()
	switch {
	case errors.Is(err, errBudgetExhausted):
		return s.Fallback.Run(ctx, emit)
	case err != nil:
		return err
	}
	return rows.emitRows(ctx, emit)
}
