package engine

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// detachSelectList removes the select list of bound from its executable form, and returns the computed items.
// MySQL evaluates each item of SELECT ... INTO while it assigns it: in strict mode, and after it has assigned the earlier ones.
func detachSelectList(bound plan.Node, query *executor.Query) []plan.Definition {
	root := &query.Root
	if limit, isLimit := bound.(*plan.Limit); isLimit {
		bound = limit.Input
	}
	if limit, isLimit := query.Root.(*executor.Limit); isLimit {
		root = &limit.Input
	}
	selectList, hasSelectList := bound.(*plan.Project)
	project, isProject := (*root).(*executor.Project)
	if !hasSelectList || !isProject {
		return nil
	}
	for _, item := range project.Items {
		if !slices.ContainsFunc(selectList.Items, func(d plan.Definition) bool { return d.Column.ID == item.Column.ID && !d.IsPassThrough() }) {
			return nil
		}
	}
	*root = project.Input
	return project.Items
}

func (s *Session) selectInto(ctx *expression.Context, f *frame, query *ast.Query) (result Result, err error) {
	err = s.runPlan(ctx, f, query, func(planned *queryPlan) error {
		if len(planned.columns.schema) != len(query.Into) {
			return sqlerror.New(sqlerror.WrongNumberOfColumnsInSelect, "The used SELECT statements have a different number of columns")
		}
		restoreVariables := f.program.SaveVariables(query.Into)
		result.AffectedRows = 0
		foundRowCount, err := s.visitSelectedRows(ctx, planned, query.CountsAllRows, func(row expression.Row) error {
			if result.AffectedRows++; result.AffectedRows > 1 {
				return sqlerror.New(sqlerror.TooManyRows, "Result consisted of more than one row")
			}
			return s.assignSelectedRow(ctx, f, planned, toTypedValues(row, planned.columns.schema))
		})
		if err == nil {
			s.counters.FoundRows = foundRowCount
		} else if s.requiresStatementRetry(err) {
			restoreVariables()
		}
		return err
	})
	if err == nil && result.AffectedRows == 0 {
		expression.Warn(ctx, program.ErrNoData)
	}
	return result, err
}

// assignSelectedRow evaluates the detached items, for which row has no values, and assigns the targets in order.
func (s *Session) assignSelectedRow(ctx *expression.Context, f *frame, planned *queryPlan, row []sqlvalue.Value) error {
	// The search for a second row reads the old values of the targets.
	defer func(original []any) { s.values.Parameters = original }(s.values.Parameters)
	s.values.Parameters = slices.Clone(s.values.Parameters)
	for i, target := range planned.query.Into {
		var err error
		isLocal, value := target.Scope != ast.ScopeUser && f.program.FindVariable(target) != nil, row[i]
		if index := slices.IndexFunc(planned.detachedItems, func(d plan.Definition) bool { return d.Column.ID == planned.root.Columns[i] }); index >= 0 {
			previous := s.widenStrictScope(generic.IfElse(isLocal, strictInQueries, strictNowhere))
			value.Datum, err = planned.detachedItems[index].Value.Eval(ctx)
			s.setStrictState(previous)
		}
		if err != nil {
			s.resetTargets(ctx, f, planned.query.Into[i:], sqlerror.HasNumber(err, sqlerror.DataOutOfRange) && !effects.CallsStoredFunction(planned.query))
			return err
		}
		err = s.assign(ctx, f, target, value)
		if index := slices.Index(planned.variables, ast.Variable{Name: target.Name}); err == nil && isLocal && index >= 0 {
			if err := validateIntoTarget(planned.query, i); err != nil {
				return err
			}
			value, err = f.program.FindVariable(target).Read(ctx)
			s.values.Parameters[len(planned.parameterTypes)+index] = value.Datum
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// resetTargets repeats what MySQL does after the error of the item for the first of targets: it assigns that item's NULL or 0
// to a user variable, and stops only at a variable of the program, which becomes NULL.
func (s *Session) resetTargets(ctx *expression.Context, f *frame, targets []ast.Variable, isOverflow bool) {
	if targets[0].Scope == ast.ScopeUser {
		_ = s.assign(ctx, f, targets[0], generic.IfElse(isOverflow, sqlvalue.Value{Datum: int64(0), Type: sqlvalue.TypeSigned}, nullValue))
	}
	for _, target := range targets {
		if found := f.program.FindVariable(target); found != nil && target.Scope != ast.ScopeUser {
			found.ResetAfterError()
			return
		}
	}
}

// isReadByLaterSubquery reports whether a subquery after the item at index names that item's target. It reads the old or the new
// value in MySQL, depending on its plan.
func isReadByLaterSubquery(query *ast.Query, index int) (isRead bool) {
	block, isBlock := query.Tree.(*ast.Select)
	for i := index + 1; isBlock && i < len(block.Items); i++ {
		ast.Walk(block.Items[i].Value, func(node ast.Node) bool {
			subquery, isSubquery := node.(*ast.Select)
			if isSubquery {
				ast.Walk(subquery, func(node ast.Node) bool {
					name, isName := node.(*ast.ColumnName)
					isRead = isRead || isName && name.Table.Name == "" && strings.EqualFold(name.Name, query.Into[index].Name)
					return !isRead
				})
			}
			return !isSubquery
		})
	}
	return isRead
}

// validateIntoTarget checks the target of query at index, which is a variable of a stored program.
func validateIntoTarget(query *ast.Query, index int) error {
	if isReadByLaterSubquery(query, index) {
		return sqlerror.NewUnsupported("a subquery of SELECT ... INTO that reads the earlier target %s", query.Into[index].Name)
	}
	return nil
}
