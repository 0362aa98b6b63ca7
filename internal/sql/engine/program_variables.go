package engine

import (
	"math"

	"github.com/transload/transload/internal/catalog"
)

// As in MySQL, a function or trigger cannot change optionVariables for its caller, and a procedure cannot change limitVariables.
var (
	optionVariables = [...]string{"foreign_key_checks", "unique_checks", "sql_safe_updates", "sql_notes", "explicit_defaults_for_timestamp"}
	limitVariables  = [...]string{"sql_select_limit"}
)

// savedVariables has the session's value of each of names, or nil for the built-in default.
type savedVariables struct {
	names  []string
	values [len(optionVariables)]any
}

// saveProgramVariables also removes sql_select_limit for a procedure, which obeys only a limit that it sets itself.
func (s *Session) saveProgramVariables(kind catalog.ObjectKind) (saved savedVariables) {
	if saved.names = optionVariables[:]; kind == catalog.ObjectProcedure {
		saved.names = limitVariables[:]
	}
	for index, name := range saved.names {
		saved.values[index] = s.variables.Values[name]
	}
	if kind == catalog.ObjectProcedure && s.settings.SelectLimit != math.MaxUint64 {
		s.variables.Values["sql_select_limit"] = uint64(math.MaxUint64)
		s.refreshSettings()
	}
	return saved
}

func (s *Session) restoreProgramVariables(saved savedVariables) {
	for index, name := range saved.names {
		if value := saved.values[index]; value != s.variables.Values[name] {
			if delete(s.variables.Values, name); value != nil {
				s.variables.Values[name] = value
			}
			s.refreshSettings()
		}
	}
}
