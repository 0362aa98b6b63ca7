package source

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/lexer"
)

// MySQL parses and resolves the expressions of a table in the sql_mode of the session that opens it, and keeps the result in its table
// cache for the application's later writes. A Conn therefore has the global value of each member that can affect an expression.
// See journal/source-table-cache.md.

// expressionModes omits the members that change only the syntax of statements or the form of results.
var expressionModes = []string{
	"STRICT_TRANS_TABLES", "STRICT_ALL_TABLES", "NO_ZERO_DATE", "NO_ZERO_IN_DATE", "ALLOW_INVALID_DATES", "ERROR_FOR_DIVISION_BY_ZERO",
	"NO_UNSIGNED_SUBTRACTION", "TIME_TRUNCATE_FRACTIONAL", "NO_BACKSLASH_ESCAPES",
}

// sessionSQLMode is an SQL expression for the sql_mode of a new Conn.
var sessionSQLMode = formatGlobalModeFilter(expressionModes)

func formatGlobalModeFilter(members []string) string {
	expression := []byte("CONCAT_WS(','")
	for _, member := range members {
		expression = fmt.Appendf(expression, ", IF(FIND_IN_SET('%s', @@global.sql_mode), '%[1]s', NULL)", member)
	}
	return string(expression) + ")"
}

// RunInSQLMode calls run while the session has sqlMode, in which its statements are sent verbatim. They must open no table of the application.
func (c *Conn) RunInSQLMode(ctx context.Context, sqlMode string, run func() error) error {
	convertsLiterals := c.convertsLiterals
	defer func() { c.convertsLiterals = convertsLiterals }()
	c.convertsLiterals = false
	if err := c.Execute(ctx, "SET sql_mode = "+catalog.QuoteString(sqlMode)); err != nil {
		return err
	}
	return cmp.Or(run(), c.Execute(ctx, "SET sql_mode = "+sessionSQLMode))
}

// PrepareInSQLMode returns the error with which the source prepares text. Nothing is executed. Preparing opens tables, so the global
// expressionModes are added to sqlMode, which must have no others. The session keeps database and that mode.
func (c *Conn) PrepareInSQLMode(ctx context.Context, database, sqlMode, text string) error {
	defer context.AfterFunc(ctx, c.Close)()
	setup := fmt.Sprintf("SET lock_wait_timeout = 1, sql_mode = CONCAT_WS(',', %s, %s), @text = _utf8mb4 x'%x'", sessionSQLMode, catalog.QuoteString(sqlMode), text)
	if err := c.Execute(ctx, "USE "+catalog.QuoteIdentifier(database), setup); err != nil {
		return err
	}
	// Execute would repeat the statement after isDateModeError.
	return c.streamRows("PREPARE checked FROM @text", func([][]byte) error { return nil })
}

// isDateModeError reports whether the cause of err may be a zero or invalid date in the text of a definition.
func isDateModeError(err error) bool {
	number := GetErrorNumber(err)
	return number == mysql.ER_INVALID_DEFAULT || number == mysql.ER_WRONG_VALUE || number == mysql.ER_TRUNCATED_WRONG_VALUE
}

// runAllowingMoreDates serves to repeat a statement after isDateModeError. It allows zeros in dates, and only if run fails again, all dates.
// A table that no session in the global mode can open is thus cached in the likeliest mode of its users.
func (c *Conn) runAllowingMoreDates(ctx context.Context, run func() error) error {
	err := c.Execute(ctx, "SET @restrictive_mode = @@sql_mode")
	if err != nil {
		return err
	}
	for _, sqlMode := range []string{
		"REPLACE(REPLACE(CONCAT(@@sql_mode, ','), 'NO_ZERO_DATE,', ''), 'NO_ZERO_IN_DATE,', '')", "CONCAT(@@sql_mode, ',ALLOW_INVALID_DATES')",
	} {
		if err = c.Execute(ctx, "SET sql_mode = TRIM(',' FROM "+sqlMode+")"); err == nil {
			err = run()
		}
		if !isDateModeError(err) {
			break
		}
	}
	return cmp.Or(err, c.Execute(ctx, "SET sql_mode = @restrictive_mode"))
}

// convertStringLiterals returns text, which is written for mode, for a session with or without NO_BACKSLASH_ESCAPES.
func convertStringLiterals(text string, mode lexer.Mode, noBackslashEscapes bool) string {
	if mode.NoBackslashEscapes == noBackslashEscapes || !strings.Contains(text, `\`) {
		return text
	}
	var edits []lexer.Edit
	for cursor := lexer.NewCursor(text, mode); cursor.Token.Kind != lexer.End; cursor.Advance() {
		if token := cursor.Token; token.Kind == lexer.String {
			literal := catalog.QuoteString(token.Unquote(mode))
			if noBackslashEscapes {
				literal = "'" + strings.ReplaceAll(token.Unquote(mode), "'", "''") + "'"
			}
			edits = append(edits, lexer.Edit{Start: token.Offset, End: token.EndOffset(), Text: literal})
		}
	}
	return lexer.ApplyEdits(text, edits)
}
