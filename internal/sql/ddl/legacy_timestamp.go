package ddl

import (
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

// applyLegacyTimestampDefault gives the first TIMESTAMP column automatic values, and later ones the zero date. A first column
// that the statement does not define gets only ON UPDATE.
func (b *tableBuilder) applyLegacyTimestampDefault() {
	if !b.session.LegacyTimestampDefaults || b.session.Origin == OriginDefinition {
		return
	}
	isFirst := true
	for i := range b.table.Columns {
		switch column := &b.table.Columns[i]; {
		case !isRequiredTimestamp(column) || column.Default != nil:
		case b.definitions[i] == nil:
			column.OnUpdateCurrentTimestamp = column.OnUpdateCurrentTimestamp || isFirst && b.sources[i] != NewColumn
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
			(column.Default == nil && !column.OnUpdateCurrentTimestamp || getExpression(column) != "") {
			p.validateImplicitZeroTimestamp(column)
		}
	}
}

func (p *planner) validateImplicitZeroTimestamp(column *catalog.Column) {
	if p.session.isClient() && p.session.GetConversionMode().NoZeroDate {
		p.failInvalidDefault(column)
	}
}
