package program

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/sysvar"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// SignalHost is the session that executes a SIGNAL or RESIGNAL.
type SignalHost interface {
	Evaluate(ctx *expression.Context, query *ast.Query) (sqlvalue.Value, error)
	AddCondition(added Condition)
}

// SignalError marks an error of SIGNAL or RESIGNAL, which may have any number.
type SignalError struct{ error }

// NewSignalError marks raised.
func NewSignalError(raised error) SignalError { return SignalError{raised} }

func (e SignalError) Unwrap() error { return e.error }

// ExecuteSignal executes SIGNAL or RESIGNAL. i is nil outside stored programs.
func (i *Invocation) ExecuteSignal(ctx *expression.Context, host SignalHost, signal *ast.Signal) error {
	var raised sqlerror.Error
	condition := signal.Condition
	if i != nil {
		condition = i.scope.resolveCondition(condition)
	}
	if signal.IsResignal {
		if i == nil || i.handled == nil {
			return sqlerror.New(sqlerror.ResignalWithoutActiveHandler, "RESIGNAL when handler not active")
		}
		raised = i.handled.Error
	}
	switch message := raised.Message; {
	case condition.Name != "":
		return sqlerror.New(sqlerror.RoutineConditionMismatch, "Undefined CONDITION: %s", condition.Name)
	case condition.Number != 0 || condition.Class != "":
		return sqlerror.New(sqlerror.SignalBadConditionType, "SIGNAL/RESIGNAL can only use a CONDITION defined with SQLSTATE")
	case strings.HasPrefix(condition.SQLState, "01"):
		raised = sqlerror.Error{Number: sqlerror.SignalWarning, SQLState: condition.SQLState, Message: cmp.Or(message, "Unhandled user-defined warning condition")}
	case strings.HasPrefix(condition.SQLState, "02"):
		raised = sqlerror.Error{Number: sqlerror.SignalNotFound, SQLState: condition.SQLState, Message: cmp.Or(message, "Unhandled user-defined not found condition")}
	case condition.SQLState != "":
		raised = sqlerror.Error{Number: sqlerror.SignalException, SQLState: condition.SQLState, Message: cmp.Or(message, "Unhandled user-defined exception condition")}
	}
	for _, item := range signal.Items {
		if err := setSignalItem(ctx, host, &raised, item); err != nil {
			return err
		}
	}
	for index := 0; signal.IsResignal && index < len(i.handled.conditions); index++ {
		// A condition with a new SQLSTATE follows the handled one instead of replacing it.
		if condition.SQLState != "" || index != i.handled.index {
			host.AddCondition(i.handled.conditions[index])
		}
	}
	// RESIGNAL without a new SQLSTATE keeps the level of the handled condition.
	level := "Error"
	if strings.HasPrefix(condition.SQLState, "01") {
		level = "Warning"
	} else if condition.SQLState == "" {
		level = i.handled.conditions[i.handled.index].Level
	}
	if level != "Error" {
		host.AddCondition(NewCondition(level, &raised))
		return nil
	}
	return SignalError{&raised}
}

// setSignalItem ignores the items other than the message and number, which GET DIAGNOSTICS refuses to read.
func setSignalItem(ctx *expression.Context, host SignalHost, raised *sqlerror.Error, item ast.Assignment) (err error) {
	var value sqlvalue.Value
	if item.Value != nil {
		if value, err = host.Evaluate(ctx, item.Value); err != nil {
			return err
		}
	}
	switch number, _ := expression.ToUnsigned(value.Datum); {
	case value.Datum == nil:
		err = sysvar.NewWrongValueError(strings.ToUpper(item.Name), "NULL")
	case item.Name == "message_text":
		raised.Message, err = expression.ToText(ctx, value.Datum, value.Type)
	case item.Name == "mysql_errno" && (number == 0 || number > math.MaxUint16):
		err = sysvar.NewWrongValueError("MYSQL_ERRNO", fmt.Sprint(value.Datum))
	case item.Name == "mysql_errno":
		raised.Number = uint16(number)
	}
	return err
}
