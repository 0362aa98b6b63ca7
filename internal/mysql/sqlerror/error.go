// Package sqlerror defines the error that carries MySQL's error number and SQLSTATE to a client.
package sqlerror

import (
	"errors"
	"fmt"

	"github.com/go-mysql-org/go-mysql/mysql"
)

// Error is an error as a MySQL client receives it.
type Error struct {
	Number   uint16
	SQLState string
	Message  string
}

// New returns an error with the SQLSTATE that MySQL gives to number. The format accepts %w, but
// only the text of the wrapped error is kept.
func New(number uint16, format string, arguments ...any) *Error {
	return &Error{Number: number, SQLState: LookupSQLState(number), Message: fmt.Errorf(format, arguments...).Error()}
}

// NewUnsupported returns error 1235 for the feature that format describes.
func NewUnsupported(format string, arguments ...any) *Error {
	return New(NotSupportedYet, "This version of Transload doesn't yet support '%s'", fmt.Sprintf(format, arguments...))
}

// Error formats e as the mysql command-line client does.
func (e *Error) Error() string {
	return fmt.Sprintf("ERROR %d (%s): %s", e.Number, e.SQLState, e.Message)
}

// As returns the first Error in the chain of err.
func As(err error) (*Error, bool) {
	return errors.AsType[*Error](err)
}

// HasNumber reports whether the first Error in the chain of err has the given number.
func HasNumber(err error, number uint16) bool {
	sqlError, ok := As(err)
	return ok && sqlError.Number == number
}

// LookupSQLState returns the SQLSTATE that MySQL 8.4 sends with number.
func LookupSQLState(number uint16) string {
	if state, ok := additionalSQLStates[number]; ok {
		return state
	}
	if state, ok := mysql.MySQLState[number]; ok {
		return state
	}
	return "HY000"
}

// additionalSQLStates holds the states that the protocol library lacks or has from older versions.
var additionalSQLStates = map[uint16]string{
	1317: "70100", 1690: "22003", 1701: "42000", 1792: "25006", 1845: "0A000", 1846: "0A000",
	3020: "2201E", 3037: "22023", 3140: "22032", 3141: "22032", 3143: "42000", 3144: "22032",
	3146: "22032", 3149: "42000", 3150: "22032", 3151: "22032", 3152: "42000", 3153: "42000",
	3154: "42000", 3156: "22018", 3157: "22032", 3158: "22032", 3165: "42000", 3548: "SR001", 3753: "42000",
	3853: "22032", 3966: "22035", 3967: "22034",
	3516: "22S01", 3616: "22S02", 3617: "22S03", 3726: "22S00", 3731: "22S02", 3732: "22S03",
	3665: "22035", 3666: "2203F", 3673: "23000",
}

// NewNoSuchTable returns the error for a table that does not exist.
func NewNoSuchTable(databaseName, name string) error {
	return New(NoSuchTable, "Table '%s.%s' doesn't exist", databaseName, name)
}
