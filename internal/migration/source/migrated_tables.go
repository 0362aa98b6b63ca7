package source

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
)

// MemoryEngine is the engine whose tables a restart empties.
const MemoryEngine = "MEMORY"

// ListMigratedDatabases returns the databases of selection that the source has.
func ListMigratedDatabases(ctx context.Context, conn *Conn, selection Selection) ([]string, error) {
	databases, err := conn.ListDatabases(ctx, nil)
	return slices.DeleteFunc(databases, func(name string) bool { return !selection.IncludesDatabase(name) }), err
}

// ReadNontransactionalEngines returns the engine of each migrated table that the source keeps outside InnoDB. The catalog
// may name another, because the binlog omits default_storage_engine.
func ReadNontransactionalEngines(ctx context.Context, conn *Conn, selection Selection) (map[ddl.Name]string, error) {
	if !conn.Profile().HasStorageEngines {
		return nil, nil
	}
	databases, err := ListMigratedDatabases(ctx, conn, selection)
	if err != nil || len(databases) == 0 {
		return nil, err
	}
	rows, err := conn.Query(ctx, "SELECT TABLE_SCHEMA, TABLE_NAME, ENGINE FROM information_schema.TABLES "+
		"WHERE ENGINE <> 'InnoDB' AND TABLE_SCHEMA IN ("+FormatStringList(databases)+")")
	engines := map[ddl.Name]string{}
	for _, row := range rows {
		if name := (ddl.Name{Database: row[0], Name: row[1]}); selection.IncludesTable(name) {
			engines[name] = row[2]
		}
	}
	return engines, err
}

// OpenTables makes the source open each table of names, in one round trip for each batch.
func OpenTables(ctx context.Context, conn *Conn, names []ddl.Name) error {
	// A batch about fits the server's receive window. If that stays closed for retransmissionTimeout, the kernel ends the connection.
	const tablesPerBatch = 1000
	for batch := range slices.Chunk(names, tablesPerBatch) {
		if err := openTableBatch(ctx, conn, batch); err != nil {
			return err
		}
	}
	return nil
}

func openTableBatch(ctx context.Context, conn *Conn, names []ddl.Name) error {
	const tablesPerQuery = 50
	var selects []string
	for _, name := range names {
		selects = append(selects, "SELECT 1 FROM "+catalog.QuoteQualifiedName(name.Database, name.Name)+" WHERE 0")
	}
	var queries []string
	for chunk := range slices.Chunk(selects, tablesPerQuery) {
		queries = append(queries, strings.Join(chunk, " UNION ALL "))
	}
	_, err := conn.QueryAll(ctx, queries)
	if isDateModeError(err) { // Query allows more dates only for the tables that need that.
		for _, query := range selects {
			if _, err = conn.Query(ctx, query); err != nil {
				break
			}
		}
	}
	if GetErrorNumber(err) == sqlerror.NoSuchTable {
		return fmt.Errorf("the stream has not applied the last DDL (%s): %w", err.Error(), ErrRetry)
	}
	return err
}
