package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/migration/copier"
	"github.com/transload/transload/internal/migration/reverse"
)

func TestStatusOfManyTablesHasTotalsAndShortLists(t *testing.T) {
	status := migration.Status{Phase: migration.PhaseLoading, Load: &copier.LoadStatus{Fraction: 0.4, ETASeconds: new(5400.0)}}
	for index := range 20_000 {
		name := fmt.Sprint("t", index)
		status.Load.Tables = append(status.Load.Tables, copier.TableStatus{Database: "shop", Name: name, EstimatedBytes: int64(index), Complete: index >= 15_000})
		status.UncheckedTables = append(status.UncheckedTables, "shop."+name)
		status.InvalidTables = append(status.InvalidTables, migration.InvalidTable{Database: "shop", Name: name})
	}
	status.Databases, status.ExcludedTables, status.Differences = status.UncheckedTables, status.UncheckedTables, status.UncheckedTables
	status.Load.Tables[14_999].CopiedBytes = 14_000
	var output strings.Builder
	printMigrationStatus(&output, status)
	require.Less(t, output.Len(), 2500)
	for _, expected := range []string{
		`Load: +\[={12}-{18}\] 40% .*ETA 1h30m0s`, `Tables: +5,000 of 20,000 complete`, `Unchecked tables: .*shop.t9 and 19,990 more`,
		`Invalid tables: +and 19,990 more`, `ESTIMATED BYTES\nshop.t14998 `, `\nand 14,990 more`,
	} {
		require.Regexp(t, expected, output.String())
	}
}

func TestStatusOmitsEmptyLists(t *testing.T) {
	var output strings.Builder
	printMigrationStatus(&output, migration.Status{Phase: migration.PhaseFollowing, Databases: []string{"a", "b"}})
	require.Regexp(t, `^Migration: +following\nDatabases: +a, b\n$`, output.String())
}

func TestReverseStreamShowsOnlyAMeasuredLag(t *testing.T) {
	for expected, status := range map[string]reverse.Status{
		"running: true, 0 transactions behind.":             {Running: true},
		"running: false, 7 transactions behind. error 1062": {LagTransactions: 7, Error: "error 1062"},
		"running: false. connection refused":                {Error: "connection refused"},
	} {
		require.Equal(t, expected, describeReverseStream(status))
	}
}
