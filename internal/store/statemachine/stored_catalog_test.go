package statemachine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

func TestRestartsChangeNeitherAnIncrementalCatalogNorItsStoredBytes(t *testing.T) {
	var machines [2]*statemachine.Machine
	disks := [2]vfs.FS{vfs.NewMem(), vfs.NewMem()}
	reopenMachine := func(index int) {
		if machines[index] != nil {
			require.NoError(t, machines[index].Close())
		}
		machine, err := statemachine.Open("/state", statemachine.Options{FS: disks[index], MemoryBudget: 1 << 20})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, machine.Close()) })
		machines[index] = machine
	}
	reopenMachine(0)
	reopenMachine(1)
	random := rand.New(rand.NewPCG(1, 1))
	for version := range uint64(150) {
		id := 2 + 2*random.Uint32N(8)
		table := &catalog.Table{
			ID: id, Database: "d", Name: fmt.Sprint(id + random.Uint32N(2)), Primary: &catalog.Index{ID: id + 1},
			ForeignKeys: []*catalog.ForeignKey{{ReferencedDatabase: "d", ReferencedTable: fmt.Sprint(random.IntN(4))}},
		}
		trigger := &catalog.Object{Kind: catalog.ObjectTrigger, Database: "d", Name: fmt.Sprint(random.IntN(4)), Table: table.Name}
		change := &catalog.Change{BaseVersion: version, DropTables: []uint32{id}, DropObjects: []catalog.ObjectKey{trigger.Key()}}
		if random.IntN(4) > 0 {
			change = &catalog.Change{BaseVersion: version, PutDatabases: []*catalog.Database{{Name: "d"}}, PutTables: []*catalog.Table{table}, PutObjects: []*catalog.Object{trigger}}
		}
		data, err := logentry.AppendHeader([]byte{logentry.IncrementalCatalogFormatVersion}, &logentry.Transaction{Catalog: change})
		require.NoError(t, err)
		if random.IntN(30) == 0 {
			data[0] = logentry.FirstFormatVersion
		}
		var hashes [2]statemachine.Hash
		for i, machine := range machines {
			require.NoError(t, machine.Apply([]logentry.Entry{{Index: version + 1, Term: 1, Data: logentry.AppendBody(data, nil, nil)}}))
			view := machine.View()
			hashes[i], err = view.ComputeHash(t.Context())
			view.Close()
			require.NoError(t, err)
		}
		require.Equal(t, hashes[0], hashes[1])
		require.Less(t, hashes[0].KeyCount, int64(20))
		reopenMachine(1)
		// Decoding builds the lookups from nothing, so it also checks their incremental maintenance.
		encoded, err := machines[0].State().Catalog.AppendBinary(nil)
		require.NoError(t, err)
		expected, err := catalog.DecodeCatalog(encoded)
		require.NoError(t, err)
		require.Equal(t, version+1, expected.Version)
		require.Equal(t, expected, machines[1].State().Catalog)
	}
}
