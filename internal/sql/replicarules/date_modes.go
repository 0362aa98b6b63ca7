package replicarules

import (
	"bytes"
	"reflect"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// MySQL caches two decisions in each open table, so the logged sql_mode does not control them: STR_TO_DATE keeps the date modes of the
// session that opened the table, and the first evaluation of a copied date column decides whether copies are validated.

// dependsOnTableCache reports whether the old source may compute another value for row than the session did. Its table was opened
// in the session's mode, in the global one, or for the row of another session, which may allow zero and invalid dates.
func (r *Rules) dependsOnTableCache(table *catalog.Table, dependencies *ddl.RowDependencies, row rowcodec.Row) bool {
	for columnIndex, inputIndex := range dependencies.DateCopies {
		if row[inputIndex] != nil && !bytes.Equal(row[columnIndex], row[inputIndex]) {
			return true
		}
	}
	return len(dependencies.DateParsers) > 0 && r.parsesOtherDates(table, dependencies, row, r.getGlobalMode(), sqlvalue.Mode{}, sqlvalue.Mode{AllowInvalidDates: true})
}

// parsesOtherDates reports whether dependencies.DateParsers have other values in one of modes than in the session's.
func (r *Rules) parsesOtherDates(table *catalog.Table, dependencies *ddl.RowDependencies, row rowcodec.Row, modes ...sqlvalue.Mode) bool {
	expected := r.evaluateDateParsers(table, dependencies, row, r.settings.Mode)
	return slices.ContainsFunc(modes, func(mode sqlvalue.Mode) bool {
		return !reflect.DeepEqual(r.evaluateDateParsers(table, dependencies, row, mode), expected)
	})
}

// evaluateDateParsers returns the values of dependencies.DateParsers under the date modes of dateModes. A failed expression is NULL.
func (r *Rules) evaluateDateParsers(table *catalog.Table, dependencies *ddl.RowDependencies, row rowcodec.Row, dateModes sqlvalue.Mode) []sqlvalue.Datum {
	mode := r.settings.Mode
	mode.NoZeroDate, mode.NoZeroInDate, mode.AllowInvalidDates = dateModes.NoZeroDate, dateModes.NoZeroInDate, dateModes.AllowInvalidDates
	ctx := r.beginEvaluation(r.settings.TimeZone, mode)
	defer ctx.Memory.Reset()
	values := make([]sqlvalue.Datum, len(dependencies.DateParsers))
	for i, text := range dependencies.DateParsers {
		if parser, err := r.evaluator.CompileExpression(ctx, table, text); err == nil {
			values[i], _, _ = parser.Evaluate(ctx, row)
		}
	}
	return values
}

func (r *Rules) getGlobalMode() sqlvalue.Mode {
	if text := r.host.GetGlobalSQLMode(); text != r.globalModeText {
		r.globalModeText, r.globalMode = text, sqlvalue.ParseMode(text)
	}
	return r.globalMode
}

// selectLoggedMode omits the zero-date modes that only the session has, unless an image needs them. A replica that opens the table
// for this row then still parses the zero dates of other sessions. An absent image is nil.
func (r *Rules) selectLoggedMode(table *catalog.Table, dependencies *ddl.RowDependencies, images ...rowcodec.Row) string {
	mode := r.settings.Mode
	if len(dependencies.DateParsers) == 0 || !mode.NoZeroDate && !mode.NoZeroInDate {
		return r.loggedMode
	}
	global := r.getGlobalMode()
	mode.NoZeroDate, mode.NoZeroInDate = false, false
	if global.NoZeroDate || global.NoZeroInDate || slices.ContainsFunc(images, func(row rowcodec.Row) bool {
		return row != nil && !r.reproducesRowInMode(table, row, r.settings.TimeZone, mode)
	}) {
		return r.loggedMode
	}
	return ddl.RemoveModes(r.loggedMode, "NO_ZERO_DATE", "NO_ZERO_IN_DATE")
}
