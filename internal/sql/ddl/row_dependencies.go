package ddl

import (
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// RowDependencies tells what, besides its images, decides how a MySQL replica applies a row of one table. A replica evaluates
// the generated columns, checks and functional indexes again.
type RowDependencies struct {
	HasExpressions bool
	// EvaluatesBeforeImage is true if a replica finds a row, or its index entry, by generated values that it computes again.
	EvaluatesBeforeImage bool
	// MayExceedPage is false if every row and its undo records fit in InnoDB's smallest page.
	MayExceedPage    bool
	ConvertsTimeZone bool
	IsInsertOnly     bool
	// FindsRowByGeneratedValue is true if a replica stops unless it computes the generated values of the before image.
	FindsRowByGeneratedValue bool
	// DateParsers are the expressions with STR_TO_DATE that decide a stored value, a key or a check.
	DateParsers []string
	// DateCopies maps the position of each generated column that only repeats a DATE or DATETIME column of its type to the position of that column.
	DateCopies map[int]int

	table *catalog.Table
	undo  *undoLayout
	// namedZones are the arguments of CONVERT_TZ that need time zone tables.
	namedZones []string
	// These ignore the virtual columns that nothing stored is derived from.
	divides, extractsWeek, usesEncryption bool
}

// FindRowDependencies analyzes the definition of table.
func FindRowDependencies(table *catalog.Table) *RowDependencies {
	d := &RowDependencies{table: table, DateCopies: map[int]int{}, MayExceedPage: table.HasTransactionalEngine() && measureRecord(table, nil) >= getRecordSizeLimit(minPageSize)}
	d.undo = newUndoLayout(table)
	d.MayExceedPage = d.MayExceedPage || d.undo != nil
	expressions := listEnforcedExpressions(table)
	d.HasExpressions, d.IsInsertOnly = len(expressions) > 0, table.Engine == "ARCHIVE"
	for columnIndex, column := range table.Columns {
		d.HasExpressions = d.HasExpressions || column.Generated != nil
		isInKey := table.HasRowID() || column.IsVirtual() || table.Primary.HasColumn(columnIndex)
		d.EvaluatesBeforeImage = d.EvaluatesBeforeImage || column.Generated != nil && table.HasStoredValue(columnIndex) && isInKey
		if column.Generated == nil || !table.HasStoredValue(columnIndex) {
			continue
		}
		d.FindsRowByGeneratedValue = d.FindsRowByGeneratedValue || table.HasRowID() || table.Primary.HasColumn(columnIndex)
		if inputIndex := findCopiedDate(table, &column); inputIndex >= 0 && table.HasStoredValue(inputIndex) {
			d.DateCopies[columnIndex] = inputIndex
		}
	}
	d.addExpressions(expressions)
	return d
}

// findCopiedDate returns -1 unless the expression of generated is a DATE or DATETIME column of the same type.
func findCopiedDate(table *catalog.Table, generated *catalog.Column) int {
	if kind := generated.Type.Kind; kind != catalog.KindDate && kind != catalog.KindDateTime {
		return -1
	}
	return slices.IndexFunc(table.Columns, func(input catalog.Column) bool {
		return strings.EqualFold(generated.Generated.Expression, catalog.QuoteIdentifier(input.Name)) && input.Type.Equal(&generated.Type)
	})
}

func (d *RowDependencies) addExpressions(expressions []string) {
	for _, expression := range expressions {
		for c, convertsZone := lexer.NewCursor(expression, lexer.Mode{}), false; c.Token.Kind != lexer.End; convertsZone = c.Advance().Is("convert_tz") || convertsZone {
			name := c.Token.Unquote(lexer.Mode{})
			if !convertsZone || c.Token.Kind != lexer.String || strings.EqualFold(name, "SYSTEM") {
				continue
			}
			if _, isZone := sqlvalue.ParseTimeZone(name); isZone {
				d.namedZones = append(d.namedZones, name)
			}
		}
		if hasTokens(expression, "str_to_date") {
			d.DateParsers = append(d.DateParsers, expression)
		}
		d.ConvertsTimeZone = d.ConvertsTimeZone || hasTokens(expression, "convert_tz")
		d.usesEncryption = d.usesEncryption || hasTokens(expression, "aes_encrypt") || hasTokens(expression, "aes_decrypt")
		d.divides, d.extractsWeek = d.divides || hasTokens(expression, "/"), d.extractsWeek || catalog.ExtractsWeek(expression)
	}
}

// UsesUnloggedSettings reports whether a stored value may depend on div_precision_increment, default_week_format or block_encryption_mode.
func (d *RowDependencies) UsesUnloggedSettings() bool {
	return d.divides || d.extractsWeek || d.usesEncryption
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
	for columnIndex, column := range slices.Backward(table.Columns) {
		if column.Generated != nil && (table.HasStoredValue(columnIndex) || slices.ContainsFunc(expressions, column.MayBeReadBy)) {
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

// FormatZoneOffset returns the offset of instant as a value of time_zone.
func FormatZoneOffset(instant time.Time) string { return instant.Format("-07:00") }
