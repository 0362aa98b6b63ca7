package source

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/transload/transload/internal/sql/lexer"
)

// definitionCommands are the status counters of the statements that can change a table, a view, a trigger or a routine.
var definitionCommands = strings.Fields(`Com_alter_function Com_alter_procedure Com_alter_table Com_create_db Com_create_function Com_create_index
	Com_create_procedure Com_create_table Com_create_trigger Com_create_view Com_drop_db Com_drop_function Com_drop_index Com_drop_procedure
	Com_drop_table Com_drop_trigger Com_drop_view Com_rename_table`)

var definitionKeywordPattern = regexp.MustCompile(`(?i)(?:\b|\d)(?:ALTER|CREATE|DROP|RENAME)\b`)

// mayChangeDefinition is false for a statement whose first token rules out DDL, whatever words its literals have. While a routine or
// a prepared statement runs DDL, the process list shows that. The source may read a version comment differently, and MariaDB has SET STATEMENT.
func mayChangeDefinition(statement string) bool {
	if !definitionKeywordPattern.MatchString(statement) {
		return false
	}
	cursor := lexer.NewCursor(statement, lexer.Mode{})
	if cursor.Err() != nil || lexer.HasVersionComment(statement[:cursor.Token.Offset]) {
		return true
	}
	return !cursor.IsAt("SELECT", "WITH", "(", "INSERT", "REPLACE", "UPDATE", "DELETE", "LOAD", "DO", "SHOW", "EXPLAIN", "PREPARE", "SET") ||
		cursor.IsAt("SET") && cursor.Peek().Is("STATEMENT")
}

// ReadDefinitionsProof returns a value that differs after any DDL on a MySQL server, logged or not. It is "" while DDL may be running,
// because the server counts a statement at its start.
func (c *Conn) ReadDefinitionsProof(ctx context.Context) (string, error) {
	rowSets, err := c.QueryAll(ctx, []string{
		c.profile.FormatProcessQuery(), "SHOW GLOBAL STATUS WHERE Variable_name IN (" + FormatStringList(definitionCommands) + ")",
	})
	if IsRejection(err) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	sessions, err := c.listSessions(ctx)
	for _, running := range sessions {
		if mayChangeDefinition(running.statement) {
			return "", nil
		}
	}
	return fmt.Sprint(rowSets), err
}
