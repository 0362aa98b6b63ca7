package engine

import (
	"context"
	"errors"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/txn"
)

// ToSQLError returns err as the client receives it.
func ToSQLError(err error) *sqlerror.Error {
	if failure, ok := sqlerror.As(txn.ConvertError(err)); ok {
		return failure
	}
	if errors.Is(err, context.Canceled) {
		return sqlerror.New(sqlerror.QueryInterrupted, "Query execution was interrupted")
	}
	return sqlerror.New(sqlerror.UnknownError, "%v", err)
}
