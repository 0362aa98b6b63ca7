package engine

import (
	"github.com/transload/transload/internal/catalog"
)

// connectionSettings are the settings that a stored program cannot change for its caller.
type connectionSettings struct {
	clientCharacterSet, characterSet, collationName string
	// collation differs from collationName during a prepared statement.
	collation, resultCollation catalog.Collation
}

// isRestoredByProgram reports whether the end of a stored program undoes its assignments to a session variable.
func isRestoredByProgram(name string) bool {
	return name == "sql_mode" || name == "character_set_client" || name == "character_set_connection" || name == "collation_connection"
}

// enterCollation sets collation_connection, unless collation is 0, and returns the previous settings. It runs for each row of a
// trigger, so it avoids refreshSettings.
func (s *Session) enterCollation(collation catalog.Collation) connectionSettings {
	previous := connectionSettings{
		s.settings.ClientCharacterSet, s.variables.GetText("character_set_connection"), s.variables.GetText("collation_connection"),
		s.values.Collation, s.values.ResultCollation,
	}
	if collation != 0 {
		s.setConnectionVariables(collation.CharsetName(), collation.Name())
		s.values.Collation = collation
	}
	return previous
}

func (s *Session) setConnectionVariables(characterSet, collationName string) {
	if s.variables.GetText("collation_connection") != collationName {
		s.variables.Values["character_set_connection"], s.variables.Values["collation_connection"] = characterSet, collationName
	}
}

func (s *Session) restoreConnectionSettings(previous connectionSettings) {
	s.setConnectionVariables(previous.characterSet, previous.collationName)
	if s.settings.ClientCharacterSet != previous.clientCharacterSet || s.values.ResultCollation != previous.resultCollation {
		s.variables.Values["character_set_client"] = previous.clientCharacterSet
		s.refreshSettings()
	}
	s.values.Collation = previous.collation
}

// GetConnectionCollation returns collation_connection.
func (s *Session) GetConnectionCollation() catalog.Collation { return s.values.Collation }

// SetNames is SET NAMES with COLLATE.
func (s *Session) SetNames(collation catalog.Collation) {
	characterSet := collation.CharsetName()
	if collation != s.values.Collation || characterSet != s.settings.ClientCharacterSet || characterSet != s.variables.GetText("character_set_results") {
		s.setConnectionVariables(characterSet, collation.Name())
		s.variables.Values["character_set_client"], s.variables.Values["character_set_results"] = characterSet, characterSet
		s.refreshSettings()
	}
}
