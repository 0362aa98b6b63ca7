package statemachine

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

func newServerGTID(serverIndex int, number uint64) gtid.GTID {
	return gtid.GTID{Source: gtid.Source{UUID: [16]byte{byte(serverIndex >> 8), byte(serverIndex)}}, Number: number}
}

func buildGTIDSet(serverCount int) (set gtid.Set) {
	for index := range serverCount {
		set.Add(newServerGTID(index, 1))
	}
	return set
}

func TestTransactionStoresOnlyTheRecentPartOfALargeGTIDSet(t *testing.T) {
	after := &State{sourceGTIDSet: buildGTIDSet(3000)}
	for number := range uint64(100) {
		transaction, changes := &logentry.Transaction{GTIDs: gtid.NewSet(newServerGTID(7, 2+number))}, metadataChanges{}
		after.sourceGTIDSet.AddSet(transaction.GTIDs)
		changes.addSourceGTIDs(transaction, after, true)
		require.Len(t, changes, 1)
		require.Len(t, changes[recentSourceKey], 48)
	}
}

func TestRestartsChangeNeitherTheGTIDSetNorItsStoredBytes(t *testing.T) {
	disks := [2]vfs.FS{vfs.NewMem(), vfs.NewMem()}
	var machines [2]*Machine
	openMachine := func(index int) {
		machine, err := Open("/state", Options{FS: disks[index], MemoryBudget: 1 << 20})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, machine.Close()) })
		machines[index] = machine
	}
	openMachine(0)
	openMachine(1)
	random := rand.New(rand.NewPCG(1, 1))
	var expected gtid.Set
	for index := range uint64(120) {
		transaction := &logentry.Transaction{GTIDs: gtid.NewSet(newServerGTID(random.IntN(2), 2+index))}
		transaction.Conditions.SourceGTIDsDigest = expected.Hash()
		switch {
		case index%40 == 0:
			transaction.ResetGTIDs = new(buildGTIDSet(50))
			expected = transaction.ResetGTIDs.Union(transaction.GTIDs)
		case index%7 == 0:
			transaction.Conditions.SourceGTIDsDigest = expected.Union(transaction.GTIDs).Hash()
		default:
			expected = expected.Union(transaction.GTIDs)
		}
		data, err := logentry.AppendHeader([]byte{logentry.NewestFormatVersion}, transaction)
		require.NoError(t, err)
		var hashes [2]Hash
		for i, machine := range machines {
			require.NoError(t, machine.Apply([]logentry.Entry{{Index: index + 1, Term: 1, Data: logentry.AppendBody(data, nil, nil)}}))
			view := machine.View()
			hashes[i], err = view.ComputeHash(t.Context())
			view.Close()
			require.NoError(t, err)
		}
		require.Equal(t, hashes[0], hashes[1])
		require.NoError(t, machines[1].Close())
		openMachine(1)
		require.Equal(t, expected.String(), machines[1].State().SourceGTIDSet().String())
	}
}
