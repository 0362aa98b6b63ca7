package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
)

func newTable(id uint32, name string) *catalog.Table {
	return &catalog.Table{
		ID: id, Database: "d", Name: name, Primary: &catalog.Index{ID: id + 1, Parts: []catalog.IndexPart{{Column: 0}}}, AutoIncrementCounterID: id + 2,
		Columns: []catalog.Column{{Name: "empty", Backfill: []byte{}, Default: &catalog.Default{Value: []byte{}}}, {Name: "null", Default: &catalog.Default{}}},
	}
}

func newCatalog(t testing.TB) *catalog.Catalog {
	child := newTable(20, "child")
	child.ForeignKeys = []*catalog.ForeignKey{{Name: "f", Columns: []int{1}, ReferencedDatabase: "d", ReferencedTable: "parent"}}
	c, err := catalog.New().Apply(&catalog.Change{
		PutDatabases: []*catalog.Database{{Name: "d"}}, PutTables: []*catalog.Table{newTable(10, "parent"), child},
		PutObjects: []*catalog.Object{{Kind: catalog.ObjectTrigger, Database: "d", Name: "T", Table: "child"}},
		LastID:     31, ReserveIDs: []uint32{30, 31}, ReservationTerm: 4,
	})
	require.NoError(t, err)
	return c
}

func TestCatalogSurvivesEncoding(t *testing.T) {
	expected := newCatalog(t)
	encoded, err := expected.AppendBinary(nil)
	require.NoError(t, err)
	actual, err := catalog.DecodeCatalog(encoded)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Equal(t, "child", actual.ReferencingForeignKeys(actual.Table("d", "parent"))[0].Child.Name)
	require.NotNil(t, actual.Object(catalog.ObjectTrigger, "d", "t"))
	for i := range encoded {
		encoded[i] ^= 1
		_, err := catalog.DecodeCatalog(encoded)
		require.Error(t, err, "bit flip in byte %d", i)
		encoded[i] ^= 1
	}
}

func TestApplyLeavesItsReceiverUnchanged(t *testing.T) {
	before := newCatalog(t)
	change := &catalog.Change{BaseVersion: 1, LastID: 31, DropTables: []uint32{10}}
	after, err := before.Apply(change)
	require.NoError(t, err)
	require.Nil(t, after.Table("d", "parent"))
	require.Equal(t, newCatalog(t), before)
	require.Equal(t, change.DropTables, catalog.Diff(before, after).DropTables)
	_, err = after.Apply(change)
	require.ErrorIs(t, err, catalog.ErrVersionMismatch)
}

func TestApplyRejectsInconsistentChanges(t *testing.T) {
	outside := newTable(40, "outside")
	outside.Primary.Parts[0].Column = 2
	for _, change := range []catalog.Change{
		{DropDatabases: []string{"d"}}, {PutTables: []*catalog.Table{newTable(40, "parent")}}, {PutTables: []*catalog.Table{outside}},
	} {
		change.BaseVersion = 1
		_, err := newCatalog(t).Apply(&change)
		require.Error(t, err)
	}
}

func TestRetiredIDsExcludeThoseStillInUse(t *testing.T) {
	rebuilt := newTable(10, "renamed")
	rebuilt.Primary.ID = 30
	// Releasing the ID of a live index, as after an unknown outcome, must not retire it.
	change := &catalog.Change{PutTables: []*catalog.Table{rebuilt}, ReleaseIDs: []uint32{30, 31, 21}}
	require.Equal(t, []uint32{11, 31}, newCatalog(t).ListRetiredIDs(change))
}
