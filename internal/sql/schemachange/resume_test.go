package schemachange_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

var modelSeedCount = flag.Int("model-seeds", 2, "seeds of TestStatementsMatchAModelUnderWritesAndLeaderChanges")

// smallMemoryBudget makes each round scan the least number of rows.
const smallMemoryBudget = 1 << 9

// newResumableRequest adds a check to the ALTER TABLE clauses, so that hook runs for each row that the statement reads.
func (h *harness) newResumableRequest(clauses string, hook func() error) schemachange.Request {
	request := h.newRequest("ALTER TABLE t " + clauses + ", ADD CHECK (id >= 0)")
	request.IsResumable, request.MemoryBudget, request.Evaluator = true, smallMemoryBudget, hookEvaluator{hook}
	return request
}

// executeAcrossLeaders repeats request after each leader change.
func (h *harness) executeAcrossLeaders(request schemachange.Request, afterInterruption func()) error {
	for {
		_, err := schemachange.Execute(h.t.Context(), h.WaitForEpoch(h.t), request)
		if h.epoch = h.WaitForEpoch(h.t); !errors.Is(err, commit.ErrNotLeader) {
			return err
		}
		afterInterruption()
	}
}

// tableModel has the values of table t (id, a) by id. The value 0 stands for NULL.
type tableModel struct {
	*harness
	random    *rand.Rand
	values    map[int]int
	lastValue int
	hasNulls  bool
}

const modelRowCount = 600

func formatModelRow(id, value int) string {
	if value == 0 {
		return fmt.Sprintf("%d|NULL", id)
	}
	return fmt.Sprintf("%d|%d", id, value)
}

func (m *tableModel) listLines() (lines []string) {
	for id, value := range m.values {
		lines = append(lines, formatModelRow(id, value))
	}
	return slices.Sorted(slices.Values(lines))
}

// commitValues commits the difference between m.values and values.
func (m *tableModel) commitValues(values map[int]int, ids ...int) error {
	epoch := m.WaitForEpoch(m.t)
	table := epoch.State().Catalog.Table("d", "t")
	var rows []logentry.RowChange
	for _, id := range ids {
		change := logentry.RowChange{TableID: table.ID, Key: getModelKey(table, id)}
		if value, isFound := m.values[id]; isFound {
			change.Before = rowcodec.AppendRow(nil, table, m.parseRow(table, formatModelRow(id, value)))
		}
		if value, isFound := values[id]; isFound {
			change.After = rowcodec.AppendRow(nil, table, m.parseRow(table, formatModelRow(id, value)))
		}
		if change.Before != nil || change.After != nil {
			rows = append(rows, change)
		}
	}
	if m.values = values; len(rows) > 0 && m.random.IntN(40) == 0 {
		visitRows := func(visit func([]logentry.RowChange) error) error { return visit(rows) }
		_, err := epoch.SubmitLarge(m.t.Context(), commit.LargeTransaction{VisitRows: visitRows, Submit: epoch.Submit})
		return cmp.Or(err, epoch.Barrier(m.t.Context()))
	}
	return epoch.Commit(m.t.Context(), &logentry.Transaction{Rows: rows})
}

func getModelKey(table *catalog.Table, id int) []byte {
	if table.HasRowID() {
		return rowcodec.AppendRowIDKey(nil, table, uint64(id+1))
	}
	return rowcodec.AppendPrimaryKey(nil, table, rowcodec.Row{rowcodec.AppendInt(nil, &table.Columns[0].Type, int64(id)), nil})
}

// changeRandomRows swaps, moves, replaces or deletes values, and keeps them unique.
func (m *tableModel) changeRandomRows() error {
	// Few rows change, and so each does often.
	first, second := 10*m.random.IntN(modelRowCount/20), modelRowCount/2+10*m.random.IntN(modelRowCount/18)
	values := maps.Clone(m.values)
	for source, target := range map[int]int{first: second, second: first} {
		if value, isFound := m.values[source]; isFound {
			values[target] = value
		} else {
			delete(values, target)
		}
	}
	switch m.lastValue++; m.random.IntN(6) {
	case 0:
		delete(values, first)
	case 1, 2:
		values[second] = m.lastValue
	case 3:
		if m.hasNulls {
			values[first] = 0
		}
	}
	return m.commitValues(values, first, second)
}

func newTableModel(t *testing.T, definition string, seed int) *tableModel {
	m := &tableModel{harness: newHarness(t, "CREATE TABLE t "+definition), random: rand.New(rand.NewPCG(uint64(seed), 0)), lastValue: modelRowCount}
	values := map[int]int{}
	for id := range modelRowCount {
		values[id] = id + 1
	}
	require.NoError(t, m.commitValues(values, slices.Sorted(maps.Keys(values))...))
	return m
}

const keyedDefinition = "(id int primary key, a int)"

type statementCase struct {
	definition, clauses string
	hasNulls            bool
}

var uniqueKeyCases = []statementCase{
	{keyedDefinition, "ADD UNIQUE (a)", true},
	{keyedDefinition, "MODIFY a bigint, ADD UNIQUE (a DESC), ADD KEY (a, id)", true},
	{keyedDefinition, "MODIFY id bigint, ADD UNIQUE (a)", true},
	{keyedDefinition, "DROP PRIMARY KEY, ADD PRIMARY KEY (a), ADD UNIQUE (id), ADD KEY (a DESC)", false},
	{"(id int, a int)", "MODIFY a varchar(20), ADD UNIQUE (a)", true},
	{"(id int, a int)", "ADD PRIMARY KEY (a)", false},
}

// The writes and leader changes happen while the statement reads a row, in each of its phases.
func TestStatementsMatchAModelUnderWritesAndLeaderChanges(t *testing.T) {
	t.Parallel()
	for _, c := range append(uniqueKeyCases, statementCase{keyedDefinition, "MODIFY id bigint, ADD KEY (a)", true}) {
		for seed := range *modelSeedCount {
			t.Run(fmt.Sprintf("%s/%d", c.clauses, seed), func(t *testing.T) {
				t.Parallel()
				m := newTableModel(t, c.definition, seed)
				m.hasNulls = c.hasNulls
				var hookMutex sync.Mutex
				writeCount, interruptionCount := 0, 0
				request := m.newResumableRequest(c.clauses, func() error {
					hookMutex.Lock()
					defer hookMutex.Unlock()
					if !m.mutex.TryRLock() {
						return nil
					}
					defer m.mutex.RUnlock()
					if m.random.IntN(200) == 0 && interruptionCount < 12 || writeCount == 30 {
						writeCount++
						m.ChangeLeader(t)
					} else if m.random.IntN(8) == 0 && writeCount < 300 {
						writeCount++
						return m.changeRandomRows()
					}
					return nil
				})
				require.NoError(t, m.executeAcrossLeaders(request, func() {
					interruptionCount++
					require.NoError(t, m.changeRandomRows())
				}))
				require.Positive(t, interruptionCount)
				require.Equal(t, m.listLines(), slices.Sorted(slices.Values(m.readLines("t"))))
			})
		}
	}
}

func TestDuplicateOfAnotherRoundOrLeaderIsRejected(t *testing.T) {
	t.Parallel()
	for _, c := range uniqueKeyCases {
		// The duplicate is written to an unscanned row, and then to a scanned one.
		for _, id := range []int{modelRowCount - 1, 70} {
			m, readCount := newTableModel(t, c.definition, 0), 0
			request := m.newResumableRequest(c.clauses, func() error {
				if readCount++; readCount == modelRowCount/2 {
					m.ChangeLeader(t)
				}
				return nil
			})
			err := m.executeAcrossLeaders(request, func() {
				values := maps.Clone(m.values)
				values[id] = values[0]
				require.NoError(t, m.commitValues(values, id))
			})
			require.ErrorContains(t, err, "Duplicate entry '1' for key", "%s, id %d", c.clauses, id)
			require.Equal(t, m.listLines(), slices.Sorted(slices.Values(m.readLines("t"))))
		}
	}
}

// interruptStatement changes the leader when three quarters of the rows are read. readCount then restarts from zero.
func (m *tableModel) interruptStatement(clauses string, hasWriters bool) (request schemachange.Request, readCount *atomic.Int64) {
	readCount = new(atomic.Int64)
	var once sync.Once
	request = m.newResumableRequest(clauses, func() error {
		if readCount.Add(1) == modelRowCount*3/4 {
			once.Do(func() { m.ChangeLeader(m.t) })
		}
		return nil
	})
	if !hasWriters {
		request.Locks = nil
		// A table that seems to fit the memory budget would be scanned in one round.
		require.NoError(m.t, m.Machine.Flush())
	}
	require.ErrorIs(m.t, m.executeRequest(request), commit.ErrNotLeader)
	m.epoch = m.WaitForEpoch(m.t)
	readCount.Store(0)
	return request, readCount
}

func TestRepeatedStatementContinuesFromItsCheckpoint(t *testing.T) {
	t.Parallel()
	for _, hasWriters := range []bool{false, true} {
		m := newTableModel(t, keyedDefinition, 0)
		request, readCount := m.interruptStatement("MODIFY a bigint, ADD KEY (a)", hasWriters)
		require.NoError(t, schemachange.ReleaseAbandonedIDs(t.Context(), m.epoch))
		require.NoError(t, m.execute("CREATE TABLE other (id int)"))
		require.Regexp(t, `^interrupted \(\d+%, [34]\d\d rows\)$`, schemachange.ListProgress(m.epoch.State())[0].State)
		require.NoError(t, m.executeRequest(request))
		require.Less(t, readCount.Load(), int64(modelRowCount/2))
		require.Equal(t, m.listLines(), slices.Sorted(slices.Values(m.readLines("t"))))
	}
}

func TestCheckpointOfAnEarlierTermProvesNothingAboutALaterStatement(t *testing.T) {
	t.Parallel()
	m := newTableModel(t, keyedDefinition, 0)
	firstTerm := m.epoch.Term()
	m.interruptStatement("ADD KEY (a)", true)
	name := ddl.GetTableName(m.getTable("t"))
	term, isFound := schemachange.FindResumableTerm(m.epoch.State(), 0, name, firstTerm)
	require.True(t, isFound)
	require.Equal(t, firstTerm, term)
	_, isFound = schemachange.FindResumableTerm(m.epoch.State(), 0, name, m.epoch.Term())
	require.False(t, isFound)
}

func TestCheckpointServesOnlyTheSameStatementAndTable(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*tableModel, *schemachange.Request){
		"text":     func(_ *tableModel, request *schemachange.Request) { request.SQL += ", ADD KEY (a, id)" },
		"sql_mode": func(_ *tableModel, request *schemachange.Request) { request.Session.SQLMode = "" },
		"table": func(m *tableModel, _ *schemachange.Request) {
			require.NoError(t, m.execute("ALTER TABLE t COMMENT 'x'"))
		},
	} {
		m := newTableModel(t, keyedDefinition, 0)
		request, readCount := m.interruptStatement("ADD KEY (a)", true)
		change(m, &request)
		require.NoError(t, m.executeRequest(request), name)
		require.EqualValues(t, modelRowCount, readCount.Load(), name)
		require.Len(t, m.readLines("t"), modelRowCount, name)
	}
}

func TestRepeatedStatementGivesRowsItsOwnTime(t *testing.T) {
	t.Parallel()
	m := newTableModel(t, keyedDefinition, 0)
	request, _ := m.interruptStatement("MODIFY a bigint, ADD created datetime DEFAULT NOW()", true)
	request.Session.Time = time.Unix(1e9, 0)
	require.NoError(t, m.executeRequest(request))
	require.Equal(t, "0|1|2001-09-09 01:46:40", m.readLines("t")[0])
}

func TestInterruptedAndCancelledJobsLeaveNothing(t *testing.T) {
	t.Parallel()
	m := newTableModel(t, keyedDefinition, 0)
	m.interruptStatement("ADD KEY (a)", true)
	require.NoError(t, m.changeRandomRows())
	require.NoError(t, schemachange.ReleaseInterruptedJobs(t.Context(), m.epoch))
	require.Len(t, m.readLines("t"), len(m.values))

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	readCount := 0
	_, err := schemachange.Execute(ctx, m.epoch, m.newResumableRequest("ADD KEY (a)", func() error {
		if readCount++; readCount != modelRowCount/2 {
			return nil
		}
		cancel()
		return m.changeRandomRows()
	}))
	require.ErrorIs(t, err, context.Canceled)
	require.Len(t, m.readLines("t"), len(m.values))
}

func TestInvalidRowThatIsCorrectedBeforeItsScanIsAccepted(t *testing.T) {
	t.Parallel()
	const lastID = modelRowCount - 1
	m := newTableModel(t, keyedDefinition, 0)
	valid, invalid := m.values, maps.Clone(m.values)
	invalid[lastID] = 0
	require.NoError(t, m.commitValues(invalid, lastID))
	requireErrorNumber(t, sqlerror.InvalidUseOfNull, m.execute("ALTER TABLE t MODIFY a int NOT NULL"))
	// The first hook runs in the first round, and the second in the last one.
	readCount := 0
	require.NoError(t, m.executeRequest(m.newResumableRequest("MODIFY a int NOT NULL, ADD KEY (a)", func() error {
		switch readCount++; readCount {
		case 1:
			return m.commitValues(valid, lastID)
		case modelRowCount:
			return errors.Join(m.commitValues(invalid, lastID), m.commitValues(valid, lastID))
		}
		return nil
	})))
	require.Equal(t, m.listLines(), slices.Sorted(slices.Values(m.readLines("t"))))
}

func TestLocksAreReleasedWhileManyChangesRemain(t *testing.T) {
	h, lockedReadCount := newHarness(t, "CREATE TABLE t "+keyedDefinition), 0
	h.insert("t", "5000|1")
	h.beforeLock = func() { h.insert("t", formatLines(1000, formatPair)...) }
	require.NoError(t, h.executeRequest(h.newResumableRequest("ADD KEY (a)", func() error {
		if h.mutex.TryRLock() {
			h.mutex.RUnlock()
		} else {
			lockedReadCount++
		}
		return nil
	})))
	require.Less(t, lockedReadCount, 200)
	require.Len(t, h.readLines("t"), 1001)
}

// The files of TRUNCATE PARTITION bypass the change log.
func TestPartitionTruncatedDuringABuildLeavesNoEntries(t *testing.T) {
	m := newTableModel(t, keyedDefinition+" PARTITION BY RANGE (id) (PARTITION p0 VALUES LESS THAN (100), PARTITION p1 VALUES LESS THAN MAXVALUE)", 0)
	readCount := 0
	require.NoError(t, m.executeRequest(m.newResumableRequest("ADD KEY (a)", func() error {
		if readCount++; readCount != modelRowCount/2 {
			return nil
		}
		truncation := m.newRequest("ALTER TABLE t TRUNCATE PARTITION p0")
		truncation.Evaluator = hookEvaluator{func() error { return nil }}
		return m.executeRequest(truncation)
	})))
	require.Less(t, len(m.readLines("t")), modelRowCount)
}

// slowReaders calls write in its first wait for readers, and counts these waits.
type slowReaders struct {
	schemachange.Readers
	write     func()
	waitCount int
}

func (*slowReaders) WaitForReaders(context.Context, []ddl.Name) error { return nil }

func (r *slowReaders) LockWithoutReaders(_ context.Context, _ []ddl.Name, afterPoll func() error) (release func(), err error) {
	if r.waitCount++; r.waitCount == 1 {
		r.write()
	}
	if afterPoll != nil {
		err = afterPoll()
	}
	return func() {}, err
}

func TestChangesDuringTheWaitForReadersDoNotRepeatIt(t *testing.T) {
	h := newHarness(t, "CREATE TABLE t "+keyedDefinition)
	h.insert("t", "5000|1")
	readers := &slowReaders{write: func() { h.insert("t", formatLines(1000, formatPair)...) }}
	request := h.newResumableRequest("ADD KEY (a)", func() error { return nil })
	request.Readers = readers
	require.NoError(t, h.executeRequest(request))
	require.Equal(t, 1, readers.waitCount)
	require.Len(t, h.readLines("t"), 1001)
}
