package binlogserver_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

var (
	keylessTable = &catalog.Table{
		ID: 10, Database: "shop", Name: "log", Columns: table.Columns, Primary: &catalog.Index{ID: 11, Kind: catalog.IndexRowID, Unique: true},
	}
	functionalTable = &catalog.Table{
		ID: 20, Database: "shop", Name: "names", Columns: table.Columns, Primary: &catalog.Index{ID: 21, Unique: true, Parts: table.Primary.Parts},
		DeclaredIndexes: []*catalog.Index{{ID: 22, Unique: true}},
	}
)

func openNodeWithUntrackedTables(t *testing.T, hasAppliedVersion12 bool) *node {
	n := openNode(t, binlogserver.Options{}, 0)
	var err error
	n.state.Catalog, err = n.state.Catalog.Apply(&catalog.Change{BaseVersion: n.state.Catalog.Version, PutTables: []*catalog.Table{keylessTable, functionalTable}})
	require.NoError(t, err)
	n.state.HasAppliedVersion12 = hasAppliedVersion12
	return n
}

// buildChange returns an insert, or else a delete, of the row with id.
func buildChange(changed *catalog.Table, id int64, isInsert bool) logentry.RowChange {
	row := rowcodec.AppendRow(nil, changed, rowcodec.Row{rowcodec.AppendInt(nil, &changed.Columns[0].Type, id), rowcodec.Value("")})
	change := logentry.RowChange{TableID: changed.ID, Key: binary.BigEndian.AppendUint64(rowcodec.IndexPrefix(changed.Primary.ID), uint64(id)), After: row}
	if !isInsert {
		change.Before, change.After = row, nil
	}
	return change
}

func (n *node) applyRows(rows ...logentry.RowChange) {
	n.apply(&logentry.Transaction{Origin: logentry.OriginClient, CommitTime: startTime, Rows: rows})
}

// listDependencies returns the last_committed of each transaction.
func (n *node) listDependencies() (numbers []int) {
	for _, event := range n.requireEvents(binlog.DumpRequest{}).events {
		if binlog.ParseHeader(event).Type == binlog.EventGTID {
			const lastCommittedOffset = binlog.HeaderSize + 26
			numbers = append(numbers, int(binary.LittleEndian.Uint64(event[lastCommittedOffset:])))
		}
	}
	return numbers
}

func TestTablesWithoutTrackedKeysOrderOnlyTheirOwnChanges(t *testing.T) {
	for hasAppliedVersion12, expected := range map[bool][]int{true: {0, 1, 1, 1, 4, 1, 5, 5, 1, 9}, false: {0, 1, 2, 3, 4, 5, 6, 7, 8, 9}} {
		n := openNodeWithUntrackedTables(t, hasAppliedVersion12)
		n.apply(buildInsert(1, "a", startTime))
		n.applyRows(buildChange(keylessTable, 1, true))
		n.applyRows(buildChange(keylessTable, 2, true))
		n.applyRows(buildChange(keylessTable, 3, true))
		n.applyRows(buildChange(keylessTable, 1, false))
		n.apply(buildInsert(2, "b", startTime))
		n.applyRows(buildChange(keylessTable, 4, true))
		n.applyRows(buildChange(keylessTable, 5, true))
		n.applyRows(buildChange(functionalTable, 1, true))
		n.applyRows(buildChange(functionalTable, 2, true))
		require.Equal(t, expected, n.listDependencies(), "hasAppliedVersion12 = %t", hasAppliedVersion12)
	}
}

// The rows are enough to collide with the slots of the tables.
func TestEveryTransactionFollowsTheLastOneThatItConflictsWith(t *testing.T) {
	n, random := openNodeWithUntrackedTables(t, true), rand.New(rand.NewPCG(1, 2))
	var expected []int
	var lastChange, lastDelete, lastFunctional int
	for number := 1; number <= 2000; number++ {
		var rows []logentry.RowChange
		conflict, previousChange, previousDelete, previousFunctional := 0, lastChange, lastDelete, lastFunctional
		for range 1 + random.IntN(3) {
			switch draw := random.IntN(20); draw {
			case 0:
				rows, conflict, lastChange, lastDelete = append(rows, buildChange(keylessTable, random.Int64N(1<<30), false)), max(conflict, previousChange), number, number
			case 1:
				rows, conflict, lastFunctional = append(rows, buildChange(functionalTable, random.Int64N(1<<30), true)), max(conflict, previousFunctional), number
			default:
				for range draw {
					rows = append(rows, buildChange(keylessTable, random.Int64N(1<<30), true))
				}
				conflict, lastChange = max(conflict, previousDelete), number
			}
		}
		n.applyRows(rows...)
		expected = append(expected, conflict)
	}
	for index, actual := range n.listDependencies() {
		require.GreaterOrEqual(t, actual, expected[index], "transaction %d", index+1)
		require.LessOrEqual(t, actual, index, "transaction %d", index+1)
	}
}
