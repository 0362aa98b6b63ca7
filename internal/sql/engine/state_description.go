package engine

import (
	"cmp"
	"fmt"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// StateDescription lists what a session must take along to a MySQL server.
type StateDescription struct {
	// SystemVariables has a non-empty text, for comparison only, for each variable that may differ from its built-in default.
	SystemVariables map[string]string
	UserVariables   []string
	// NamedStatements has the text of each PREPARE statement.
	NamedStatements map[string]string
	NamedSettings   map[string]ParsingSettings
	// HasNextTransaction says that SET TRANSACTION has not taken effect yet.
	HasNextTransaction bool
}

// ParsingSettings are the default database, sql_mode and collation_connection at the time of a PREPARE.
type ParsingSettings struct {
	Database, SQLMode, Collation string
	// VariableSamples has an expression of the type that each user variable of the statement had then, if that is known.
	VariableSamples map[string]string
}

// DescribeState returns the session's variables and PREPARE statements.
func (s *Session) DescribeState() StateDescription {
	description := StateDescription{SystemVariables: map[string]string{}, UserVariables: s.userVariables.ListNames(), NamedStatements: map[string]string{}}
	description.NamedSettings, description.HasNextTransaction = map[string]ParsingSettings{}, s.next != characteristics{}
	for name, value := range s.variables.Values {
		description.SystemVariables[name] = fmt.Sprintf("%#v", value)
	}
	for name, statement := range s.prepared {
		description.NamedStatements[name] = statement.text
		description.NamedSettings[name] = ParsingSettings{statement.database, statement.sqlMode, cmp.Or(statement.collation, s.values.Collation).Name(), s.listVariableSamples(statement.preparedTypes)}
	}
	return description
}

// listVariableSamples returns the VariableSamples of prepared, which may be nil. It omits a variable that was NULL, and one whose
// class has changed and that is read in its present type.
func (s *Session) listVariableSamples(prepared *preparedTypes) map[string]string {
	if prepared == nil {
		return nil
	}
	samples := map[string]string{}
	for name, t := range prepared.types {
		current := s.GetUserVariable(name).Type
		if t.Class() != current.Class() && (prepared.schemaVersion != s.getSchemaVersion() || !keepsFirstType(t, current)) {
			continue
		}
		switch t.Class() {
		case sqlvalue.ClassInteger:
			samples[name] = generic.IfElse(t.Unsigned, "CAST(0 AS UNSIGNED)", "0")
		case sqlvalue.ClassDecimal:
			samples[name] = "0.0"
		case sqlvalue.ClassDouble:
			samples[name] = "0e0"
		case sqlvalue.ClassString:
			samples[name] = fmt.Sprintf("_%s X'' COLLATE %s", t.Collation.CharsetName(), catalog.QuoteIdentifier(t.Collation.Name()))
		default:
		}
	}
	return samples
}
