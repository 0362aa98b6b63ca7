package program

import (
	"fmt"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// maxCursorBytes bounds the rows of one open cursor, which are read when it opens.
const maxCursorBytes = 64 << 20

// ErrNoData is the condition NOT FOUND of FETCH and SELECT ... INTO.
var ErrNoData = sqlerror.New(sqlerror.RoutineFetchNoData, "No data - zero rows fetched, selected, or processed")

// CursorRows holds the unread rows of an open cursor.
type CursorRows struct {
	rows                   [][]sqlvalue.Value
	columnCount, byteCount int
}

// Reset starts a result with columnCount columns.
func (c *CursorRows) Reset(columnCount int) { *c = CursorRows{columnCount: columnCount} }

// AddRow takes ownership of row, which has byteCount bytes.
func (c *CursorRows) AddRow(ctx *expression.Context, row []sqlvalue.Value, byteCount int) error {
	if c.byteCount += byteCount; c.byteCount > maxCursorBytes {
		return sqlerror.New(sqlerror.CapacityExceeded, "Memory capacity of %d bytes for a cursor exceeded", maxCursorBytes)
	}
	c.rows = append(c.rows, convertCursorRow(ctx, row))
	return nil
}

type cursor struct {
	query *ast.Query
	// scope resolves the variables of query.
	scope  *scope
	isOpen bool
	CursorRows
	// pendingFetchCount counts the failed fetches. As in MySQL, the next FETCH reads one more row for each.
	pendingFetchCount int
}

func (i *interpreter) runCursorOperation(ctx *expression.Context, operation *ast.CursorOperation) error {
	var found *cursor
	for current := i.scope; current != nil && found == nil; current = current.parent {
		found = current.cursors[operation.Name]
	}
	switch {
	case found == nil:
		return sqlerror.New(sqlerror.RoutineCursorMismatch, "Undefined CURSOR: %s", operation.Name)
	case operation.Operation == "open" && found.isOpen:
		return sqlerror.New(sqlerror.RoutineCursorAlreadyOpen, "Cursor is already open")
	case operation.Operation == "open":
		return i.openCursor(ctx, found)
	case !found.isOpen:
		return sqlerror.New(sqlerror.RoutineCursorNotOpen, "Cursor is not open")
	case operation.Operation == "close":
		found.isOpen, found.rows = false, nil
		return nil
	case found.columnCount != len(operation.Into):
		return sqlerror.New(sqlerror.WrongFetchVariableCount, "Incorrect number of FETCH variables")
	}
	for found.pendingFetchCount++; found.pendingFetchCount > 0; found.pendingFetchCount-- {
		if len(found.rows) == 0 {
			return ErrNoData
		}
		row := found.rows[0]
		found.rows = found.rows[1:]
		if err := i.host.AssignFetchedRow(ctx, operation.Into, row); err != nil {
			return err
		}
	}
	return nil
}

func (i *interpreter) openCursor(ctx *expression.Context, opened *cursor) error {
	current := i.scope
	i.scope, opened.pendingFetchCount = opened.scope, 0
	err := i.host.ReadCursorRows(ctx, opened.query, &opened.CursorRows)
	i.scope, opened.isOpen = current, err == nil
	if err != nil {
		return fmt.Errorf("open cursor: %w", err)
	}
	return nil
}

// convertCursorRow gives row the values and types that MySQL reads from the temporary table of a cursor.
func convertCursorRow(ctx *expression.Context, row []sqlvalue.Value) []sqlvalue.Value {
	for index, value := range row {
		row[index] = sqlvalue.Value{Datum: ctx.ConvertStored(value), Type: value.Type.With(func(t *sqlvalue.Type) {
			t.IsColumn, t.IsFromSubquery, t.IsFromStoredFunction = true, false, false
		})}
	}
	return row
}
