package comparison

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// TestMain fixes the seed, unless the command line sets -rapid.seed.
func TestMain(m *testing.M) {
	if err := errors.Join(flag.Set("rapid.seed", "1"), flag.Set("rapid.checks", "300"), flag.Set("rapid.steps", "60"), flag.Set("rapid.shrinktime", "3s"), flag.Set("rapid.nofailfile", "true")); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// cluster is a state with the annotator of this release.
type cluster struct {
	t       require.TestingT
	applied *statemachine.State
	// isLedByEarlierRelease omits the annotator.
	isLedByEarlierRelease bool
}

func newCluster(t require.TestingT, statements ...string) *cluster {
	c := &cluster{t: t, applied: &statemachine.State{Catalog: catalog.New(), AccessPolicy: logentry.AccessPolicy{Mode: logentry.AccessFollowing}}}
	for _, statement := range append([]string{"CREATE DATABASE shop"}, statements...) {
		require.NoError(t, c.executeDDL(statement), statement)
	}
	return c
}

func (c *cluster) commit(transaction logentry.Transaction) {
	after, err := c.applied.Advance(&transaction)
	require.NoError(c.t, err)
	if !c.isLedByEarlierRelease {
		records := comparisonstate.Annotate(&transaction, c.applied, after)
		transaction.Records = slices.Concat(transaction.Records, records)
	}
	c.applied, err = c.applied.Advance(&transaction)
	require.NoError(c.t, err)
}

func (c *cluster) writeRecords(writes ...logentry.RecordWrite) {
	c.commit(logentry.Transaction{Records: writes})
}

func (c *cluster) executeDDL(statement string) error {
	result, err := ddl.Plan(c.applied.Catalog, ddl.Session{Origin: ddl.OriginStream, Database: "shop"}, statement)
	if err == nil {
		c.commit(logentry.Transaction{Catalog: result.Change})
	}
	return err
}

func (c *cluster) summarize() checkSummary {
	summary, err := summarizeChecks(c.applied, &state.Record{})
	require.NoError(c.t, err)
	return summary
}

// beginRound returns what a round would compare.
func (c *cluster) beginRound() checkSummary {
	c.writeRecords(comparisonstate.Initialize())
	return c.summarize()
}

// endRound finds every table of round equal.
func (c *cluster) endRound(round checkSummary) {
	var results []comparisonstate.Result
	for _, check := range round.pending {
		results = append(results, comparisonstate.Result{
			TableID: check.table.ID, HasDefinition: true, IncludesRows: check.includesRows(), AreRowsEqual: check.includesRows(), EndsRestriction: true,
		})
	}
	c.writeRecords(comparisonstate.RecordResults(round.position, results...))
}

// model knows, by table ID, the step of the last doubt, and the step at which the last finished comparison began.
type model struct {
	*cluster
	step                                  int
	rowsDoubted, rowsCompared             map[uint32]int
	definitionDoubted, definitionCompared map[uint32]int
	restricted, released                  map[uint32]int
	// running has the functions that finish the running comparisons.
	running []func()
}

func (m *model) drawTable(t *rapid.T) *catalog.Table {
	if m.applied.Catalog.TableCount() == 0 {
		t.Skip()
	}
	tables := m.applied.Catalog.AllTables()
	return tables[rapid.IntRange(0, len(tables)-1).Draw(t, "table")]
}

func (m *model) doubtDatabase(database string) {
	for _, table := range m.applied.Catalog.AllTables() {
		if database == "" || table.Database == database {
			m.rowsDoubted[table.ID] = m.step
		}
	}
}

// describeAncestors identifies the rows of table, and of each table whose referential actions reach it.
func describeAncestors(schema *catalog.Catalog, table *catalog.Table) (description string) {
	for index, tables := 0, []*catalog.Table{table}; index < len(tables); index++ {
		description += fmt.Sprint(tables[index].ID, ".", tables[index].GetRowsVersion(), " ")
		for _, key := range tables[index].ForeignKeys {
			if parent := schema.Table(key.ReferencedDatabase, key.ReferencedTable); parent != nil && key.ChangesChild() && !slices.Contains(tables, parent) {
				tables = append(tables, parent)
			}
		}
	}
	return description
}

func (m *model) runDDL(t *rapid.T) {
	names := rapid.SampledFrom([]string{"shop.a", "shop.b", "shop.c", "other.a"})
	statement := strings.NewReplacer("FIRST", names.Draw(t, "first"), "SECOND", names.Draw(t, "second"), "STEP", strconv.Itoa(m.step)).Replace(rapid.SampledFrom([]string{
		"CREATE TABLE FIRST (id INT PRIMARY KEY, size INT)", "DROP TABLE FIRST", "RENAME TABLE FIRST TO SECOND", "TRUNCATE FIRST",
		"CREATE TABLE FIRST (id INT PRIMARY KEY, size INT, FOREIGN KEY (id) REFERENCES SECOND (id) ON DELETE CASCADE)",
		"ALTER TABLE FIRST ADD cSTEP INT", "CREATE INDEX iSTEP ON FIRST (size)",
	}).Draw(t, "statement"))
	before := m.applied.Catalog
	if m.executeDDL(statement) != nil {
		t.Skip()
	}
	for _, table := range m.applied.Catalog.AllTables() {
		if old := before.TableByID(table.ID); old == nil || describeAncestors(before, old) != describeAncestors(m.applied.Catalog, table) {
			m.rowsDoubted[table.ID] = m.step
		} else if old.Version != table.Version {
			m.definitionDoubted[table.ID] = m.step
		}
	}
}

func (m *model) requestComparison(t *rapid.T) {
	table := m.drawTable(t)
	request := comparisonstate.Request{Access: rapid.SampledFrom([]comparisonstate.ReadAccess{comparisonstate.Readable, comparisonstate.Unconfirmed}).Draw(t, "access")}
	m.writeRecords(comparisonstate.RequestComparison(table, request))
	if m.rowsDoubted[table.ID] = m.step; request.Access != comparisonstate.Readable {
		m.restricted[table.ID] = m.step
	}
}

// leadWithEarlierRelease ends the running comparisons, and commits one request as release 89daf07a does.
func (m *model) leadWithEarlierRelease(t *rapid.T) {
	m.running, m.isLedByEarlierRelease = nil, true
	defer func() { m.isLedByEarlierRelease = false }()
	table := m.drawTable(t)
	name := rapid.SampledFrom([]string{"", "relaxed_restart", "skipped/" + table.Database, "cascade/key", fmt.Sprint("uncertain_table/", table.ID), fmt.Sprint("unconfirmed_table/", table.ID)}).Draw(t, "record")
	if name == "" {
		m.runDDL(t)
		return
	}
	m.writeRecords(logentry.RecordWrite{Name: state.RecordPrefix + name, Value: fmt.Append(nil, "index:", m.step)})
	m.rowsDoubted[table.ID] = m.step
}

func (m *model) beginComparison(t *rapid.T) {
	round, step, tables := m.beginRound(), m.step, m.applied.Catalog.AllTables()
	if rapid.Bool().Draw(t, "isVerification") {
		m.running = append(m.running, func() {
			var results []comparisonstate.Result
			for _, table := range tables {
				results = append(results, comparisonstate.Result{TableID: table.ID, AreRowsEqual: true, EndsRestriction: true})
				m.rowsCompared[table.ID], m.released[table.ID] = max(m.rowsCompared[table.ID], step), max(m.released[table.ID], step)
			}
			m.writeRecords(comparisonstate.RecordResults(round.position, results...))
		})
		return
	}
	round.pending = slices.DeleteFunc(round.pending, func(tableCheck) bool { return rapid.IntRange(0, 4).Draw(t, "omits") == 4 })
	m.running = append(m.running, func() {
		m.endRound(round)
		for _, check := range round.pending {
			id := check.table.ID
			if m.definitionCompared[id], m.released[id] = max(m.definitionCompared[id], step), max(m.released[id], step); check.includesRows() {
				m.rowsCompared[id] = max(m.rowsCompared[id], step)
			}
		}
	})
}

// checkCutover requires that a cutover waits for each table with a doubt that no later comparison has covered.
func (m *model) checkCutover(t *rapid.T) {
	m.step++
	pending := map[uint32]tableCheck{}
	for _, check := range m.summarize().pending {
		pending[check.table.ID] = check
	}
	for _, table := range m.applied.Catalog.AllTables() {
		check, isPending := pending[table.ID]
		require.True(t, check.includesRows() || m.rowsDoubted[table.ID] < m.rowsCompared[table.ID], "a cutover would pass the rows of %s", table.QualifiedName())
		require.True(t, isPending || max(m.definitionDoubted[table.ID], m.rowsDoubted[table.ID]) < m.definitionCompared[table.ID], "a cutover would pass the definition of %s", table.QualifiedName())
		require.Equal(t, m.restricted[table.ID] > m.released[table.ID], comparisonstate.GetReadAccess(m.applied, table) != comparisonstate.Readable, table.QualifiedName())
	}
}

func TestNoCutoverPassesAnOutstandingRequest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{
			cluster: newCluster(t, "CREATE DATABASE other", "CREATE TABLE a (id INT PRIMARY KEY, size INT)"), rowsDoubted: map[uint32]int{}, rowsCompared: map[uint32]int{},
			definitionDoubted: map[uint32]int{}, definitionCompared: map[uint32]int{}, restricted: map[uint32]int{}, released: map[uint32]int{},
		}
		endComparison := func(t *rapid.T) {
			if len(m.running) == 0 {
				t.Skip()
			}
			index := rapid.IntRange(0, len(m.running)-1).Draw(t, "comparison")
			m.running[index]()
			m.running = slices.Delete(m.running, index, index+1)
		}
		t.Repeat(map[string]func(*rapid.T){
			"": m.checkCutover, "ddl": m.runDDL, "ddl again": m.runDDL, "request": m.requestComparison, "earlier release": m.leadWithEarlierRelease,
			"begin": m.beginComparison, "end": endComparison, "end again": endComparison,
			"request a group": func(t *rapid.T) {
				database := rapid.SampledFrom([]string{"", "shop", "other"}).Draw(t, "database")
				m.writeRecords(comparisonstate.RequestDatabaseComparison(database, "test"))
				m.doubtDatabase(database)
			},
		})
		// One more round ends every request, and leaves only the global record.
		m.endRound(m.beginRound())
		require.Empty(t, m.summarize().pending)
		require.Len(t, maps.Collect(m.applied.ScanRecords(state.RecordPrefix)), 1)
	})
}
