package load

import (
	"context"
	"time"

	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// readRows is RangeQuery.Read, except that an indexed virtual column that depends on the time zone has its value in the source's global
// zone, as in the rows that applications write. The query itself runs in UTC.
func (c *copier) readRows(ctx context.Context, rangeQuery *scan.RangeQuery, visit func(key []byte, row rowcodec.Row) error) error {
	table := rangeQuery.Table
	var positions []int
	for position := range table.Columns {
		if table.HasStoredValue(position) && table.IsComputedOnRead(position) {
			positions = append(positions, position)
		}
	}
	if len(positions) == 0 || c.options.Evaluator == nil {
		return rangeQuery.Read(ctx, visit)
	}
	zone, err := c.getGlobalTimeZone()
	if err != nil {
		return err
	}
	if sqlvalue.IsUTC(zone) {
		return rangeQuery.Read(ctx, visit)
	}
	positions = table.AddVirtualInputs(positions)
	expressions := make([]func(rowcodec.Row) (rowcodec.Value, error), len(positions))
	for i, position := range positions {
		column, session := &table.Columns[position], ddl.Session{Origin: ddl.OriginStream, Database: table.Database, TimeZone: zone}
		if expressions[i], err = c.options.Evaluator.Compile(ctx, session, table, column.Generated.Expression, column); err != nil {
			// No client can write a table with such an expression.
			return rangeQuery.Read(ctx, visit)
		}
	}
	return rangeQuery.Read(ctx, func(key []byte, row rowcodec.Row) error {
		for i, position := range positions {
			// A row on which the expression fails keeps the source's value.
			if value, err := expressions[i](row); err == nil && (value != nil || table.Columns[position].Nullable) {
				row[position] = value
			}
		}
		return visit(key, row)
	})
}

// readGlobalTimeZone returns UTC for a zone that the cluster does not adopt.
func readGlobalTimeZone(ctx context.Context, config source.Config) (*time.Location, error) {
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	settings, err := conn.ReadSettings(ctx)
	zone, _ := sqlvalue.ParseTimeZone(settings["time_zone"])
	return zone, err
}
