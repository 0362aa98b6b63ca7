package stream

import (
	"context"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
)

// hasSourcePromotedTimestamp reports whether the source shows result.PromotableTimestamp with ON UPDATE and without a default.
// That may be the effect of a later statement, which is harmless: the stream's rows have all values, and the definitions converge.
func (r *resolver) hasSourcePromotedTimestamp(ctx context.Context, result *ddl.Result) (bool, error) {
	const nameIndex, defaultIndex, extraIndex = 0, 4, 5
	column := result.PromotableTimestamp
	if column == nil || r.server.isCluster || r.options.Progress.skipsSourceChecks() {
		return false, nil
	}
	conn, err := r.connectToSource(ctx)
	if err != nil {
		return false, err
	}
	rows, err := conn.Query(ctx, "SHOW COLUMNS FROM "+column.QualifiedTableName)
	if number := source.GetErrorNumber(err); number == sqlerror.NoSuchTable || number == sqlerror.UnknownDatabase {
		return false, nil
	}
	return slices.ContainsFunc(rows, func(row []string) bool {
		return catalog.EqualNames(row[nameIndex], column.Name) && row[defaultIndex] == "" && strings.Contains(row[extraIndex], "on update")
	}), err
}
