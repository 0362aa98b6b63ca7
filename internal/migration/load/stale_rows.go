package load

import (
	"context"
	"reflect"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

// A table that is copied again keeps its primary index, whose rows outside the copied ranges are then stale: they belong to no position.
// A chunk writes only the rows that differ from those. The secondary indexes are new, and get the entries of all rows of a chunk. So the
// stream, which reads only copied keys, cannot reach a stale row. See journal/resynchronization.md.

// EncodeResynchronization returns the write that makes a load without a position keep the rows of the present tables.
func EncodeResynchronization() logentry.RecordWrite { return encodeStage(stageResynchronize) }

// keepStaleRows gives table, which no other goroutine has yet, the primary index of previous if the rows of that are valid in it. previous may be nil.
func (l *loader) keepStaleRows(table, previous *catalog.Table) (isKept bool) {
	if previous == nil || !scan.IsOrdered(table) || !table.HasTransactionalEngine() || !l.epoch.SupportsFeature(logentry.FeatureResynchronization) ||
		previous.Primary.Kind != table.Primary.Kind || !reflect.DeepEqual(previous.Primary.Parts, table.Primary.Parts) ||
		!slices.EqualFunc(previous.Columns, table.Columns, func(a, b catalog.Column) bool { return a.Name == b.Name && reflect.DeepEqual(a.Type, b.Type) }) {
		return false
	}
	table.Primary.ID, table.CellColumns = previous.Primary.ID, previous.CellColumns
	for columnIndex := range table.Columns {
		table.Columns[columnIndex].Backfill = previous.Columns[columnIndex].Backfill
	}
	return true
}

// keepAllStaleRows changes the definitions of change, which replaces the tables of current, and returns the primary indexes that they keep.
// Those tables also keep their IDs, so that a batch of change drops no rows that a later one needs.
func (l *loader) keepAllStaleRows(change *catalog.Change, current *catalog.Catalog) map[uint32]bool {
	keptIndexIDs, keptTableIDs := map[uint32]bool{}, map[uint32]bool{}
	for index, planned := range change.PutTables {
		if previous := current.Table(planned.Database, planned.Name); l.keepStaleRows(planned, previous) {
			table := *planned
			table.ID, table.Version = previous.ID, previous.Version+1
			change.PutTables[index], keptIndexIDs[table.Primary.ID], keptTableIDs[table.ID] = &table, true, true
		}
	}
	change.DropTables = slices.DeleteFunc(change.DropTables, func(id uint32) bool { return keptTableIDs[id] })
	return keptIndexIDs
}

// dropAbsentDatabases returns current without the loaded databases that names lacks, which must be empty.
func dropAbsentDatabases(state *statemachine.State, current *catalog.Catalog, names []string) (*catalog.Catalog, error) {
	change := &catalog.Change{BaseVersion: current.Version}
	for _, database := range current.Databases() {
		if isLoaded(state, database.Name) && !slices.Contains(names, database.Name) {
			change.DropDatabases = append(change.DropDatabases, database.Name)
		}
	}
	return current.Apply(change)
}

// readRows visits each row of rangeQuery, and each stale row in its range.
func (c *copier) readRows(ctx context.Context, rangeQuery *scan.RangeQuery, visit func(scan.RowPair) error) error {
	if !c.staleIndexIDs[rangeQuery.Table.Primary.ID] {
		return rangeQuery.Read(ctx, func(key []byte, row rowcodec.Row) error { return visit(scan.RowPair{Key: key, Source: row}) })
	}
	// Only discardTable changes stale rows, and no chunk that was planned before it commits.
	view := c.epoch.Machine().View()
	defer view.Close()
	return c.changes.Read(ctx, rangeQuery, view, visit)
}

// replaceStaleRow also removes the large cells of the stored row.
func (c *chunk) replaceStaleRow(write logentry.Write) (err error) {
	if c.releaseWriter == nil {
		if c.replacingRows, c.releaseWriter, err = c.epoch.Machine().NewRowWriter(c.sortedRows); err != nil {
			return err
		}
	}
	if write.Delete {
		return c.replacingRows.Delete(write.Key)
	}
	return c.replacingRows.Set(write.Key, write.Value)
}

// listStaleIndexIDs returns the primary indexes of tables that have stale rows.
func listStaleIndexIDs(state *statemachine.State, tables []*catalog.Table) (map[uint32]bool, error) {
	ids := map[uint32]bool{}
	for _, table := range tables {
		record, err := readTableRecord(state, table)
		if err != nil {
			return nil, err
		}
		ids[table.Primary.ID] = record.HasStaleRows
	}
	return ids, nil
}
