package engine

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/dml"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/rowcodec"
)

// ComputeVirtualColumn implements executor.Session. As in MySQL, the expression may warn or fail, whereas the conversion of its
// result to the type of the column is silent.
func (s *Session) ComputeVirtualColumn(ctx *expression.Context, table *catalog.Table, columnIndex int, row rowcodec.Row) (_ rowcodec.Value, err error) {
	column, compiled := &table.Columns[columnIndex], s.getCompiledTable(table)
	if compiled.virtualColumns[columnIndex] == nil {
		generated, err := s.compileRowExpression(ctx, table, column.Generated.Expression)
		if err != nil {
			return nil, err
		}
		compiled.virtualColumns[columnIndex] = generated.ConvertForColumn(column)
	}
	value, t, err := compiled.virtualColumns[columnIndex].Evaluate(ctx, row)
	if value == nil || err != nil {
		if now := dml.ReplaceNullTimestamp(ctx, column, nil); now != nil {
			return now, err
		}
		return rowcodec.GetImplicitDefault(column), err
	}
	reportWarning := s.values.ReportWarning
	defer func() { s.values.ReportWarning = reportWarning }()
	s.values.ReportWarning = nil
	return expression.Store(ctx, expression.Destination{Column: column, RowNumber: s.values.RowNumber}, value, t)
}

func (h writeHost) ComputeVirtualColumns(ctx *expression.Context, table *catalog.Table, row rowcodec.Row) (err error) {
	engine, columnIndexes := h.session.engine, h.session.getCompiledTable(table).computedOnRead
	// As in a scan, a cell that an earlier release has computed must not be used.
	if stale := engine.findStaleKeys(engine.config.Pipeline.Machine().State(), table); len(stale.columnIndexes) > 0 {
		columnIndexes = slices.Concat(columnIndexes, stale.columnIndexes)
		slices.Sort(columnIndexes)
		columnIndexes = slices.Compact(columnIndexes)
	}
	for _, columnIndex := range columnIndexes {
		if row[columnIndex], err = h.session.ComputeVirtualColumn(ctx, table, columnIndex, row); err != nil {
			return err
		}
	}
	return nil
}
