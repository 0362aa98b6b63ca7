package mysqlfake

import (
	"fmt"
	"strings"
)

// success is a statement without an effect or a result set.
const success = "DO 0"

// Return responds with rows, which may be none.
func Return(rows ...[]string) Handler {
	return func(*State, []string) string { return FormatRows(rows...) }
}

// Fail responds with the error of the given number.
func Fail(number uint16) Handler {
	return func(*State, []string) string { return formatError(number) }
}

// FormatRows returns a query whose result is rows.
func FormatRows(rows ...[]string) string {
	if len(rows) == 0 {
		return success
	}
	blocks := make([]string, len(rows))
	for index, row := range rows {
		cells := make([]string, len(row))
		for column, cell := range row {
			cells[column] = fmt.Sprintf("X'%x'", cell)
		}
		blocks[index] = "SELECT " + strings.Join(cells, ", ")
	}
	return strings.Join(blocks, " UNION ALL ")
}

func formatError(number uint16) string {
	return fmt.Sprintf("SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = %d, MESSAGE_TEXT = 'injected error'", number)
}
