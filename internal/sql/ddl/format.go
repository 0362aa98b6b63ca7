package ddl

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/scalar"
)

// FormatCreateTableIn returns the text of SHOW CREATE TABLE in a session whose time zone is zone.
// nextAutoIncrement is the table's counter plus one.
func FormatCreateTableIn(table *catalog.Table, nextAutoIncrement uint64, zone *time.Location) string {
	kind := "TABLE"
	if table.IsTemporary() {
		kind = "TEMPORARY TABLE"
	}
	return "CREATE " + kind + " " + catalog.QuoteIdentifier(table.Name) + formatDefinition(table, nextAutoIncrement, zone)
}

func formatDefinition(table *catalog.Table, nextAutoIncrement uint64, zone *time.Location) string {
	var lines []string
	for columnIndex := range table.Columns {
		lines = append(lines, formatColumn(table, &table.Columns[columnIndex], zone))
	}
	for _, index := range table.ListUserIndexes() {
		lines = append(lines, formatIndex(table, index))
	}
	for _, foreignKey := range table.ForeignKeys {
		lines = append(lines, FormatForeignKey(table, foreignKey))
	}
	for _, check := range table.Checks {
		line := "CONSTRAINT " + catalog.QuoteIdentifier(check.Name) + " CHECK (" + check.Expression + ")"
		lines = append(lines, line+formatIf(!check.Enforced, " /*!80016 NOT ENFORCED */"))
	}
	return " (\n  " + strings.Join(lines, ",\n  ") + "\n)" + formatOptions(table, nextAutoIncrement) + formatPartitioning(table)
}

func formatIf(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}

func showsCollation(collation catalog.Collation) bool {
	return !collation.IsDefault() || collation == catalog.CollationDefault
}

func formatColumn(table *catalog.Table, column *catalog.Column, zone *time.Location) string {
	t := &column.Type
	text := catalog.QuoteIdentifier(column.Name) + " " + t.String()
	if t.Kind.IsText() || t.Kind.HasLabels() {
		text += formatIf(t.Collation != table.Collation || column.HasExplicitCollation, " CHARACTER SET "+t.Collation.CharsetName())
		text += formatIf(!t.Collation.IsDefault() || column.HasExplicitCollation ||
			(t.Collation == catalog.CollationDefault && table.Collation != catalog.CollationDefault), " COLLATE "+t.Collation.Name())
	}
	if generated := column.Generated; generated != nil {
		text += " GENERATED ALWAYS AS (" + generated.Expression + ") " + cmp.Or(formatIf(generated.Stored, "STORED"), "VIRTUAL")
	}
	text += formatIf(!column.Nullable, " NOT NULL") + formatIf(column.Nullable && t.Kind == catalog.KindTimestamp, " NULL")
	if column.SRID != nil {
		text += fmt.Sprintf(" /*!80003 SRID %d */", *column.SRID)
	}
	if value := formatDefault(column, zone); value != "" {
		text += " DEFAULT " + value
	}
	return text + formatIf(column.OnUpdateCurrentTimestamp, " ON UPDATE "+FormatCurrentTimestamp(t)) +
		formatIf(column.AutoIncrement, " AUTO_INCREMENT") + formatIf(column.Invisible, " /*!80023 INVISIBLE */") +
		formatIf(column.Comment != "", " COMMENT "+catalog.QuoteString(column.Comment))
}

// FormatCurrentTimestamp returns CURRENT_TIMESTAMP with the precision of t.
func FormatCurrentTimestamp(t *catalog.Type) string {
	return "CURRENT_TIMESTAMP" + formatIf(t.Scale > 0, "("+strconv.Itoa(t.Scale)+")")
}

func formatDefault(column *catalog.Column, zone *time.Location) string {
	t := &column.Type
	switch {
	case column.Default == nil:
		return ""
	case column.Default.Expression != "":
		return "(" + column.Default.Expression + ")"
	case column.Default.CurrentTimestamp:
		return FormatCurrentTimestamp(t)
	case column.Default.IsNull():
		return formatIf(t.Kind != catalog.KindText && t.Kind != catalog.KindBlob, "NULL")
	}
	value := column.Default.Value
	if t.Kind == catalog.KindBit {
		return "b'" + strconv.FormatUint(rowcodec.DecodeUint(t, value), 2) + "'"
	}
	text, _ := rowcodec.AppendText(nil, t, value)
	if t.Kind == catalog.KindTimestamp && zone != nil {
		if d := rowcodec.DecodeDateTime(t, value); !d.IsZero() {
			text = scalar.NewDateTime(d.ToTime(time.UTC).In(zone)).AppendDateTimeText(nil, t.Scale)
		}
	}
	converted, isExact := rowcodec.Transcode(nil, catalog.CollationUTF8MB3General, cmp.Or(t.Collation, catalog.CollationDefault), text)
	if !isExact || !utf8.Valid(converted) {
		return fmt.Sprintf("0x%X", text)
	}
	return catalog.QuoteString(string(converted))
}

func formatIndex(table *catalog.Table, index *catalog.Index) string {
	text := "KEY " + catalog.QuoteIdentifier(index.Name)
	switch {
	case isPrimaryKey(index):
		text = "PRIMARY KEY"
	case index.Unique:
		text = "UNIQUE " + text
	case index.Kind == catalog.IndexFullText:
		text = "FULLTEXT " + text
	case index.Kind == catalog.IndexSpatial:
		text = "SPATIAL " + text
	}
	parts := make([]string, len(index.Parts))
	for i, part := range index.Parts {
		if parts[i] = "(" + part.Expression + ")"; part.Expression == "" {
			parts[i] = catalog.QuoteIdentifier(table.Columns[part.Column].Name)
		}
		parts[i] += formatIf(part.PrefixLength > 0, "("+strconv.Itoa(part.PrefixLength)+")") + formatIf(part.Descending, " DESC")
	}
	return text + " (" + strings.Join(parts, ",") + ")" + formatIf(index.UsingBTree, " USING BTREE") +
		formatIf(index.KeyBlockSize > 0, " KEY_BLOCK_SIZE="+strconv.Itoa(index.KeyBlockSize)) +
		formatIf(index.Comment != "", " COMMENT "+catalog.QuoteString(index.Comment)) + formatIf(index.Invisible, " /*!80000 INVISIBLE */") +
		formatIf(index.Parser != "", " /*!50100 WITH PARSER "+catalog.QuoteIdentifier(index.Parser)+" */ ")
}

// FormatForeignKey returns the clause of SHOW CREATE TABLE, which errors 1451 and 1452 also quote.
func FormatForeignKey(table *catalog.Table, foreignKey *catalog.ForeignKey) string {
	names := make([]string, len(foreignKey.Columns))
	for i, columnIndex := range foreignKey.Columns {
		names[i] = table.Columns[columnIndex].Name
	}
	return "CONSTRAINT " + catalog.QuoteIdentifier(foreignKey.Name) + " FOREIGN KEY (" + catalog.JoinIdentifiers(names, ", ") + ") REFERENCES " +
		formatIf(foreignKey.ReferencedDatabase != table.Database, catalog.QuoteIdentifier(foreignKey.ReferencedDatabase)+".") +
		catalog.QuoteIdentifier(foreignKey.ReferencedTable) + " (" + catalog.JoinIdentifiers(foreignKey.ReferencedColumns, ", ") + ")" +
		formatIf(foreignKey.OnDelete != catalog.ActionNoAction, " ON DELETE "+foreignKey.OnDelete.String()) +
		formatIf(foreignKey.OnUpdate != catalog.ActionNoAction, " ON UPDATE "+foreignKey.OnUpdate.String())
}

func formatOptions(table *catalog.Table, nextAutoIncrement uint64) string {
	text := " ENGINE=" + cmp.Or(table.Engine, innoDB) +
		formatIf(nextAutoIncrement > 1 && table.FindAutoIncrementColumn() >= 0, " AUTO_INCREMENT="+strconv.FormatUint(nextAutoIncrement, 10)) +
		" DEFAULT CHARSET=" + table.Collation.CharsetName() + formatIf(showsCollation(table.Collation), " COLLATE="+table.Collation.Name())
	for _, option := range table.Options {
		if option.Name == "TABLESPACE" {
			text = " /*!50100 TABLESPACE " + option.Value + " */" + text
		} else {
			text += " " + option.Name + "=" + option.Value
		}
	}
	return text + formatIf(table.Comment != "", " COMMENT="+catalog.QuoteString(table.Comment))
}
