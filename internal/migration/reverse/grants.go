package reverse

import (
	"context"
	"slices"
	"strings"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/sql/lexer"
)

func readGrantRules(ctx context.Context, conn *source.Conn) (rules state.GrantRules, err error) {
	rows, err := conn.Query(ctx, "SHOW PRIVILEGES")
	if err != nil && !source.IsRejection(err) {
		return rules, err
	}
	for _, row := range rows {
		if strings.Contains(row[0], "_") {
			rules.Privileges = append(rules.Privileges, strings.ToUpper(row[0]))
		}
	}
	rules.LacksConditionalRevoke = !conn.Profile().HasConditionalRevoke
	rules.HasPartialRevokes, err = conn.HasPartialRevokes(ctx)
	return rules, err
}

// findRejectedGrantClause describes the part of an account statement that a source with rules rejects, or returns "".
func findRejectedGrantClause(rules state.GrantRules, statement string, mode lexer.Mode) string {
	cursor := lexer.NewCursor(statement, mode)
	if !cursor.IsAt("grant", "revoke") {
		return ""
	}
	var unknownPrivilege string
	for isColumnList, hasObject := false, false; !cursor.IsAtEnd(); {
		switch name := strings.ToUpper(cursor.Token.Unquote(mode)); {
		case rules.LacksConditionalRevoke && cursor.IsAt("if", "ignore"):
			return "REVOKE with IF EXISTS or IGNORE UNKNOWN USER"
		case hasObject:
		case cursor.IsAt("(", ")"):
			isColumnList = cursor.IsAt("(")
		case cursor.IsAt("on"):
			if hasObject = true; unknownPrivilege != "" { // Without ON, the names are roles.
				return "the privilege " + unknownPrivilege
			}
			if database := cursor.Peek().Unquote(mode); rules.HasPartialRevokes && strings.Contains(database, `\`) {
				return "the escaped database name " + database + ", which partial_revokes makes another name,"
			}
		case !isColumnList && strings.Contains(name, "_") && len(rules.Privileges) > 0 && !slices.Contains(rules.Privileges, name):
			unknownPrivilege = name
		}
		cursor.Advance()
	}
	return ""
}
