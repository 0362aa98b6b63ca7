package ddl

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/types/rowcodec"
)

// RowDependencies tells what, besides its images, decides how a MySQL replica applies a row of one table. A replica evaluates
// the generated columns, checks and functional indexes again.
type RowDependencies struct {
	HasExpressions bool
	// MayExceedPage is false if every row fits in InnoDB's smallest page.
	MayExceedPage bool
	IsInsertOnly  bool

	table *catalog.Table
	// timestampInputs has the positions of the TIMESTAMP columns that an expression reads.
	timestampInputs []int
	// convertsOtherTimes is true if an expression needs the zone's offset at other instants than those of timestampInputs.
	convertsOtherTimes bool
	// divides and extractsWeek ignore the virtual columns that nothing stored is derived from.
	divides, extractsWeek bool
}

// FindRowDependencies analyzes the definition of table.
func FindRowDependencies(table *catalog.Table) *RowDependencies {
	d := &RowDependencies{table: table, MayExceedPage: table.HasTransactionalEngine() && measureRecord(table, nil) >= getRecordSizeLimit(minPageSize)}
	expressions := listEnforcedExpressions(table)
	d.HasExpressions, d.IsInsertOnly = len(expressions) > 0, table.Engine == "ARCHIVE"
	for position, column := range table.Columns {
		d.HasExpressions = d.HasExpressions || column.Generated != nil
		if column.Type.Kind != catalog.KindTimestamp {
			continue
		}
		d.convertsOtherTimes = d.convertsOtherTimes || column.Generated != nil && slices.Contains(expressions, column.Generated.Expression)
		if slices.ContainsFunc(expressions, column.MayBeReadBy) {
			d.timestampInputs = append(d.timestampInputs, position)
		}
	}
	for _, expression := range expressions {
		for _, position := range d.timestampInputs {
			// This form reads the instant itself.
			expression = strings.ReplaceAll(expression, "unix_timestamp("+catalog.QuoteIdentifier(table.Columns[position].Name)+")", "0")
		}
		d.convertsOtherTimes = d.convertsOtherTimes || hasTokens(expression, "from_unixtime") || hasTokens(expression, "unix_timestamp")
		d.divides, d.extractsWeek = d.divides || hasTokens(expression, "/"), d.extractsWeek || catalog.ExtractsWeek(expression)
	}
	return d
}

// listEnforcedExpressions returns the expressions of table that decide a stored value, a key or a check.
func listEnforcedExpressions(table *catalog.Table) (expressions []string) {
	for _, check := range table.Checks {
		if check.Enforced {
			expressions = append(expressions, check.Expression)
		}
	}
	for _, index := range table.ListUserIndexes() {
		for _, part := range index.Parts {
			if part.Expression != "" {
				expressions = append(expressions, part.Expression)
			}
		}
	}
	for position, column := range slices.Backward(table.Columns) {
		if column.Generated != nil && (table.HasStoredValue(position) || slices.ContainsFunc(expressions, column.MayBeReadBy)) {
			expressions = append(expressions, column.Generated.Expression)
		}
	}
	return expressions
}

func hasTokens(expression string, words ...string) bool {
	for c := lexer.NewCursor(expression, lexer.Mode{}); c.Token.Kind != lexer.End; c.Advance() {
		if c.Accept(words...) {
			return true
		}
	}
	return false
}

// FormatTimeZone returns the time_zone under which a replica computes the same values as a session in zone. It names the zone only if no offset
// is equivalent, because a replica without time zone tables stops at a name. An absent image is nil.
func (d *RowDependencies) FormatTimeZone(zone *time.Location, images ...rowcodec.Row) string {
	if !hasOffsetTransitions(zone) {
		return FormatZoneOffset(time.Unix(0, 0).In(zone))
	}
	if d.convertsOtherTimes {
		return zone.String()
	}
	var commonOffset string
	for _, row := range images {
		for _, position := range d.timestampInputs {
			if row == nil || row[position] == nil {
				continue
			}
			value := rowcodec.DecodeDateTime(&d.table.Columns[position].Type, row[position])
			if value.IsZero() {
				continue
			}
			offset := FormatZoneOffset(value.ToTime(time.UTC).In(zone))
			if commonOffset != "" && offset != commonOffset {
				return zone.String()
			}
			commonOffset = offset
		}
	}
	return cmp.Or(commonOffset, "+00:00")
}

// FormatZoneOffset returns the offset of instant as a value of time_zone.
func FormatZoneOffset(instant time.Time) string { return instant.Format("-07:00") }
