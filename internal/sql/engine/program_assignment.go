package engine

import (
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// storeProgramVariable assigns value to target, strictly if sql_mode is strict.
func (s *Session) storeProgramVariable(ctx *expression.Context, target *program.Variable, value sqlvalue.Value) error {
	defer s.setStrictState(s.widenStrictScope(strictInQueries))
	return target.Assign(ctx, value)
}

// assignVariable evaluates query and assigns its value to target.
func (s *Session) assignVariable(ctx *expression.Context, f *frame, target *program.Variable, query *ast.Query) error {
	err := s.runAssignment(ctx, []*ast.Query{query}, func() error {
		value, err := s.evaluateStrictly(ctx, f, query)
		if err == nil {
			return s.storeProgramVariable(ctx, target, value)
		}
		// Once the evaluation has started, MySQL leaves the old value, NULL or a partial result in the column, depending on the expression.
		if target.IsWritableColumn() && value.Type != nil && !leavesReadsUnconfirmed(ctx, err) && f.program.HasHandler([]program.Condition{program.NewCondition("Error", convertError(ctx, err))}) {
			return sqlerror.NewUnsupported("a handler for an error in the value of NEW.%s (%v)", target.Column().Name, err)
		}
		return err
	})
	if err != nil && !target.IsWritableColumn() {
		target.ResetAfterError()
	}
	return err
}

// assignOutput assigns an OUT parameter to its argument. MySQL adjusts the value to a column of NEW without a warning.
func (s *Session) assignOutput(ctx *expression.Context, f *frame, target ast.Variable, value sqlvalue.Value) error {
	if found := f.program.FindVariable(target); found != nil && found.IsWritableColumn() && found.CheckPrivilege(accounts.Update) == nil {
		found.AssignAdjusted(ctx, value)
		return nil
	}
	return s.assign(ctx, f, target, value)
}
