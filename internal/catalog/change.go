package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// ErrVersionMismatch means that a Change was planned against another version of the catalog.
var ErrVersionMismatch = errors.New("catalog version mismatch")

// Change is the difference between two consecutive catalogs. Drops apply before puts, and a put
// replaces the entry with the same name (databases), ID (tables) or key (objects).
type Change struct {
	// BaseVersion is the Version of the only catalog that the change applies to.
	BaseVersion uint64
	// LastID raises Catalog.LastID; it covers every ID that the change introduces.
	LastID uint32 `json:",omitempty"`

	DropDatabases []string    `json:",omitempty"`
	DropTables    []uint32    `json:",omitempty"`
	DropObjects   []ObjectKey `json:",omitempty"`
	PutDatabases  []*Database `json:",omitempty"`
	PutTables     []*Table    `json:",omitempty"`
	PutObjects    []*Object   `json:",omitempty"`

	// ReserveIDs and ReleaseIDs edit Catalog.ReservedIDs. A released ID that no table uses is retired.
	ReserveIDs []uint32 `json:",omitempty"`
	ReleaseIDs []uint32 `json:",omitempty"`
	// ReservationTerm, unless zero, replaces Catalog.ReservationTerm.
	ReservationTerm uint64 `json:",omitempty"`
	// NameCase, unless nil, replaces Catalog.NameCase.
	NameCase *NameCase `json:",omitempty"`
}

// Apply returns the catalog after change. It does not modify c.
func (c *Catalog) Apply(change *Change) (*Catalog, error) {
	if change.BaseVersion != c.Version {
		return nil, fmt.Errorf("%w: change has base version %d, catalog has version %d", ErrVersionMismatch, change.BaseVersion, c.Version)
	}
	next := new(*c)
	next.Version, next.LastID = c.Version+1, max(c.LastID, change.LastID)
	next.ReservedIDs, next.ReservationTerm = nil, cmp.Or(change.ReservationTerm, c.ReservationTerm)
	next.NameCase = *cmp.Or(change.NameCase, &c.NameCase)
	for _, id := range slices.Concat(c.ReservedIDs, change.ReserveIDs) {
		if !slices.Contains(change.ReleaseIDs, id) {
			next.ReservedIDs = append(next.ReservedIDs, id)
		}
	}
	for _, name := range change.DropDatabases {
		next.databases.deleteKey(&c.databases, name)
	}
	for _, id := range change.DropTables {
		next.tables.deleteKey(&c.tables, id)
	}
	for _, key := range change.DropObjects {
		next.objects.deleteKey(&c.objects, key)
	}
	for _, database := range change.PutDatabases {
		next.databases.setValue(&c.databases, database.Name, database)
	}
	for _, table := range change.PutTables {
		if err := validateTable(table); err != nil {
			return nil, fmt.Errorf("table %s: %w", table.QualifiedName(), err)
		}
		next.tables.setValue(&c.tables, table.ID, table)
		next.LastID = max(next.LastID, table.ID, slices.Max(table.listStorageIDs()))
	}
	for _, object := range change.PutObjects {
		next.objects.setValue(&c.objects, object.Key(), object)
	}
	next.updateTriggerLookup(c)
	validated := c
	if len(change.DropDatabases) > 0 {
		validated = New()
	}
	if err := cmp.Or(next.validateDatabases(validated), next.updateTableLookups(c)); err != nil {
		return nil, err
	}
	return next, nil
}

// AddPendingTable returns c with a table that is not committed yet, under the same Version. table may be nil.
func (c *Catalog) AddPendingTable(table *Table) (*Catalog, error) {
	if table == nil {
		return c, nil
	}
	next, err := c.Apply(&Change{BaseVersion: c.Version, PutTables: []*Table{table}})
	if err == nil {
		next.Version = c.Version
	}
	return next, err
}

// PlanDropTables returns the change that drops tables and their triggers.
func (c *Catalog) PlanDropTables(tables []*Table) *Change {
	change := &Change{BaseVersion: c.Version}
	for _, table := range tables {
		change.DropTables = append(change.DropTables, table.ID)
		for _, trigger := range c.Triggers(table) {
			change.DropObjects = append(change.DropObjects, trigger.Key())
		}
	}
	return change
}

// ListRetiredIDs returns, in ascending order, the index and counter IDs that c uses and that the
// catalog after change does not. Their entries and counters are deleted with the change.
func (c *Catalog) ListRetiredIDs(change *Change) []uint32 {
	retired := map[uint32]bool{}
	for _, id := range change.ReleaseIDs {
		retired[id] = slices.Contains(c.ReservedIDs, id)
	}
	replacedTableIDs := slices.Clone(change.DropTables)
	for _, table := range change.PutTables {
		replacedTableIDs = append(replacedTableIDs, table.ID)
	}
	for _, tableID := range replacedTableIDs {
		if table := c.TableByID(tableID); table != nil {
			for _, id := range table.listStorageIDs() {
				retired[id] = true
			}
		}
	}
	for _, table := range change.PutTables {
		for _, id := range table.listStorageIDs() {
			delete(retired, id)
		}
	}
	maps.DeleteFunc(retired, func(id uint32, isRetired bool) bool { return id == 0 || !isRetired })
	return slices.Sorted(maps.Keys(retired))
}

func (t *Table) listStorageIDs() []uint32 {
	ids := []uint32{t.AutoIncrementCounterID}
	for _, index := range t.ListStoredIndexes() {
		ids = append(ids, index.ID)
	}
	return ids
}

// validateTable checks the invariants that the row and key codecs index slices by.
func validateTable(table *Table) error {
	if table.Primary == nil {
		return errors.New("primary index is missing")
	}
	indexes := slices.DeleteFunc(slices.Clone(table.CellColumns), func(ordinal int) bool { return ordinal == DroppedColumn })
	if table.CellColumns != nil && len(indexes) != len(table.Columns) {
		return fmt.Errorf("%d cells store %d columns", len(indexes), len(table.Columns))
	}
	for _, index := range table.ListStoredIndexes() {
		if index == nil {
			return errors.New("index definition is missing")
		}
		for _, part := range index.Parts {
			indexes = append(indexes, part.Column)
		}
	}
	for _, foreignKey := range table.ForeignKeys {
		if foreignKey == nil {
			return errors.New("foreign key definition is missing")
		}
		indexes = append(indexes, foreignKey.Columns...)
	}
	for _, ordinal := range indexes {
		if ordinal < 0 || ordinal >= len(table.Columns) {
			return fmt.Errorf("column position %d is outside the %d columns", ordinal, len(table.Columns))
		}
	}
	return nil
}
