// Package mysqlcompat holds every correction to go-mysql-server: the conversion between stored cells and its values, MySQL's
// comparison and assignment rules, the analyzer's rule set, replacements of single expressions and node executors, and
// MySQL's error numbers.
//
// Values have go-mysql-server's Go types. Text is UTF-8 whatever its column's character set, and a TIMESTAMP is a time.Time
// whose fields are the wall clock of the session's time zone. A date that time.Time cannot hold, other than the zero date,
// is a string.
package mysqlcompat

import (
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sqlerror"
)

// SQLMode holds the parts of sql_mode that affect execution.
type SQLMode struct {
	Strict, NoZeroDate, NoZeroInDate, AllowInvalidDates, ErrorForDivisionByZero    bool
	NoAutoValueOnZero, NoUnsignedSubtraction, NoBackslashEscapes, TruncateFraction bool
}

// ParseSQLMode parses an uppercase, expanded value of sql_mode.
func ParseSQLMode(text string) SQLMode {
	modes := strings.Split(text, ",")
	has := func(mode string) bool { return slices.Contains(modes, mode) }
	return SQLMode{
		Strict:                 has("STRICT_TRANS_TABLES") || has("STRICT_ALL_TABLES"),
		NoZeroDate:             has("NO_ZERO_DATE"),
		NoZeroInDate:           has("NO_ZERO_IN_DATE"),
		AllowInvalidDates:      has("ALLOW_INVALID_DATES"),
		ErrorForDivisionByZero: has("ERROR_FOR_DIVISION_BY_ZERO"),
		NoAutoValueOnZero:      has("NO_AUTO_VALUE_ON_ZERO"),
		NoUnsignedSubtraction:  has("NO_UNSIGNED_SUBTRACTION"),
		NoBackslashEscapes:     has("NO_BACKSLASH_ESCAPES"),
		TruncateFraction:       has("TIME_TRUNCATE_FRACTIONAL"),
	}
}

// State is what expressions and executors read from the session. Plans keep none of it except Mode and Collation, so a plan
// can be reused while those two are unchanged.
type State struct {
	Mode     SQLMode
	Location *time.Location
	// Collation is collation_connection.
	Collation catalog.Collation
	// ResultCollation identifies character_set_results. CollationBinary means that text keeps its own character set.
	ResultCollation catalog.Collation
	// Parameters are the values of the running statement's placeholders and stored-program variables.
	Parameters []any
	Memory     MemoryAccount
}

// Session is implemented by the session of every context that reaches this package.
type Session interface {
	State() *State
	// ReadVariable returns a system variable's value and type.
	ReadVariable(ctx *sql.Context, name string, isGlobal bool) (any, error)
}

// GetState returns the state of the session of ctx.
func GetState(ctx *sql.Context) *State { return ctx.Session.(Session).State() }

// Warn adds err to the session's warnings.
func Warn(ctx *sql.Context, err *sqlerror.Error) {
	ctx.Session.Warn(&sql.Warning{Level: "Warning", Code: int(err.Number), Message: err.Message})
}

// Note adds err to the session's warnings at the level that strict mode never turns into an error.
func Note(ctx *sql.Context, err *sqlerror.Error) {
	ctx.Session.Warn(&sql.Warning{Level: "Note", Code: int(err.Number), Message: err.Message})
}
