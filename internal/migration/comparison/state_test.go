package comparison

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/ddl"
)

func applyDDL(t *testing.T, schema *catalog.Catalog, statements ...string) *catalog.Catalog {
	t.Helper()
	for _, statement := range statements {
		result, err := ddl.Plan(schema, ddl.Session{Origin: ddl.OriginStream, Database: "shop"}, statement)
		require.NoError(t, err, statement)
		schema, err = schema.Apply(result.Change)
		require.NoError(t, err, statement)
	}
	return schema
}

func TestOnlyIndexDDLKeepsTheComparisonOfRows(t *testing.T) {
	initial := applyDDL(t, catalog.New(), "CREATE DATABASE shop", "CREATE TABLE parent (id INT PRIMARY KEY, size INT, KEY by_size (size))",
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
		earlier := newTableCheck(initial, initial.Table("shop", test.table), nil, false)
		schema := applyDDL(t, initial, test.statements...)
		check := newTableCheck(schema, schema.Table("shop", test.table), nil, false)
		last := checkRecord{Version: checkRecordVersion, Revision: earlier.revision, EqualRowsRevision: earlier.rowsRevision}
		for _, withoutScan := range []checkRecord{{}, last} {
			remaining, isPending := earlier.subtract(withoutScan)
			require.True(t, isPending && remaining.includesRows, "the copy of %s needs a scan", test.table)
		}
		last.IsCopyCompared = true
		remaining, isPending := check.subtract(last)
		require.True(t, isPending, test.statements)
		require.Equal(t, test.expectedIncludesRows, remaining.includesRows, test.statements)
		remaining, _ = check.subtract(checkRecord{Version: checkRecordVersion, Revision: earlier.revision, Differences: []string{"a row differs"}})
		require.True(t, remaining.includesRows, "%s must not hide an earlier difference", test.statements)
	}
}

func TestRoundsBeforeTheFreezeEndInTime(t *testing.T) {
	scan, otherScan := tableCheck{table: &catalog.Table{ID: 1}, includesRows: true}, tableCheck{table: &catalog.Table{ID: 2}, includesRows: true}
	for index, test := range []struct {
		pending       []tableCheck
		remainingTime time.Duration
		expected      bool
	}{
		{nil, time.Minute, false},
		{[]tableCheck{{table: scan.table}}, time.Minute, false},
		{[]tableCheck{{table: &catalog.Table{ID: 3, Engine: "MyISAM"}, includesRows: true}}, time.Minute, false},
		{[]tableCheck{scan}, time.Minute, true},
		{[]tableCheck{scan}, 15 * time.Second, false},
		{[]tableCheck{scan, otherScan}, 15 * time.Second, true},
	} {
		require.Equal(t, test.expected, needsAnotherRound([]tableCheck{scan}, test.pending, 10*time.Second, test.remainingTime), "case %d", index)
	}
}

func TestRecopyRemovesOnlyItsTablesFromAVerification(t *testing.T) {
	first, second, third := ddl.Name{Database: "d", Name: "a"}, ddl.Name{Database: "d", Name: "b"}, ddl.Name{Database: "d", Name: "c"}
	last := checkRecord{Tables: source.TableNames{first, second, third}, Differences: []string{"`d`.`a`: row 1", "`d`.`b`: row 2"}}
	require.Equal(t, last, last.removeTables(source.TableNames{{Database: "d", Name: "other"}}))
	require.Equal(t, []string{"`d`.`b`: row 2", "`d`.`c` differs"}, last.removeTables(source.TableNames{first}).Differences)
	require.Empty(t, last.removeTables(last.Tables).Differences)
	last.HasDifferingRoutine = true
	require.Equal(t, []string{"a stored routine differs"}, last.removeTables(last.Tables).Differences)
}

func TestRecopyKeepsTheFindingsOfAConcurrentVerification(t *testing.T) {
	first, second := source.TableNames{{Database: "d", Name: "first"}}, source.TableNames{{Database: "d", Name: "second"}}
	earlier := checkRecord{Tables: first, Differences: []string{"`d`.`first`: row (id=1) differs"}}
	later := checkRecord{Tables: second, Differences: []string{"`d`.`second`: row (id=2) differs"}}
	require.Equal(t, earlier, later.addFindings(earlier).removeTables(second))
}
