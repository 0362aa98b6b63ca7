package ddl

import (
	"regexp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/lexer"
)

// This file decides how the settings of the session affect the values that a statement computes.

// UsesTimeZone reports whether the result depends on the offsets of the session's time zone at other times than Session.Time.
func (r *Result) UsesTimeZone() bool {
	return r.SetsSchedule || slices.ContainsFunc(r.Change.PutTables, hasLocalTimeConstant) || r.hasOffsetLiteral() || r.Work != nil && r.Work.usesTimeZone()
}

// offsetLiteralPattern matches the end of a date and time with a UTC offset, which is converted to local time.
var offsetLiteralPattern = regexp.MustCompile(`\d[+-]\d\d:\d\d['"]`)

func (r *Result) hasOffsetLiteral() bool {
	return len(r.Change.PutTables) > 0 && offsetLiteralPattern.MatchString(r.BinlogSQL)
}

// hasLocalTimeConstant reports whether the definition may have a constant that is written in local time and stored as an instant.
func hasLocalTimeConstant(table *catalog.Table) bool {
	return slices.ContainsFunc(table.Columns, func(column catalog.Column) bool {
		hasDefault := column.Default != nil && slices.ContainsFunc(column.Default.Value, func(part byte) bool { return part != 0 })
		return column.Type.Kind == catalog.KindTimestamp && (hasDefault || table.Partitioning != nil)
	})
}

func (w *Work) usesTimeZone() bool {
	for columnIndex, source := range w.Columns {
		if source.Expression != "" && w.New.Columns[columnIndex].Type.Kind == catalog.KindTimestamp && !isClockOnly(source.Expression) {
			return true
		}
		if w.mayParseOffset(source.Expression, w.New.Columns[columnIndex].Type.Kind.IsTemporal()) {
			return true
		}
		if !source.Converts {
			continue
		}
		// Text may have an offset.
		to, from := w.New.Columns[columnIndex].Type.Kind, w.Old.Columns[source.ColumnIndex].Type.Kind
		if to == catalog.KindTimestamp || from == catalog.KindTimestamp || to.IsTemporal() && from.IsString() {
			return true
		}
	}
	return slices.ContainsFunc(w.ListExpressions(), func(expression string) bool {
		return w.New.MayDependOnTimeZone(expression) || w.mayParseOffset(expression, false)
	})
}

// temporalConversionPattern matches the expressions that take the date or the time of their argument.
var temporalConversionPattern = regexp.MustCompile(` as (date|time)|\binterval |\b\w*(date|time|timestamp|year|month|week|day|days|hour|minute|extract)\w*\(`)

// mayParseOffset reports whether expression may read a date and time from the text of a column, which may have a UTC offset.
func (w *Work) mayParseOffset(expression string, hasTemporalTarget bool) bool {
	return expression != "" && (hasTemporalTarget || temporalConversionPattern.MatchString(strings.ReplaceAll(expression, "json_extract(", "("))) &&
		slices.ContainsFunc(w.New.Columns, func(input catalog.Column) bool {
			return (input.Type.Kind.IsString() || input.Type.Kind == catalog.KindJSON) && input.MayBeReadBy(expression)
		})
}

// MayUseDate reports whether an expression may convert a TIME, which then gets the date of Session.Time.
func (w *Work) MayUseDate() bool {
	return slices.ContainsFunc(w.ListExpressions(), func(expression string) bool {
		return strings.Contains(expression, "time") || slices.ContainsFunc(w.New.Columns, func(input catalog.Column) bool {
			return input.Type.Kind == catalog.KindTime && input.MayBeReadBy(expression)
		})
	})
}

// isClockOnly reports whether expression is the current time, which needs only the current offset of the zone.
func isClockOnly(expression string) bool { return strings.TrimRight(expression, "(0123456)") == "now" }

// planTimestampConversion repeats what MySQL's table copy does to every TIMESTAMP: an instant in a repeated local hour moves to the
// first occurrence of its local time. A client's statement that needs no named zone keeps the instants, and so does a replica,
// which gets an offset.
func (b *tableBuilder) planTimestampConversion() {
	if !b.isCopied || !b.session.HasOffsetTransitions() {
		return
	}
	if (b.session.isClient() || b.session.replayContext.TimeZone != "") &&
		!hasLocalTimeConstant(b.table) && !offsetLiteralPattern.MatchString(b.result.BinlogSQL) && !b.work.usesTimeZone() {
		return
	}
	for columnIndex, column := range b.table.Columns {
		switch source := &b.work.Columns[columnIndex]; {
		case source.ColumnIndex == NewColumn || !b.table.HasStoredValue(columnIndex):
		case column.Generated != nil:
			source.Expression = column.Generated.Expression
			b.planNullHandling(&column, source)
		case column.Type.Kind == catalog.KindTimestamp:
			source.Converts, b.dependsOnAlgorithm = true, true
		}
	}
}

// checkExpressionSettings refuses to store values that depend on a setting that one of the two servers lacks.
func (b *tableBuilder) checkExpressionSettings() {
	for columnIndex, source := range b.work.Columns {
		if source.IsVirtual {
			continue
		}
		name := b.table.Columns[columnIndex].Name
		for c := lexer.NewCursor(source.Expression, lexer.Mode{}); c.Token.Kind != lexer.End; c.Advance() {
			switch {
			case b.session.HasLocalizedTimeNames && slices.ContainsFunc([]string{"monthname", "dayname", "date_format", "from_unixtime"}, c.Token.Is):
				b.work.RowError = sqlerror.NewUnsupported("computing column %s with another lc_time_names than en_US", name)
			case !b.session.isClient() || b.session.IsTemporary:
			case b.session.OverridesDivisionScale && c.Token.Is("/"):
				b.work.RowError = sqlerror.NewUnsupported("computing column %s with the session's div_precision_increment, which a binlog cannot carry", name)
			case b.session.OverridesWeekFormat && catalog.ExtractsWeek(source.Expression):
				b.work.RowError = sqlerror.NewUnsupported("computing column %s with the session's default_week_format, which a binlog cannot carry", name)
			case b.session.OverridesEncryptionMode && (c.Token.Is("aes_encrypt") || c.Token.Is("aes_decrypt")):
				b.work.RowError = sqlerror.NewUnsupported("computing column %s with the session's block_encryption_mode, which a binlog cannot carry", name)
			}
		}
	}
}
