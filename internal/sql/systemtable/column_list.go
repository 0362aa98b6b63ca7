package systemtable

import (
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// ParseColumnList returns the schema of a system table or listing. names is separated by commas. A name that ends with # is
// an unsigned integer, with - a signed one, with @ a DATETIME, with % a binary string, and with = case-sensitive text. Any other one
// is text that ignores case.
func ParseColumnList(tableName, names string) []binder.Column {
	var schema []binder.Column
	caseSensitive, caseInsensitive := catalog.CollationUTF8MB3Binary, catalog.CollationUTF8MB3General
	if tableName == "" {
		// A listing may hold definitions with any character.
		caseSensitive, caseInsensitive = catalog.CollationUTF8MB4Binary, catalog.CollationDefault
	}
	for name := range strings.SplitSeq(names, ",") {
		column := binder.Column{Name: trimColumnMarker(name), IsNullable: true, Table: tableName}
		switch name[len(name)-1] {
		case '#':
			column.Type = sqlvalue.TypeUnsigned
		case '-':
			column.Type = sqlvalue.TypeSigned
		case '@':
			column.Type = sqlvalue.NewTemporal(catalog.KindDateTime, 0)
		case '%':
			column.Type = expression.GetTextType(catalog.CollationBinary, sqlvalue.CoercibilityImplicit)
		case '=':
			column.Type = expression.GetTextType(caseSensitive, sqlvalue.CoercibilityImplicit)
		default:
			column.Type = expression.GetTextType(caseInsensitive, sqlvalue.CoercibilityImplicit)
		}
		schema = append(schema, column)
	}
	return schema
}

func trimColumnMarker(name string) string { return strings.Trim(name, "#-@%= \n\t") }
