package effects

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/builtin"
	"github.com/transload/transload/internal/sql/lexer"
)

// ReadsDiagnostics reports whether command reads the warnings of the previous statement, and so keeps them.
func ReadsDiagnostics(command ast.Command) bool {
	switch command := command.(type) {
	case *ast.Show:
		return command.Kind == "warnings" || command.Kind == "errors"
	case *ast.Query:
		return command != nil && command.ReadsDiagnostics
	case *ast.Set:
		return slices.ContainsFunc(command.Assignments, func(a ast.Assignment) bool { return ReadsDiagnostics(a.Value) })
	case *ast.Return:
		return ReadsDiagnostics(command.Value)
	case *ast.GetDiagnostics:
		return true
	}
	return false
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
	_ = cursor.Accept("SESSION", ".") || cursor.Accept("LOCAL", ".") || cursor.Accept("GLOBAL", ".")
	return isWarningVariable(unquoteName(cursor.Token))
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
