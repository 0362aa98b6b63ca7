package binder

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// failure carries an error through the recursive descent to catchFailure.
type failure struct{ err error }

func fail(number uint16, format string, arguments ...any) {
	panic(failure{sqlerror.New(number, format, arguments...)})
}

func failOnError(err error) {
	if err != nil {
		panic(failure{err})
	}
}

// must returns result, or fails with err.
func must[T any](result T, err error) T {
	failOnError(err)
	return result
}

func reject(feature string) { panic(failure{sqlerror.NewUnsupported("%s", feature)}) }

func rejectIf(condition bool, feature string) {
	if condition {
		reject(feature)
	}
}

// catchFailure returns the error with which body failed, or nil.
func catchFailure(body func()) (err error) {
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case failure:
			err = recovered.err
		default:
			panic(recovered)
		}
	}()
	body()
	return nil
}

// deferFailure sets DeferredError, unless the statement already has one.
func (b *binder) deferFailure(number uint16, format string, arguments ...any) {
	if b.DeferredError == nil {
		b.DeferredError = sqlerror.New(number, format, arguments...)
	}
}

func failDuplicateTable(name string) {
	fail(sqlerror.NonUniqueTable, "Not unique table/alias: '%s'", name)
}

func failValueCount(rowNumber int) {
	fail(sqlerror.WrongValueCountOnRow, "Column count doesn't match value count at row %d", rowNumber)
}

// NewReopenError returns the error for the second use of a temporary table in one statement.
func NewReopenError(name string) error {
	return sqlerror.New(sqlerror.CannotReopenTable, "Can't reopen table: '%s'", name)
}

// NewInvalidViewError returns the error that hides what is wrong within the definition of view.
func NewInvalidViewError(view *catalog.Object) error {
	return sqlerror.New(sqlerror.ViewInvalid, "View '%s.%s' references invalid table(s) or column(s) or function(s) or definer/invoker of view lack rights to use them",
		view.Database, view.Name)
}
