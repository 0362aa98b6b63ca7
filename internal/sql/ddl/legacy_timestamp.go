package ddl

import (
	"reflect"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl/syntax"
	"github.com/transload/transload/internal/types/rowcodec"
)

// This file has the effects of explicit_defaults_for_timestamp=OFF on a table's definition.

func (b *tableBuilder) isLegacyTimestamp(definition *syntax.Column) bool {
	return b.session.LegacyTimestampDefaults && b.session.Origin != OriginDefinition && definition != nil &&
		definition.Type.Kind == catalog.KindTimestamp && !definition.IsNull
}

func isRequiredTimestamp(column *catalog.Column) bool {
	return column.Type.Kind == catalog.KindTimestamp && !column.Nullable && column.Generated == nil
}

func hasAutomaticValue(column *catalog.Column) bool {
	return column.OnUpdateCurrentTimestamp || column.HasHiddenDefault
}

// redefinesColumns is false for the forms of ALTER TABLE for which MySQL builds no new definition, such as DISABLE KEYS.
func (b *tableBuilder) redefinesColumns() bool {
	change := b.change
	if change.PartitionChange != nil {
		return !slices.Contains([]string{"analyze", "check", "exchange", "repair", "truncate"}, change.PartitionChange.Verb)
	}
	return b.isCreate() || change.Algorithm == "COPY" ||
		!reflect.DeepEqual(change, &syntax.TableChange{Algorithm: change.Algorithm, ForbidsLock: change.ForbidsLock})
}

// ColumnName identifies a column of a table.
type ColumnName struct{ QualifiedTableName, Name string }

// findPromotableTimestamp returns the first TIMESTAMP column if it is NOT NULL, is retained unchanged and gets no value by itself, or else nil.
func (b *tableBuilder) findPromotableTimestamp() *catalog.Column {
	i := slices.IndexFunc(b.table.Columns, func(column catalog.Column) bool { return column.Type.Kind == catalog.KindTimestamp })
	if i < 0 || b.definitions[i] != nil || b.sources[i] == NewColumn {
		return nil
	}
	if column := &b.table.Columns[i]; isRequiredTimestamp(column) && column.Default == nil && !hasAutomaticValue(column) {
		return column
	}
	return nil
}

// applyLegacyTimestampDefault gives the first TIMESTAMP column automatic values, and later ones the zero date. A first column
// that the statement does not define gets ON UPDATE and a hidden default.
func (b *tableBuilder) applyLegacyTimestampDefault() {
	if b.session.Origin == OriginDefinition || !b.redefinesColumns() {
		return
	}
	promotable := b.findPromotableTimestamp()
	if !b.session.LegacyTimestampDefaults {
		// MySQL logs the variable only with a statement that defines a TIMESTAMP.
		if promotable != nil && !slices.ContainsFunc(b.change.Columns, func(c *syntax.Column) bool { return c.Type.Kind == catalog.KindTimestamp }) {
			b.result.PromotableTimestamp = &ColumnName{b.table.QualifiedName(), promotable.Name}
		}
		return
	}
	if promotable != nil {
		promotable.OnUpdateCurrentTimestamp, promotable.HasHiddenDefault = true, true
	}
	isFirst := true
	for i := range b.table.Columns {
		switch column := &b.table.Columns[i]; {
		case !isRequiredTimestamp(column) || column.Default != nil || b.definitions[i] == nil:
		case isFirst && !column.OnUpdateCurrentTimestamp:
			column.Default, column.OnUpdateCurrentTimestamp = &catalog.Default{CurrentTimestamp: true}, true
		default:
			column.Default = &catalog.Default{Value: rowcodec.AppendZero(nil, &column.Type)}
			b.validateImplicitZeroTimestamp(column)
		}
		isFirst = isFirst && b.table.Columns[i].Type.Kind != catalog.KindTimestamp
	}
	b.validateLegacyTimestamps(b.table)
}

// validateLegacyTimestamps checks the TIMESTAMP NOT NULL columns that have neither a constant default nor an automatic value.
func (p *planner) validateLegacyTimestamps(table *catalog.Table) {
	for i := range table.Columns {
		column := &table.Columns[i]
		if p.session.LegacyTimestampDefaults && isRequiredTimestamp(column) &&
			(column.Default == nil && !hasAutomaticValue(column) || getExpression(column) != "") {
			p.validateImplicitZeroTimestamp(column)
		}
	}
}

func (p *planner) validateImplicitZeroTimestamp(column *catalog.Column) {
	if p.session.isClient() && p.session.GetConversionMode().NoZeroDate {
		p.failInvalidDefault(column)
	}
}
