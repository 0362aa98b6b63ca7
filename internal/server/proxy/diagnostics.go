package proxy

import (
	"context"
	"errors"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/sql/builtin"
	"github.com/transload/transload/internal/sql/lexer"
)

const (
	pinReasonRowCounts = "a ROW_COUNT() or FOUND_ROWS() that the source cannot take over"
	pinReasonWarnings  = "unread warnings of its previous statement"
)

// RowCounts are ROW_COUNT() and FOUND_ROWS().
type RowCounts struct{ RowCount, FoundRows int64 }

func readRowCounts(ctx context.Context, origin backend) (counts RowCounts, err error) {
	row, _, err := queryRow(ctx, origin, "CAST(ROW_COUNT() AS BINARY)", "CAST(FOUND_ROWS() AS BINARY)")
	if err != nil {
		return counts, err
	}
	rowCount, rowCountErr := strconv.ParseInt(string(row[0]), 10, 64)
	foundRows, err := strconv.ParseInt(string(row[1]), 10, 64)
	return RowCounts{rowCount, foundRows}, errors.Join(rowCountErr, err)
}

func isRowCountFunction(name lexer.Token) bool { return name.Is("ROW_COUNT") || name.Is("FOUND_ROWS") }

func isWarningVariable(name lexer.Token) bool {
	return name.Is("WARNING_COUNT") || name.Is("ERROR_COUNT")
}

// isAtWarningVariable takes a cursor that is behind the first "@".
func isAtWarningVariable(cursor lexer.Cursor) bool {
	if !cursor.Accept("@") {
		return false
	}
	_ = cursor.Accept("SESSION", ".") || cursor.Accept("LOCAL", ".")
	return isWarningVariable(cursor.Token)
}

// isDiagnosticsQuery reports whether the text is one statement that reads the diagnostics of the previous one, and no data.
func isDiagnosticsQuery(cursor lexer.Cursor) (readsDiagnostics bool) {
	switch {
	case cursor.Accept("SHOW"):
		if !cursor.IsAt("WARNINGS", "ERRORS", "COUNT") {
			return false
		}
		fallthrough
	case cursor.Accept("GET"):
		for readsDiagnostics = true; !cursor.IsAtEnd(); {
			cursor.Advance()
		}
	case cursor.AcceptAny("SELECT", "SET", "DO") != "":
		for !cursor.IsAtEnd() {
			if cursor.Accept("FROM", "DUAL") {
				continue
			} else if cursor.IsAt("FROM", "TABLE", "OUTFILE", "DUMPFILE", "GLOBAL", "PERSIST", "PERSIST_ONLY", "AUTOCOMMIT") {
				return false
			}
			isQualified := cursor.Previous.Is(".")
			switch token := cursor.Advance(); {
			case !cursor.Token.Is("(") || token.Kind == lexer.Symbol:
				readsDiagnostics = readsDiagnostics || isWarningVariable(token)
			case isRowCountFunction(token) && !isQualified:
				readsDiagnostics = true
			case isQualified || !token.Is("CAST") && !builtin.IsFunction(strings.ToLower(token.Text)):
				return false
			}
		}
	}
	cursor.Accept(";")
	return readsDiagnostics && cursor.Token.Kind == lexer.End
}
