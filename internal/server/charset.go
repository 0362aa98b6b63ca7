package server

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// unsupportedCollations gives the character set of each collation that a handshake can name and Transload lacks.
var unsupportedCollations = map[catalog.Collation]string{
	1: "big5", 84: "big5", 18: "tis620", 89: "tis620", 28: "gbk", 87: "gbk", 248: "gb18030", 249: "gb18030", 250: "gb18030",
	2: "latin2", 31: "latin1", 34: "cp1250", 76: "utf8mb3", 223: "utf8mb3",
}

// getDefaultClientCollation returns the collation of the greeting, and of a session that names none or is reset.
func (s *Server) getDefaultClientCollation() catalog.Collation {
	if collation, isKnown := catalog.LookupCollation(s.config.Engine.GetGlobalText("collation_server")); isKnown && !sqlvalue.IsWide(collation) {
		return collation
	}
	return catalog.CollationDefault
}

// getLoginCollation returns the collation for that of a handshake. Like MySQL, it ignores one that is unknown or whose
// character set does not extend ASCII.
func (s *Server) getLoginCollation(requested catalog.Collation) (catalog.Collation, error) {
	if s.config.Engine.GetGlobalNumber(sessionvar.ClientHandshakeVariable) == 0 {
		return s.getDefaultClientCollation(), nil
	}
	if characterSet := unsupportedCollations[requested]; characterSet != "" {
		if collation, isSupported := catalog.LookupDefaultCollation(characterSet); isSupported {
			return collation, nil
		}
		return 0, sqlerror.NewUnsupported("the character set %s", characterSet)
	}
	if !requested.IsSupported() || sqlvalue.IsWide(requested) {
		return s.getDefaultClientCollation(), nil
	}
	return requested, nil
}

func (c *connection) getTextDecoder() textDecoder {
	session := c.session.engine
	return newTextDecoder(session.ClientCharacterSet(), session.GetConnectionCollation(), session.GetLexerMode())
}
