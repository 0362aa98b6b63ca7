package load

import (
	"fmt"
	"log/slog"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

// startWithTables returns an epoch with the tables t0, t1 and so on, which have the given bodies.
func startWithTables(t testing.TB, bodies ...string) (*commit.Epoch, []*catalog.Table) {
	schema := &source.Schema{Definitions: []source.Definition{{Kind: source.KindDatabase, Database: "d", Name: "d", SQL: "CREATE DATABASE d"}}}
	for i, body := range bodies {
		name := fmt.Sprint("t", i)
		schema.Definitions = append(schema.Definitions, source.Definition{Kind: source.KindTable, Database: "d", Name: name, SQL: "CREATE TABLE " + name + " (" + body + ")"})
	}
	epoch := committest.Start(t).WaitForEpoch(t)
	plan := PlanSchema(epoch.State().Catalog, schema)
	require.Empty(t, plan.Failures)
	require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{Catalog: catalog.Diff(epoch.State().Catalog, plan.Catalog), AccessPolicy: &logentry.AccessPolicy{Mode: logentry.AccessLoading}}))
	return epoch, epoch.State().Catalog.AllTables()
}

func TestCopiedAndMissingRangesPartitionTheKeys(t *testing.T) {
	_, tables := startWithTables(t, "id INT PRIMARY KEY")
	table := tables[0]
	rapid.Check(t, func(t *rapid.T) {
		const rangeCount = 8
		getBound := func(index int) scan.Bound {
			if index == 0 || index == rangeCount {
				return nil
			}
			return scan.Bound{rowcodec.AppendInt(nil, &table.Columns[0].Type, int64(index-rangeCount/2)*math.MaxInt16)}
		}
		var record tableRecord
		order := rapid.Permutation([]int{0, 1, 2, 3, 4, 5, 6, 7}).Draw(t, "order")
		for step, index := range order {
			require.False(t, record.isComplete())
			record.Copied = record.Copied.Add(table, scan.Range{Lower: getBound(index), Upper: getBound(index + 1)})
			var complement tableRecord
			for _, missing := range order[step+1:] {
				complement.Copied = complement.Copied.Add(table, scan.Range{Lower: getBound(missing), Upper: getBound(missing + 1)})
			}
			require.Equal(t, complement.Copied, record.Copied.Complement())
		}
		require.True(t, record.isComplete())
	})
}

func TestJobsFollowCascades(t *testing.T) {
	reference := func(parent, action string) string {
		return "id INT PRIMARY KEY, p INT, FOREIGN KEY (p) REFERENCES " + parent + " (id) ON DELETE " + action
	}
	epoch, _ := startWithTables(t, reference("t1", "CASCADE"), reference("t2", "SET NULL"), reference("t1", "CASCADE"), reference("t0", "RESTRICT"), "a INT")
	jobs, err := planJobs(epoch.State())
	require.NoError(t, err)
	var descriptions []string
	for _, job := range jobs {
		description := fmt.Sprint("atomic=", job.IsAtomic)
		for _, target := range job.Targets {
			description += " " + target.Table.Name
		}
		if len(job.After) > 0 {
			description += " after " + job.After[0].Targets[0].Table.Name
		}
		descriptions = append(descriptions, description)
	}
	require.Equal(t, []string{"atomic=true t1 t2", "atomic=true t4", "atomic=false t0 after t1", "atomic=false t3"}, descriptions)
}

func TestChunkOfAnotherPositionIsRefused(t *testing.T) {
	epoch, tables := startWithTables(t, "id INT PRIMARY KEY")
	l, table := &loader{epoch: epoch, options: Options{Logger: slog.New(slog.DiscardHandler)}}, tables[0]
	commitAt := func(gtidSet gtid.Set) error {
		c := newChunk(epoch, table, true)
		c.covered = &scan.Range{}
		row := rowcodec.Row{make([]byte, 4)}
		require.NoError(t, c.addRow(rowcodec.AppendPrimaryKey(nil, table, row), row))
		return l.commitChunks(t.Context(), []*chunk{c}, &gtidSet)
	}
	require.ErrorIs(t, commitAt(gtid.NewSet(gtid.GTID{Number: 1})), statemachine.ErrConditionFailed)
	require.NoError(t, commitAt(gtid.Set{}))
	progress, err := ReadProgress(epoch.Machine().State(), nil)
	require.NoError(t, err)
	require.True(t, progress[0].IsComplete)
	require.EqualValues(t, 1, progress[0].CopiedRows)
}

func TestOnlyConsecutiveStalledRoundsStopTheLoad(t *testing.T) {
	for _, cause := range []error{source.ErrDefinitionChanged, source.ErrNoPosition} {
		var detector stallDetector
		for range 2 {
			require.NoError(t, detector.observeRound(cause, true))
			for range maximumStallCount {
				require.NoError(t, detector.observeRound(cause, false))
				require.NoError(t, detector.observeRound(source.ErrRetry, false))
			}
		}
		err := detector.observeRound(cause, false)
		require.ErrorContains(t, err, cause.Error())
		require.False(t, source.IsTransient(err))
	}
}

func TestRowEstimateFollowsDenseKeysOnly(t *testing.T) {
	_, tables := startWithTables(t, "id INT PRIMARY KEY")
	table := tables[0]
	copied := scan.RangeSet{{Upper: scan.Bound{rowcodec.AppendInt(nil, &table.Columns[0].Type, -400)}}}
	record := tableRecord{Copied: copied, CopiedRows: 50, EstimatedRows: 800}
	require.EqualValues(t, 500, keyExtent{-500, 500}.estimateRows(table, record))
	require.EqualValues(t, 800, keyExtent{-500, 1e9}.estimateRows(table, record))
	require.EqualValues(t, 800, keyExtent{}.estimateRows(table, record))
	require.EqualValues(t, 800, keyExtent{-500, 500}.estimateRows(table, tableRecord{EstimatedRows: 800}))
}
