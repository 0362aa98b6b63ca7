package executor

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
)

// Origin is the table column that a result column shows unchanged.
type Origin struct {
	// Table is nil for a computed column.
	Table *catalog.Table
	Index int
}

// Type returns the column's type, or nil for a computed column.
func (o Origin) Type() *catalog.Type {
	if o.Table == nil {
		return nil
	}
	return &o.Table.Columns[o.Index].Type
}

// Query is a planned statement that returns rows.
type Query struct {
	Root    Operator
	Columns []expression.ColumnID
	// Direct is nil unless the query streams the rows of one table. It then gives the position in State.DirectRow of each result column
	// that is not decoded, and no table for the others.
	Direct []Origin
	// HasLimit says that the outermost query has a LIMIT clause.
	HasLimit      bool
	RegisterCount int
}

// Run calls visit for each row, which is valid until the next one. It returns FOUND_ROWS(): the rows up to the end of the outermost
// LIMIT including its offset, or all rows if countsAllRows.
func (q *Query) Run(ctx *expression.Context, countsAllRows bool, visit func(row expression.Row) error) (foundRowCount int64, err error) {
	ctx.AllocateRegisters(q.RegisterCount + len(q.Columns))
	row := ctx.Registers[q.RegisterCount:q.RegisterCount]
	emit := func() error {
		foundRowCount++
		return visit(ctx.AppendRegisters(row, q.Columns))
	}
	if limit, isLimit := q.Root.(*Limit); isLimit && q.HasLimit {
		return limit.countRows(ctx, countsAllRows, emit)
	}
	err = q.Root.Run(ctx, emit)
	return foundRowCount, err
}

// RunBuffered reads all rows of input before it emits the first, so that a statement never reads its own writes. Rows that do not fit
// in memory wait on disk. emit may change the registers.
func RunBuffered(ctx *expression.Context, input Operator, saved expression.ColumnSet, emit func() error) error {
	// The sort is stable, so rows without keys keep their order.
	rows := rowSorter{saved: saved, limit: noSortLimit}
	defer rows.close(ctx)
	if err := input.Run(ctx, func() error { return rows.add(ctx, nil) }); err != nil {
		return err
	}
	return rows.emitRows(ctx, emit)
}

// RunInPasses is RunBuffered that emits all rows once for each of passCount passes.
func RunInPasses(ctx *expression.Context, input Operator, saved expression.ColumnSet, passCount int, emit func(passIndex int) error) error {
	rows, rowCount, emittedCount := rowSorter{saved: saved, limit: noSortLimit}, 0, 0
	defer rows.close(ctx)
	if err := input.Run(ctx, func() (err error) {
		rowCount++
		for passIndex := 0; passIndex < passCount && err == nil; passIndex++ {
			err = rows.add(ctx, []byte{byte(passIndex)})
		}
		return err
	}); err != nil {
		return err
	}
	return rows.emitRows(ctx, func() error {
		emittedCount++
		return emit((emittedCount - 1) / rowCount)
	})
}
