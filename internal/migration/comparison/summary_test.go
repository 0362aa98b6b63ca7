package comparison

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/store/logentry"
)

func TestRoundsBeforeTheFreezeEndInTime(t *testing.T) {
	scan, otherScan := tableCheck{table: &catalog.Table{ID: 1}, Table: comparisonstate.Table{RowsRequested: 1}}, tableCheck{table: &catalog.Table{ID: 2}, Table: comparisonstate.Table{RowsRequested: 1}}
	for index, test := range []struct {
		pending       []tableCheck
		remainingTime time.Duration
		expected      bool
	}{
		{nil, time.Minute, false},
		{[]tableCheck{{table: scan.table}}, time.Minute, false},
		{[]tableCheck{{table: &catalog.Table{ID: 3, Engine: "MyISAM"}, Table: comparisonstate.Table{RowsRequested: 1}}}, time.Minute, false},
		{[]tableCheck{scan}, time.Minute, true},
		{[]tableCheck{scan}, 15 * time.Second, false},
		{[]tableCheck{scan, otherScan}, 15 * time.Second, true},
	} {
		require.Equal(t, test.expected, needsAnotherRound([]tableCheck{scan}, test.pending, 10*time.Second, test.remainingTime), "case %d", index)
	}
}

func TestRecopyRemovesOnlyItsTablesFromAVerification(t *testing.T) {
	first, second, third := ddl.Name{Database: "d", Name: "a"}, ddl.Name{Database: "d", Name: "b"}, ddl.Name{Database: "d", Name: "c"}
	last := verification{Tables: source.TableNames{first, second, third}, Differences: []string{"`d`.`a`: row 1", "`d`.`b`: row 2"}}
	require.Equal(t, last, last.removeTables(source.TableNames{{Database: "d", Name: "other"}}))
	require.Equal(t, []string{"`d`.`b`: row 2", "`d`.`c` differs"}, last.removeTables(source.TableNames{first}).Differences)
	require.Empty(t, last.removeTables(last.Tables).Differences)
	last.HasDifferingRoutine = true
	require.Equal(t, []string{"a stored routine differs"}, last.removeTables(last.Tables).Differences)
}

func TestRecopyKeepsTheFindingsOfAConcurrentVerification(t *testing.T) {
	first, second := source.TableNames{{Database: "d", Name: "first"}}, source.TableNames{{Database: "d", Name: "second"}}
	earlier := verification{Tables: first, Differences: []string{"`d`.`first`: row (id=1) differs"}}
	later := verification{Tables: second, Differences: []string{"`d`.`second`: row (id=2) differs"}}
	require.Equal(t, earlier, later.addFindings(earlier).removeTables(second))
}

func TestOnlyIndexDDLKeepsTheComparisonOfRows(t *testing.T) {
	initial := newCluster(t, "CREATE TABLE parent (id INT PRIMARY KEY, size INT, KEY by_size (size))",
		"CREATE TABLE child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES parent (id) ON DELETE CASCADE)",
		"CREATE TABLE computed (id INT PRIMARY KEY, twice INT AS (id * 2) STORED)", "CREATE TABLE keyless (size INT NOT NULL)",
		"CREATE TABLE unversioned (id INT PRIMARY KEY, size INT) ENGINE=MyISAM")
	const addIndex = "CREATE INDEX added ON parent (size, id)"
	for _, test := range []struct {
		table                string
		statements           []string
		expectedIncludesRows bool
	}{
		{"parent", []string{addIndex, "DROP INDEX added ON parent", addIndex}, false},
		{"parent", []string{"ALTER TABLE parent RENAME INDEX by_size TO renamed", "ALTER TABLE parent ALTER INDEX renamed INVISIBLE"}, false},
		{"parent", []string{"ALTER TABLE parent ADD KEY (size, id), MODIFY size INT"}, true},
		{"parent", []string{"ALTER TABLE parent ADD note INT", addIndex}, true},
		{"parent", []string{addIndex, "ALTER TABLE parent ADD note INT"}, true},
		{"parent", []string{addIndex, "RENAME TABLE parent TO other, other TO parent"}, true},
		{"child", []string{addIndex}, false},
		{"child", []string{"ALTER TABLE parent ADD note INT", addIndex}, true},
		{"computed", []string{"CREATE INDEX added ON computed (twice)"}, true},
		{"keyless", []string{"CREATE INDEX added ON keyless (size)"}, false},
		{"keyless", []string{"CREATE UNIQUE INDEX added ON keyless (size)"}, true},
		{"unversioned", []string{"CREATE INDEX added ON unversioned (size)"}, true},
	} {
		c, table := *initial, initial.applied.Catalog.Table("shop", test.table)
		requirePending := func(includesRows bool, message string) {
			actual := comparisonstate.Read(c.applied).GetTable(table)
			require.True(t, actual.IsPending(), "%s: %s", message, test.statements)
			require.Equal(t, includesRows, actual.RowsRequested != 0, "%s: %s", message, test.statements)
		}
		executeStatements := func() {
			for _, statement := range test.statements {
				require.NoError(t, c.executeDDL(statement))
			}
		}
		requirePending(true, "a copy needs a scan")
		c.endRound(c.beginRound())
		executeStatements()
		requirePending(test.expectedIncludesRows, "after equal rows")

		c = *initial
		c.writeRecords(comparisonstate.RecordResults(c.beginRound().position, comparisonstate.Result{TableID: table.ID, HasDefinition: true, Differences: []string{"a row differs"}}))
		require.Equal(t, []string{"a row differs"}, c.summarize().tableDifferences)
		executeStatements()
		requirePending(true, "DDL must not hide an earlier difference")
	}
}

// The values are those of release 89daf07a.
func TestEarlierRecordsBecomeRequestsAndKeepTheirRestrictions(t *testing.T) {
	for _, record := range []struct{ name, value string }{
		{"check/ID", `{"version":1,"revision":"2.1 ;ef46db3751d8e999","differences":["a row differs"]}`},
		{"skipped/shop", "gtid:3e11fa47-71ca-11e1-9e33-c80aa9429562:23"},
		{"relaxed_restart", "index:81"},
		{"cascade/`shop`.`items_ibfk_1`", "(3 2.1 `shop`.`items` 1799000000 false)"},
		{"unconfirmed_table/ID", "QF5ZJ3N7WKXH2B6MTCYV4RDLGA"},
		{"uncertain_table/ID", "QF5ZJ3N7WKXH2B6MTCYV4RDLGA"},
	} {
		for mark, expected := range map[string]comparisonstate.ReadAccess{
			"uncompared": comparisonstate.Uncompared, "unconfirmed N7WKXH2B6MTCYV4RDLGAQF5ZJ3": comparisonstate.Unconfirmed, "N7WKXH2B6MTCYV4RDLGAQF5ZJ3": comparisonstate.Differing,
		} {
			c := newCluster(t, "CREATE TABLE items (id INT PRIMARY KEY)")
			outdatedRound := c.beginRound()
			c.endRound(outdatedRound)
			table := c.applied.Catalog.Table("shop", "items")
			name := state.RecordPrefix + strings.Replace(record.name, "ID", fmt.Sprint(table.ID), 1)
			c.writeRecords(logentry.RecordWrite{Name: name, Value: []byte(record.value)},
				logentry.RecordWrite{Name: fmt.Sprint(state.RecordPrefix, "differing/", table.ID), Value: []byte(mark)})
			for range 2 { // The first pass precedes the conversion.
				require.Equal(t, expected, comparisonstate.GetReadAccess(c.applied, table))
				require.True(t, c.summarize().pending[0].includesRows(), name)
				c.endRound(outdatedRound)
				require.NotEqual(t, record.value, string(c.applied.Record(name)))
			}
			c.endRound(c.beginRound())
			require.Empty(t, c.summarize().pending)
			require.Equal(t, comparisonstate.Readable, comparisonstate.GetReadAccess(c.applied, table))
		}
	}
}

func TestEqualTablesCostACutoverNothing(t *testing.T) {
	countAllocations := func(tableCount int) float64 {
		c := newCluster(t)
		for index := range tableCount {
			require.NoError(t, c.executeDDL(fmt.Sprintf("CREATE TABLE t%d (id INT PRIMARY KEY)", index)))
		}
		c.endRound(c.beginRound())
		require.NoError(t, c.executeDDL("ALTER TABLE t0 ADD size INT"))
		require.Len(t, maps.Collect(c.applied.ScanRecords(state.RecordPrefix)), 2)
		require.Len(t, comparisonstate.Read(c.applied).ListTables(), 1)
		return testing.AllocsPerRun(20, func() { c.summarize() })
	}
	require.InDelta(t, countAllocations(1), countAllocations(500), 5)
}
