package systemtable

import (
	"cmp"
	"slices"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/program"
)

// This file describes views, triggers and routines.

func listRoutines(describe func(*listing, *program.Program) error) func(*expression.Context, *source) ([]expression.Row, error) {
	return func(ctx *expression.Context, s *source) ([]expression.Row, error) {
		l, err := s.newListing(ctx)
		if err != nil {
			return nil, err
		}
		for _, object := range l.schema.AllObjects() {
			if object.Kind != catalog.ObjectProcedure && object.Kind != catalog.ObjectFunction || !l.acceptsName(object.Database, "") ||
				l.access != nil && !CanSeeRoutine(l.access, object) {
				continue
			}
			// A routine whose body cannot run here is still listed, so that a dump includes it.
			routine, err := s.GetProgram(l.schema, object)
			if err != nil {
				routine = program.New(l.schema, object, &ast.Program{})
			}
			if err := describe(l, routine); err != nil {
				return nil, err
			}
		}
		return l.rows, nil
	}
}

func formatDefiner(object *catalog.Object) string {
	return object.DefinerUser + "@" + object.DefinerHost
}

func formatSecurity(object *catalog.Object) string {
	return generic.IfElse(object.SecurityInvoker, "INVOKER", "DEFINER")
}

func describeView(l *listing, view *catalog.Object) {
	l.add("def", view.Database, view.Name, generic.IfElse(CanReadDefinition(l.access, view), l.FormatViewDefinition(l.schema, view), ""), cmp.Or(view.CheckOption, "NONE"), generic.IfElse(binder.IsUpdatable(view), "YES", "NO"),
		formatDefiner(view), formatSecurity(view), "utf8mb4", view.Collation.Name())
}

func describeTriggers(l *listing, table *catalog.Table) {
	counts := map[string]int{}
	for _, trigger := range l.schema.Triggers(table) {
		if counts[trigger.Timing+trigger.Event]++; CanReadDefinition(l.access, trigger) {
			l.add("def", table.Database, trigger.Name, trigger.Event, "def", table.Database, table.Name, counts[trigger.Timing+trigger.Event], nil,
				trigger.Body, "ROW", trigger.Timing, nil, nil, "OLD", "NEW", l.convertCreateTime(trigger.CreateTime), trigger.SQLMode, formatDefiner(trigger), "utf8mb4",
				trigger.Collation.Name(), l.schema.GetProgramCollation(trigger).Name())
		}
	}
}

// describeDeclaredType returns the columns from DATA_TYPE to the full type, for the text of a type or "".
func (l *listing) describeDeclaredType(routine *program.Program, text string) ([]any, error) {
	if text == "" {
		return []any{"", nil, nil, nil, nil, nil, nil, nil, nil}, nil
	}
	declared, err := routine.NewVariable("", text)
	if err != nil {
		return nil, err
	}
	return describeType(&declared.Column().Type), nil
}

func describeRoutine(l *listing, routine *program.Program) error {
	object := routine.Object
	returnType, err := l.describeDeclaredType(routine, routine.ReturnType)
	l.add(slices.Concat([]any{object.Name, "def", object.Database, object.Name, string(object.Kind)}, returnType, []any{
		"SQL", generic.IfElse[any](CanReadDefinition(l.access, object), routine.BodyText, nil), nil, "SQL", "SQL", generic.IfElse(routine.IsDeterministic, "YES", "NO"),
		routine.DataAccess, nil, formatSecurity(object), l.convertCreateTime(object.CreateTime), l.convertCreateTime(object.CreateTime), object.SQLMode, routine.Comment, formatDefiner(object),
		"utf8mb4", object.Collation.Name(), l.schema.GetProgramCollation(object).Name(),
	})...)
	return err
}

func describeParameters(l *listing, routine *program.Program) error {
	// Position 0 is the result of a function.
	for index, parameter := range append([]ast.ProgramParameter{{Type: routine.ReturnType}}, routine.Parameters...) {
		if parameter.Type == "" {
			continue
		}
		columns, err := l.describeDeclaredType(routine, parameter.Type)
		if err != nil {
			return err
		}
		mode := generic.IfElse(parameter.In, "IN", "") + generic.IfElse(parameter.Out, "OUT", "")
		l.add(slices.Concat([]any{"def", routine.Object.Database, routine.Object.Name, index, generic.IfElse[any](index > 0, mode, nil),
			generic.IfElse[any](index > 0, parameter.Name, nil)}, columns, []any{string(routine.Object.Kind)})...)
	}
	return nil
}

// CanReadDefinition reports whether the account may see the text of a view, trigger or routine.
func CanReadDefinition(access *accounts.Access, object *catalog.Object) bool {
	switch {
	case access == nil || access.Name() == accounts.GetDefiner(object):
		return true
	case object.Kind == catalog.ObjectView:
		return access.CheckTable(accounts.ShowView|accounts.Select, object.Database, object.Name) == nil
	case object.Kind == catalog.ObjectTrigger:
		return access.CheckTable(accounts.Trigger, object.Database, object.Table) == nil
	}
	return access.HasGlobal(accounts.Select, "SHOW_ROUTINE")
}

// CanSeeRoutine reports whether the account may see that routine exists.
func CanSeeRoutine(access *accounts.Access, routine *catalog.Object) bool {
	return CanReadDefinition(access, routine) || access.HasRoutinePrivilege(accounts.GetRoutineLevel(routine.Kind), routine.Database, routine.Name)
}
