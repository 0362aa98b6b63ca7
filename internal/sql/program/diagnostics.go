package program

import (
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// Condition is one row of SHOW WARNINGS.
type Condition struct {
	Level   string
	Code    uint16
	Message string
	// SQLState is empty if it is that of Code.
	SQLState string `json:",omitempty"`
}

// NewCondition returns raised as a condition of level.
func NewCondition(level string, raised *sqlerror.Error) Condition {
	return Condition{Level: level, Code: raised.Number, Message: raised.Message, SQLState: raised.SQLState}
}

// ToError returns the number, SQLSTATE and message of c.
func (c *Condition) ToError() *sqlerror.Error {
	converted := sqlerror.New(c.Code, "%s", c.Message)
	if c.SQLState != "" {
		converted.SQLState = c.SQLState
	}
	return converted
}

// Diagnostics are the warnings of the last statement.
type Diagnostics struct {
	Warnings []Condition
	Count    int
	// handled is set while the conditions are those for which a handler was activated.
	handled *handledCondition
}

// GetStackedConditions returns the conditions of the running handler, or nil outside handlers. i may be nil.
func (i *Invocation) GetStackedConditions() []Condition {
	if i == nil || i.handled == nil {
		return nil
	}
	return i.handled.conditions
}
