package systemtable

import (
	"embed"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// This file has the system tables that describe the server instead of the catalog.

// ListDefinitions describes the columns of systemTables. It omits the database mysql, whose tables mysqldump would try to dump.
var ListDefinitions = sync.OnceValue(func() (tables []*catalog.Table) {
	for _, databaseName := range []string{binder.InformationSchema, "performance_schema"} {
		for _, name := range slices.Sorted(maps.Keys(systemTables[databaseName])) {
			table := &catalog.Table{Database: databaseName, Name: generic.IfElse(databaseName == binder.InformationSchema, strings.ToUpper(name), name)}
			for marked := range strings.SplitSeq(systemTables[databaseName][name].columns, ",") {
				t := catalog.Type{Kind: catalog.KindText, Length: catalog.BlobLength, Collation: catalog.CollationUTF8MB3General}
				if strings.HasSuffix(marked, "#") || strings.HasSuffix(marked, "-") {
					t = catalog.Type{Kind: catalog.KindBigInt, Unsigned: strings.HasSuffix(marked, "#")}
				} else if strings.HasSuffix(marked, "@") {
					t = catalog.Type{Kind: catalog.KindDateTime}
				}
				table.Columns = append(table.Columns, catalog.Column{Name: trimColumnMarker(marked), Type: t, Nullable: true})
			}
			tables = append(tables, table)
		}
	}
	return tables
})

func describeSystemTable(l *listing, table *catalog.Table) {
	l.add("def", table.Database, table.Name, "SYSTEM VIEW", nil, 10, nil, 0, 0, 0, 0, 0, 0, nil, definitionTime, nil, nil, nil, nil, "", "")
}

func listEngines(*expression.Context, *source) ([]expression.Row, error) {
	rows := []expression.Row{{"InnoDB", "DEFAULT", "Supports transactions, row-level locking, and foreign keys", "YES", "NO", "YES"}}
	for _, name := range []string{"MyISAM", "MEMORY", "ARCHIVE", "CSV"} {
		rows = append(rows, expression.Row{name, "YES", "Stored like InnoDB, without foreign keys", "YES", "NO", "YES"})
	}
	return rows, nil
}

// listCollations describes each supported collation.
func listCollations(describe func(*listing, catalog.Collation)) func(*expression.Context, *source) ([]expression.Row, error) {
	const maxCollationID = 323
	return func(*expression.Context, *source) ([]expression.Row, error) {
		var l listing
		for collation := catalog.Collation(1); collation <= maxCollationID; collation++ {
			if collation.IsSupported() {
				describe(&l, collation)
			}
		}
		return l.rows, nil
	}
}

func describeCollation(l *listing, collation catalog.Collation) {
	l.add(collation.Name(), collation.CharsetName(), int(collation), generic.IfElse(collation.IsDefault(), "Yes", ""), "Yes",
		getSortLength(collation), generic.IfElse(collation.PadsSpace(), "PAD SPACE", "NO PAD"))
}

func describeCharacterSet(l *listing, collation catalog.Collation) {
	if !collation.IsDefault() {
		return
	}
	for _, row := range readReferenceTable("character_sets") {
		if row[0] == collation.CharsetName() {
			l.add(row[0], collation.Name(), row[1], collation.MaxBytesPerCharacter())
		}
	}
}

// getSortLength returns the factor by which MySQL sizes the sort key of a string.
func getSortLength(collation catalog.Collation) int {
	name := collation.Name()
	isSimple := strings.HasSuffix(name, "_bin") || strings.Contains(name, "_general_") || strings.Contains(name, "_tolower_")
	switch {
	case isSimple || !strings.HasPrefix(name, "utf") && !strings.HasPrefix(name, "ucs2"):
		return generic.IfElse(name == "latin1_german2_ci", 2, 1)
	case strings.Contains(name, "_0900_"):
		return generic.IfElse(strings.HasSuffix(name, "_ks"), 24, 0)
	}
	return 8
}

// referenceTables has constant tables of MySQL 8.4's information_schema, with the spatial reference systems that are supported.
//
//go:embed reference
var referenceTables embed.FS

func readReferenceTable(name string) (rows []expression.Row) {
	content, _ := referenceTables.ReadFile("reference/" + name + ".tsv")
	for line := range strings.Lines(string(content)) {
		var row expression.Row
		for field := range strings.SplitSeq(strings.TrimRight(line, "\r\n"), "\t") {
			row = append(row, generic.IfElse[sqlvalue.Datum](field == "NULL", nil, field))
		}
		rows = append(rows, row)
	}
	return rows
}

// newReferenceTable takes columns in the form of ParseColumnList.
func newReferenceTable(name, columns string) systemTableDefinition {
	return systemTableDefinition{columns, func(*expression.Context, *source) ([]expression.Row, error) {
		rows := readReferenceTable(name)
		for i, column := range ParseColumnList(name, columns) {
			for _, row := range rows {
				if text, isText := row[i].(string); isText && column.Type.IsNumber() {
					row[i], _ = strconv.Atoi(text)
				}
			}
		}
		return rows, nil
	}}
}

// listNoRows is for the tables about features that do not exist here.
func listNoRows(*expression.Context, *source) ([]expression.Row, error) { return nil, nil }
