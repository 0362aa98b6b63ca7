package proxy

import (
	"context"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/lexer"
)

// MySQL reads a statement's user variables in the types that they had at its preparation. So a statement that was prepared on the
// cluster keeps their values of that moment, and the source has those while it prepares the statement after a rollback.

// listUserVariables returns the names of the user variables in text, except those that are written as strings.
func listUserVariables(text string, mode lexer.Mode) (names []string) {
	if !strings.Contains(text, "@") {
		return nil
	}
	for cursor := lexer.NewCursor(text, mode); !cursor.IsAtEnd(); {
		if !cursor.Accept("@") {
			cursor.Advance()
		} else if !cursor.Accept("@") && cursor.Token.IsName() {
			names = append(names, strings.ToLower(strings.Trim(cursor.Token.Text, "`")))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// savePreparedVariables follows the preparation of statement on the cluster. After a failure, the source derives the types from later values.
// It omits a statement that reads the results of the previous one, which the queries on the source would replace.
func (s *Session) savePreparedVariables(ctx context.Context, statement *preparedStatement) {
	names := listUserVariables(statement.text, s.getMode())
	if found := &statement.effects; len(names) == 0 || found.ReadsOnlyDiagnostics || found.ReadsRowCount || found.ReadsFoundRows {
		return
	}
	nullTests := make([]string, len(names))
	for index, name := range names {
		nullTests[index] = "@" + catalog.QuoteIdentifier(name) + " IS NULL"
	}
	row, _, err := queryRow(ctx, s.getBackend(Cluster), nullTests...)
	var assignedNames []string
	for index, isNull := range row {
		if string(isNull) == "0" {
			assignedNames = append(assignedNames, names[index])
		}
	}
	if err != nil || len(assignedNames) == 0 {
		return
	}
	if settings, err := readSnapshot(ctx, s.getBackend(Cluster), snapshotRequest{userVariables: assignedNames}); err == nil {
		statement.settings, statement.userVariables = settings, assignedNames
	}
}

// readReplacedSettings returns the present state of all that statement.settings changes.
func (s *Session) readReplacedSettings(ctx context.Context, statement *preparedStatement) (snapshot, error) {
	if len(statement.userVariables) == 0 {
		return s.readParsingSettings(ctx)
	}
	return readSnapshot(ctx, s.getBackend(s.side), snapshotRequest{userVariables: statement.userVariables})
}
