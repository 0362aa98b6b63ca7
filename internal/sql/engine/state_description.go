package engine

import (
	"cmp"
	"fmt"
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
type ParsingSettings struct{ Database, SQLMode, Collation string }

// DescribeState returns the session's variables and PREPARE statements.
func (s *Session) DescribeState() StateDescription {
	description := StateDescription{SystemVariables: map[string]string{}, UserVariables: s.userVariables.ListNames(), NamedStatements: map[string]string{}}
	description.NamedSettings, description.HasNextTransaction = map[string]ParsingSettings{}, s.next != characteristics{}
	for name, value := range s.variables.Values {
		description.SystemVariables[name] = fmt.Sprintf("%#v", value)
	}
	for name, statement := range s.prepared {
		description.NamedStatements[name] = statement.text
		description.NamedSettings[name] = ParsingSettings{statement.database, statement.sqlMode, cmp.Or(statement.collation, s.values.Collation).Name()}
	}
	return description
}
