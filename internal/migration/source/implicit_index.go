package source

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
)

// ListIndexColumns returns the column names of each index of a table, by index name.
func (c *Conn) ListIndexColumns(ctx context.Context, qualifiedName string) (map[string][]string, error) {
	const indexNameField, columnNameField = 2, 4
	rows, err := c.Query(ctx, "SHOW INDEX FROM "+qualifiedName)
	columns := map[string][]string{}
	for _, row := range rows {
		columns[row[indexNameField]] = append(columns[row[indexNameField]], row[columnNameField])
	}
	return columns, err
}

// ListPartColumns returns the names of the columns of index.
func ListPartColumns(table *catalog.Table, index *catalog.Index) (names []string) {
	for _, part := range index.Parts {
		names = append(names, table.Columns[part.Column].Name)
	}
	return names
}

// MarkImplicitIndexes replaces each of tables that has a foreign key with a copy in which the indexes that the source
// created by itself are implicit. It leaves a table that the source refuses to probe, as it does for a FULLTEXT index
// or an account without CREATE TEMPORARY TABLES. c must not be in a transaction.
func (c *Conn) MarkImplicitIndexes(ctx context.Context, tables []*catalog.Table) error {
	for index, table := range tables {
		if !c.profile.ShowsImplicitIndexes || len(table.ForeignKeys) == 0 || len(ddl.ListPossiblyImplicitIndexes(table)) == 0 {
			continue
		}
		if names, err := c.probeImplicitIndexes(ctx, table); err == nil {
			tables[index] = ddl.MarkImplicitIndexes(table, names)
		} else if GetErrorNumber(err) == 0 {
			return err
		}
	}
	return nil
}

// probeImplicitIndexes duplicates each candidate in an empty temporary copy of table. MySQL then drops the implicit ones.
// In row format, none of this reaches the binlog.
func (c *Conn) probeImplicitIndexes(ctx context.Context, table *catalog.Table) (names []string, err error) {
	probe := catalog.QuoteQualifiedName(table.Database, "transload_index_probe")
	if err := c.Execute(ctx, "CREATE TEMPORARY TABLE "+probe+" LIKE "+table.QualifiedName()); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, c.Execute(ctx, "DROP TEMPORARY TABLE "+probe)) }()
	candidates := ddl.ListPossiblyImplicitIndexes(table)
	var clauses []string
	for number, index := range candidates {
		clauses = append(clauses, fmt.Sprintf("ADD INDEX transload_probe_%d (%s)", number, catalog.JoinIdentifiers(ListPartColumns(table, index), ", ")))
	}
	if err := c.Execute(ctx, "ALTER TABLE "+probe+" "+strings.Join(clauses, ", ")); err != nil {
		return nil, err
	}
	remaining, err := c.ListIndexColumns(ctx, probe)
	for _, index := range candidates {
		if remaining[index.Name] == nil {
			names = append(names, index.Name)
		}
	}
	return names, err
}
