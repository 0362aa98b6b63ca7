package stream

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/confirm"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// MySQL copies a table for OPTIMIZE TABLE or index DDL under conditions that the binlog does not all show, such as old_alter_table.
// A copy stores each value again: outside the strict modes an invalid date becomes zero, a TIMESTAMP in the hour that the
// session's zone repeats moves by that hour, and generated columns are computed anew. The rows with such values are ambiguous.

var copyInference = confirm.Inference{Reason: "a statement for which MySQL may have copied the table", AffectsAllColumns: true}

// copyingClauses has a word of each clause for which MySQL may copy a table without the ALGORITHM that the cluster assumes.
var copyingClauses = strings.Fields("index key unique fulltext spatial constraint check foreign copy force engine by modify change convert row_format " +
	"reorganize rebuild coalesce partitioning")

// recordAlteredTable precedes the execution of a statement.
func (r *resolver) recordAlteredTable(ctx context.Context, classified *statement.Classified) error {
	classification := classified.Classification
	if r.rows.unconfirmed == nil || !classified.IsDDL() ||
		classification.Object != ddl.ObjectIndex && (classification.Object != ddl.ObjectTable || classification.Action != ddl.ActionAlter) {
		return nil
	}
	words := statement.ListUnqualifiedNames(classified.SQL, classified.Mode)
	table := r.rows.catalog.Table(classification.Targets[0].Database, classification.Targets[0].Name)
	if table == nil || !statement.ContainsAny(words, copyingClauses) {
		return nil
	}
	return r.recordTableCopy(ctx, classified, table, slices.Contains(words, "copy"))
}

// recordOptimizedTable is called for each table of OPTIMIZE TABLE.
func (r *resolver) recordOptimizedTable(ctx context.Context, classified *statement.Classified, name ddl.Name) error {
	table := r.rows.catalog.Table(name.Database, name.Name)
	if r.rows.unconfirmed == nil || table == nil || table.IsInvalid() {
		return nil
	}
	isCopied := slices.ContainsFunc(table.ListUserIndexes(), func(index *catalog.Index) bool { return index.Kind == catalog.IndexFullText })
	hasStoredColumn := slices.ContainsFunc(table.Columns, func(column catalog.Column) bool { return column.Generated != nil && column.Generated.Stored })
	if isCopied && hasStoredColumn || classified.TimeZone != "" && statement.MayStoreLocalTimes(table) {
		return newReplayFailure(table, errors.New("OPTIMIZE TABLE may have computed its stored columns again, under settings of its own"))
	}
	return r.recordTableCopy(ctx, classified, table, isCopied || hasStoredColumn || slices.ContainsFunc(table.Indexes, table.IsIndexOnExpression))
}

// recordTableCopy adds records to the next commit, which is that of the statement.
func (r *resolver) recordTableCopy(ctx context.Context, classified *statement.Classified, table *catalog.Table, needsComparison bool) error {
	if table.IsInvalid() || !r.options.IncludesTable(ddl.GetTableName(table)) {
		return nil
	}
	mayChange, err := r.newCopyPredicate(ctx, classified, table)
	if err != nil || mayChange == nil && !needsComparison {
		return err
	}
	if err := r.drain(ctx); err != nil {
		return err
	}
	recorder := r.rows.unconfirmed
	if recorder.BeginTransaction(); needsComparison {
		recorder.AddTable(table)
		recorder.CommitTransaction()
	}
	if mayChange == nil {
		return nil
	}
	r.refreshView()
	var row rowcodec.Row
	lower, upper := rowcodec.IndexBounds(table.Primary.ID)
	err = visitRange(r.rows.view, lower, upper, func(entry storage.Iterator) (err error) {
		if row, err = rowcodec.DecodeRow(row, table, entry.Value()); err != nil || !mayChange(row) {
			return cmp.Or(err, ctx.Err())
		}
		if recorder.AddRow(table, row, copyInference); recorder.HasComparison(table) {
			return newReplayFailure(table, errors.New("MySQL may have copied the table, and changed dates or times that cannot be looked up"))
		}
		return nil
	})
	if err == nil {
		recorder.MarkAmbiguous()
		recorder.CommitTransaction()
	}
	return err
}

// newCopyPredicate returns a function that is true for each row of table that a copy by the statement may change, or nil for none.
func (r *resolver) newCopyPredicate(ctx context.Context, classified *statement.Classified, table *catalog.Table) (func(rowcodec.Row) bool, error) {
	// The binlog has the time zone only if the statement has used it.
	zone := time.UTC
	if slices.ContainsFunc(table.Columns, func(column catalog.Column) bool { return column.Type.Kind == catalog.KindTimestamp }) {
		var err error
		if zone, err = r.getTimeZone(ctx, classified.TimeZone); err != nil {
			return nil, err
		}
	}
	_, firstTransition := time.Unix(0, 0).In(zone).ZoneBounds()
	isStrict := strings.Contains(classified.Session.SQLMode, "STRICT_") && table.HasTransactionalEngine()
	var columnIndexes []int
	for columnIndex := range table.Columns {
		kind := table.Columns[columnIndex].Type.Kind
		if table.HasStoredValue(columnIndex) &&
			(kind == catalog.KindTimestamp && !firstTransition.IsZero() || (kind == catalog.KindDate || kind == catalog.KindDateTime) && !isStrict) {
			columnIndexes = append(columnIndexes, columnIndex)
		}
	}
	if len(columnIndexes) == 0 {
		return nil, nil
	}
	return func(row rowcodec.Row) bool {
		return slices.ContainsFunc(columnIndexes, func(columnIndex int) bool {
			if row[columnIndex] == nil {
				return false
			}
			t := &table.Columns[columnIndex].Type
			value := rowcodec.DecodeDateTime(t, row[columnIndex])
			return !value.IsZero() && (!value.IsValidDate() || t.Kind == catalog.KindTimestamp && hasRepeatedLocalTime(value.ToTime(time.UTC).In(zone)))
		})
	}, nil
}

// hasRepeatedLocalTime reports whether another instant has the local time of instant.
func hasRepeatedLocalTime(instant time.Time) bool {
	getOffset := func(t time.Time) time.Duration {
		_, seconds := t.Zone()
		return time.Duration(seconds) * time.Second
	}
	start, end := instant.ZoneBounds()
	return !start.IsZero() && instant.Sub(start) < getOffset(start.Add(-time.Second))-getOffset(instant) ||
		!end.IsZero() && end.Sub(instant) <= getOffset(instant)-getOffset(end)
}
