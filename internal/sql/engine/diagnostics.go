package engine

import (
	"math"
	"slices"
	"strconv"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// maxWarnings bounds max_error_count.
const maxWarnings = 1024

func (s *Session) reportWarning(warning sqlvalue.Warning) {
	s.addCondition(program.Condition{Level: generic.IfElse(warning.IsNote, "Note", "Warning"), Code: warning.Number, Message: warning.Message})
}

func (s *Session) addCondition(added program.Condition) {
	d := &s.diagnostics
	if added.Level == "Note" && !s.settings.RecordsNotes {
		return
	}
	if d.Count++; uint64(len(d.Warnings)) < min(s.variables.GetNumber("max_error_count"), maxWarnings) {
		d.Warnings = append(d.Warnings, added)
	}
	s.stateVersion++
}

// WarningCount returns the number of warnings of the last statement.
func (s *Session) WarningCount() uint16 { return uint16(min(s.diagnostics.Count, math.MaxUint16)) }

// ClearWarnings discards the warnings of the last statement.
func (s *Session) ClearWarnings() {
	if s.diagnostics.Count > 0 {
		s.diagnostics = program.Diagnostics{}
		s.stateVersion++
	}
}

// runWithOwnDiagnostics runs a stored program without the warnings of the calling statement. The warnings that remain after run
// are added to those if keepsWarnings is set or run fails.
func (s *Session) runWithOwnDiagnostics(keepsWarnings bool, run func() error) (err error) {
	outer := s.diagnostics
	s.diagnostics = program.Diagnostics{}
	defer func() {
		remaining := s.diagnostics.Warnings
		if s.diagnostics = outer; keepsWarnings || err != nil {
			for _, warning := range remaining {
				s.addCondition(warning)
			}
		}
	}()
	return run()
}

func (s *Session) executeGetDiagnostics(ctx *expression.Context, f *frame, get *ast.GetDiagnostics) error {
	if err := validateDiagnosticsItems(get); err != nil {
		return err
	}
	conditions, rowCount := s.diagnostics.Warnings, s.counters.RowCount
	switch {
	case get.IsStacked && f.program.GetStackedConditions() == nil:
		return &sqlerror.Error{Number: sqlerror.GetStackedWithoutActiveHandler, SQLState: "0Z002", Message: "GET STACKED DIAGNOSTICS when handler not active"}
	case get.IsStacked:
		conditions = f.program.GetStackedConditions()
	}
	formatText := func(text string) sqlvalue.Value {
		return sqlvalue.Value{Datum: text, Type: expression.GetTextType(catalog.CollationDefault, sqlvalue.CoercibilityImplicit)}
	}
	items := map[string]sqlvalue.Value{"number": {Datum: int64(len(conditions)), Type: sqlvalue.TypeSigned}, "row_count": {Datum: rowCount, Type: sqlvalue.TypeSigned}}
	if get.ConditionNumber != nil {
		number, err := s.evaluateConditionNumber(ctx, f, get.ConditionNumber)
		if sqlerror.HasNumber(err, sqlerror.UnknownColumn) { // MySQL only adds it to the conditions.
			s.addCondition(program.NewCondition("Error", toSQLError(err)))
			return nil
		} else if err != nil {
			return err
		}
		if number < 1 || number > len(conditions) {
			// As in MySQL, the statement succeeds and assigns nothing.
			s.addCondition(program.Condition{Level: "Error", Code: sqlerror.InvalidConditionNumber, SQLState: "35000", Message: "Invalid condition number"})
			s.counters.RowCount = -1
			return nil
		}
		selected := conditions[number-1].ToError()
		items["returned_sqlstate"], items["message_text"] = formatText(selected.SQLState), formatText(selected.Message)
		items["mysql_errno"] = sqlvalue.Value{Datum: int64(selected.Number), Type: sqlvalue.TypeSigned}
	}
	values := make([]sqlvalue.Value, len(get.Items))
	for i, name := range get.Items {
		values[i] = items[name]
	}
	defer s.setStrictState(s.strict)
	s.strict.requiredScope = strictEverywhere
	return s.assignAll(ctx, f, get.Targets, values)
}

// evaluateConditionNumber returns 0 for a value that is not an integer.
func (s *Session) evaluateConditionNumber(ctx *expression.Context, f *frame, query *ast.Query) (int, error) {
	value, err := s.evaluate(ctx, f, query)
	if err != nil || value.Datum == nil {
		return 0, err
	}
	text, err := expression.ToText(ctx, value.Datum, value.Type)
	number, _ := strconv.Atoi(text)
	return number, err
}

func validateDiagnosticsItems(get *ast.GetDiagnostics) error {
	supportedItems := []string{"number", "row_count"}
	if get.ConditionNumber != nil {
		supportedItems = append(supportedItems, "returned_sqlstate", "message_text", "mysql_errno")
	}
	for _, name := range get.Items {
		if !slices.Contains(supportedItems, name) {
			return sqlerror.NewUnsupported("the item %s of GET DIAGNOSTICS", name)
		}
	}
	return nil
}
