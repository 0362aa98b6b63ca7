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
	RegexpError: "42000", QueryInterrupted: "70100", DataOutOfRange: "22003", TruncateIllegalForeignKey: "42000", CannotExecuteInReadOnlyTransaction: "25006", AlterOperationNotSupported: "0A000", AlterOperationNotSupportedReason: "0A000",
	InvalidArgumentForLogarithm: "2201E", GISInvalidData: "22023", InvalidJSONText: "22032", InvalidJSONTextInParameter: "22032", InvalidJSONPath: "42000", InvalidJSONCharset: "22032",
	InvalidTypeForJSON: "22032", InvalidJSONPathWildcard: "42000", JSONValueTooBig: "22032", JSONKeyTooBig: "22032", JSONUsedAsKey: "42000", JSONVacuousPath: "42000",
	JSONBadOneOrAllArgument: "42000", InvalidJSONValueForCast: "22018", JSONDocumentTooDeep: "22032", JSONDocumentNullKey: "22032", InvalidJSONPathArrayCell: "42000", SRSNotFound: "SR001", FunctionalIndexOnJSONOrGeometryFunction: "42000",
	InvalidJSONType: "22032", MissingJSONValue: "22035", MultipleJSONValues: "22034",
	UnexpectedGeometryType: "22S01", LongitudeOutOfRange: "22S02", LatitudeOutOfRange: "22S03", SRSNotGeographic: "22S00", GeometryParameterLongitudeOutOfRange: "22S02", GeometryParameterLatitudeOutOfRange: "22S03",
	MissingJSONTableValue: "22035", WrongJSONTableValue: "2203F", BadNullErrorNotIgnored: "23000",
}

// NewNoSuchTable returns the error for a table that does not exist.
func NewNoSuchTable(databaseName, name string) error {
	return New(NoSuchTable, "Table '%s.%s' doesn't exist", databaseName, name)
}
