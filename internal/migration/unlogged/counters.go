package unlogged

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/ddl"
)

// MinProvenTableCount is the number of counters below which reading them all is as fast as a counterProof.
const MinProvenTableCount = 100

// Counters has the next AUTO_INCREMENT value of each table.
type Counters struct {
	// lock is nil before LockInstruments.
	lock   *instrumentLock
	proof  counterProof
	byName map[ddl.Name]sourceCounter
}

type sourceCounter struct {
	// table is the catalog's entry from before the reading. Logged DDL replaces it.
	table     *catalog.Table
	nextValue uint64
}

// Update reads the AUTO_INCREMENT values of the tables of schema that may have changed since the last call, and returns the
// number of tables that it had to open. conn must have executed source.DisableStatisticsCache.
func (c *Counters) Update(ctx context.Context, conn *source.Conn, selection source.Selection, schema *catalog.Catalog) (readCount int, err error) {
	tables := slices.DeleteFunc(schema.AllTables(), func(table *catalog.Table) bool {
		return table.FindAutoIncrementColumn() < 0 || table.IsInvalid() || !selection.IncludesDatabase(table.Database)
	})
	latest := Counters{lock: c.lock, byName: make(map[ddl.Name]sourceCounter, len(tables))}
	if len(tables) >= MinProvenTableCount && conn.Profile().HasActivityStatistics && !conn.Profile().LacksPerformanceSchema {
		if latest.proof, err = readCounterProof(ctx, conn, c.proof, c.lock); err != nil {
			return 0, err
		}
	}
	var changed, uncounted []ddl.Name
	for _, table := range tables {
		name := ddl.GetTableName(table)
		counter := c.byName[name]
		if counter.table != table || !latest.proof.isUnchangedSince(c.proof, name) {
			counter, changed = sourceCounter{table: table}, append(changed, name)
		} else if latest.proof.mayHaveUncountedChange(c.proof, name) {
			uncounted = append(uncounted, name)
		}
		latest.byName[name] = counter
	}
	if err := latest.readValues(ctx, conn, changed, uncounted); err != nil {
		return 0, err
	}
	*c = latest
	return len(changed), nil
}

// readValues needs two round trips. It does not open the tables of uncounted, which takes ten times as long as the reading.
// Those that have just changed are in InnoDB's dictionary cache, and the others keep their earlier value.
func (c *Counters) readValues(ctx context.Context, conn *source.Conn, changed, uncounted []ddl.Name) error {
	names := slices.Concat(changed, uncounted)
	// MySQL looks up one name in an index, and scans the database's tables for a list.
	const maxLookupCount = 100
	tablesPerQuery := 1
	if len(names) > maxLookupCount {
		tablesPerQuery = 5000
	}
	// information_schema.tables shows the last used value instead of the next one for a table that is not in InnoDB's dictionary cache.
	if conn.Profile().ShowsStaleCounters {
		closed := slices.DeleteFunc(slices.Clone(changed), func(name ddl.Name) bool { return c.proof.openTables[name] })
		if err := source.OpenTables(ctx, conn, closed); err != nil {
			return err
		}
		c.proof.addOwnAccesses(closed)
	}
	byDatabase := map[string][]string{}
	for _, name := range names {
		byDatabase[name.Database] = append(byDatabase[name.Database], name.Name)
	}
	var queries []string
	for database, tables := range byDatabase {
		for chunk := range slices.Chunk(tables, tablesPerQuery) {
			queries = append(queries, "SELECT table_schema, table_name, auto_increment FROM information_schema.tables WHERE table_schema = "+
				catalog.QuoteString(database)+" AND table_name IN ("+source.FormatStringList(chunk)+")")
		}
	}
	rowSets, err := conn.QueryAll(ctx, queries)
	for _, row := range slices.Concat(rowSets...) {
		name := ddl.Name{Database: row[0], Name: row[1]}
		if counter, exists := c.byName[name]; exists && row[2] != "" {
			nextValue, err := strconv.ParseUint(row[2], 10, 64)
			if err != nil {
				return fmt.Errorf("AUTO_INCREMENT of %s.%s: %w", row[0], row[1], err)
			}
			counter.nextValue = max(counter.nextValue, nextValue)
			c.byName[name] = counter
		}
	}
	return err
}

// ReadNextValues returns the next AUTO_INCREMENT value of each of names, or 0. conn must have executed source.DisableStatisticsCache.
func ReadNextValues(ctx context.Context, conn *source.Conn, names []ddl.Name) ([]uint64, error) {
	counters := Counters{byName: make(map[ddl.Name]sourceCounter, len(names))}
	for _, name := range names {
		counters.byName[name] = sourceCounter{}
	}
	err := counters.readValues(ctx, conn, names, nil)
	values := make([]uint64, len(names))
	for index, name := range names {
		values[index] = counters.byName[name].nextValue
	}
	return values, err
}
