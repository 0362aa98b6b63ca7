package sessionvar

import (
	"fmt"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/sysvar"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// System holds the system variables of a session.
type System struct {
	Globals Globals
	// Values has the variables that may differ from their built-in defaults. Each value has passed sysvar.Definition.Parse.
	Values map[string]any
}

// Reset gives the variables the values of a new session.
func (s *System) Reset(capabilities wire.Capabilities) {
	s.Values = ReadGlobals(s.Globals.Machine.State())
	delete(s.Values, ClientHandshakeVariable) // A leader of a release without it could not import the session.
	delete(s.Values, mysqlVersionVariable)
	s.ResetDatabaseVariables()
	if capabilities.Has(mysql.CLIENT_INTERACTIVE) {
		s.Values["wait_timeout"] = s.Get("interactive_timeout")
	}
	if capabilities.Has(mysql.CLIENT_IGNORE_SPACE) {
		s.Values["sql_mode"], _ = ParseValue("sql_mode", s.GetText("sql_mode")+",IGNORE_SPACE") // Each member is valid.
	}
}

// Get returns the value of a variable that exists.
func (s *System) Get(name string) any {
	if value, ok := s.Values[name]; ok {
		return value
	}
	return s.Globals.GetDefault(sysvar.Lookup(name))
}

// GetText returns "" for NULL.
func (s *System) GetText(name string) string {
	text, _ := s.Get(name).(string)
	return text
}

// GetNumber returns a numeric or Boolean variable.
func (s *System) GetNumber(name string) uint64 {
	number, _ := expression.ToUnsigned(s.Get(name))
	return number
}

// ResetDatabaseVariables makes character_set_database and collation_database follow the default database.
func (s *System) ResetDatabaseVariables() {
	delete(s.Values, "character_set_database")
	delete(s.Values, "collation_database")
}

// ParseValue is the inverse of fmt.Sprint for the value of a variable.
func ParseValue(name, text string) (value sqlvalue.Datum, err error) {
	definition, err := sysvar.Find(name)
	if err == nil {
		value, _, err = definition.Parse(text)
	}
	return value, err
}

// ConvertValue returns what SET stores for value. It reports warnings to ctx.
func ConvertValue(ctx *expression.Context, definition *sysvar.Definition, value sqlvalue.Value) (sqlvalue.Datum, error) {
	if value.IsNull() && definition.Name == "character_set_results" {
		return nil, nil
	} else if value.IsNull() {
		return nil, sysvar.NewWrongValueError(definition.Name, "NULL")
	} else if class := value.Type.Class(); (acceptsCollationID(definition) || definition.GetType().Class() == sqlvalue.ClassInteger) &&
		(class == sqlvalue.ClassDecimal || class == sqlvalue.ClassDouble) {
		return nil, &sqlerror.Error{Number: sqlerror.WrongTypeForVariable, SQLState: "42000", Message: "Incorrect argument type to variable '" + definition.Name + "'"}
	}
	text, err := expression.ToText(ctx, value.Datum, value.Type)
	if err != nil {
		return nil, err
	}
	converted, isClamped, err := definition.Parse(text)
	if isClamped {
		expression.Warn(ctx, sqlerror.New(sqlerror.IncorrectValue, "Truncated incorrect %s value: '%.128s'", definition.Name, text))
	}
	if definition.Name == "sql_mode" && err == nil {
		if mode := sqlvalue.ParseMode(fmt.Sprint(converted)); mode.NoZeroDate != mode.Strict || mode.NoZeroInDate != mode.Strict || mode.ErrorForDivisionByZero != mode.Strict {
			ctx.Advise(sqlerror.SQLModeMerged, "'NO_ZERO_DATE', 'NO_ZERO_IN_DATE' and 'ERROR_FOR_DIVISION_BY_ZERO' sql modes should be used with strict mode. "+
				"They will be merged with strict mode in a future release.")
		}
	}
	return converted, err
}
