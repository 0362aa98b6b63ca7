package source

import (
	"context"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
)

// MySQL 8.4 resolves the expressions of a table in the sql_mode of the session that opens it, and keeps the result in its table cache for
// the application's later statements. These SQL expressions give the members of the global mode that have such an effect, or NULL.
const (
	globalInvalidDateMode = "IF(@@global.sql_mode LIKE '%ALLOW_INVALID_DATES%', 'ALLOW_INVALID_DATES', NULL)"
	globalSubtractionMode = "IF(@@global.sql_mode LIKE '%NO_UNSIGNED_SUBTRACTION%', 'NO_UNSIGNED_SUBTRACTION', NULL)"
	// A strict session refuses a zero date whatever the cache has, so under a strict global mode these could only harm other sessions.
	globalZeroDateModes = "IF(@@global.sql_mode LIKE '%NO_ZERO_DATE%' AND @@global.sql_mode NOT LIKE '%STRICT%', 'NO_ZERO_DATE', NULL), " +
		"IF(@@global.sql_mode LIKE '%NO_ZERO_IN_DATE%' AND @@global.sql_mode NOT LIKE '%STRICT%', 'NO_ZERO_IN_DATE', NULL)"
	invalidDateMode = "'ALLOW_INVALID_DATES'"
)

const (
	// sessionSQLMode is that of a new session.
	sessionSQLMode = "sql_mode = CONCAT_WS(',', " + globalSubtractionMode + ", " + globalInvalidDateMode + ", " + globalZeroDateModes + ")"
	// zeroDateSQLMode keeps the zero dates that a generated column derives from stored ones.
	zeroDateSQLMode = "sql_mode = CONCAT_WS(',', " + globalSubtractionMode + ", " + globalInvalidDateMode + ")"
	// ReaderSQLMode is an assignment that makes every stored date valid as a literal.
	ReaderSQLMode = "sql_mode = CONCAT_WS(',', " + globalSubtractionMode + ", " + invalidDateMode + ")"
	// lockedCopySQLMode also keeps an AUTO_INCREMENT value of zero.
	lockedCopySQLMode = "sql_mode = CONCAT_WS(',', " + globalSubtractionMode + ", " + invalidDateMode + ", 'NO_AUTO_VALUE_ON_ZERO')"
)

// chooseReaderSQLMode returns ReaderSQLMode, unless that could turn text or a number into an invalid date and the key has no stored date.
// A stored date is invalid only if its writer had that mode, so the mode is right for the columns that derive from one.
func chooseReaderSQLMode(table *catalog.Table) string {
	var hasExpression, hasDateKey, parsesDate, convertsToDate, derivesFromDate bool
	keys := []*catalog.Index{table.Primary}
	if table.HasRowID() {
		keys = table.ListStoredIndexes()
	}
	isStoredDate := func(column catalog.Column) bool {
		return column.Type.Kind.IsTemporal() && column.Type.Kind != catalog.KindTimestamp && !column.IsVirtual()
	}
	for position, column := range table.Columns {
		hasDateKey = hasDateKey || isStoredDate(column) && slices.ContainsFunc(keys, func(index *catalog.Index) bool { return index.HasColumn(position) })
		if column.Generated == nil {
			continue
		}
		hasExpression, parsesDate = true, parsesDate || strings.Contains(strings.ToLower(column.Generated.Expression), "str_to_date(")
		for _, input := range table.Columns {
			if column.IsVirtual() && table.HasStoredValue(position) && input.MayBeReadBy(column.Generated.Expression) {
				derivesFromDate = derivesFromDate || isStoredDate(input)
				convertsToDate = convertsToDate || column.Type.Kind.IsTemporal() && !input.Type.Kind.IsTemporal()
			}
		}
	}
	switch {
	case !hasExpression || hasDateKey:
		return ReaderSQLMode
	case parsesDate:
		return sessionSQLMode
	case derivesFromDate && !convertsToDate:
		return ReaderSQLMode
	default:
		return zeroDateSQLMode
	}
}

func (c *Conn) setReaderSQLMode(ctx context.Context, table *catalog.Table) error {
	if assignment := chooseReaderSQLMode(table); assignment != c.modeAssignment {
		if err := c.Execute(ctx, "SET SESSION "+assignment); err != nil {
			return err
		}
		c.modeAssignment = assignment
	}
	return nil
}
