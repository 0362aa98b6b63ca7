package txn_test

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/rowcodec"
)

// model is a table by id.
type model map[int]row

func (m model) selectRange(indexOrdinal, lower, upper int, reverse bool) (rows []row) {
	getColumn := func(r row) int { return [...]int{r.id, r.value, r.code}[indexOrdinal] }
	for _, r := range m {
		if column := getColumn(r); column >= lower && column < upper && (indexOrdinal != byCode || column != 0) {
			rows = append(rows, r)
		}
	}
	slices.SortFunc(rows, func(a, b row) int { return cmp.Or(getColumn(a)-getColumn(b), a.id-b.id) })
	if reverse {
		slices.Reverse(rows)
	}
	return rows
}

// insert reports false for a duplicate.
func (m model) insert(r row) bool {
	if _, exists := m[r.id]; exists || len(m.selectRange(byCode, r.code, r.code+1, false)) > 0 {
		return false
	}
	m[r.id] = r
	return true
}

// statement is a random statement. Its result is the rows that it read, and whether it met a duplicate.
type statement struct {
	kind, indexOrdinal, lower, upper int
	reverse                          bool
	lock                             txn.LockMode
	operands                         [2]row
}

type result struct {
	rows        []row
	isDuplicate bool
}

const (
	kindScan = iota
	kindGet
	kindInsert
	kindUpdate
	kindDelete
	keyRange = 40
)

func newStatement(random *rand.Rand) statement {
	s := statement{
		kind:         [...]int{kindScan, kindScan, kindGet, kindInsert, kindInsert, kindInsert, kindUpdate, kindUpdate, kindDelete}[random.IntN(9)],
		indexOrdinal: random.IntN(3), lower: 1 + random.IntN(keyRange), reverse: random.IntN(2) == 0, lock: txn.LockMode(random.IntN(3)),
	}
	s.upper = s.lower + random.IntN(7)
	for i := range s.operands {
		s.operands[i] = row{1 + random.IntN(keyRange), random.IntN(keyRange), random.IntN(2) * random.IntN(keyRange)}
	}
	return s
}

// changeRow moves a row forward in one index, where a scan could meet it again.
func (s statement) changeRow(r row) row {
	column := [...]*int{&r.id, &r.value, &r.code}[s.operands[0].id%3]
	*column = (*column+s.operands[1].id%4)%keyRange + 1
	return r
}

func (s statement) runOnModel(m model) (next model, r result) {
	next = maps.Clone(m)
	switch s.kind {
	case kindGet:
		r.rows = []row{m[s.lower]}
	case kindInsert:
		r.isDuplicate = !next.insert(s.operands[0]) || !next.insert(s.operands[1])
	default:
		r.rows = m.selectRange(s.indexOrdinal, s.lower, s.upper, s.reverse)
		for i := 0; i < len(r.rows) && s.kind != kindScan && !r.isDuplicate; i++ {
			delete(next, r.rows[i].id)
			r.isDuplicate = s.kind == kindUpdate && !next.insert(s.changeRow(r.rows[i]))
		}
	}
	if r.isDuplicate {
		return m, result{isDuplicate: true}
	}
	return next, r
}

func (s statement) runOnClient(c *client) (r result, err error) {
	options := txn.ScanOptions{ReadOptions: txn.ReadOptions{Lock: s.lock}, Reverse: s.reverse}
	switch s.kind {
	case kindGet:
		r.rows = make([]row, 1)
		r.rows[0], err = c.get(s.lower, options.ReadOptions)
	case kindInsert:
		err = c.insert(s.operands[:]...)
	case kindScan:
		options.ChecksForeignKey = s.operands[0].id%2 == 0
		r.rows, err = c.scan(s.indexOrdinal, s.lower, s.upper, options)
	default:
		options.ReadOptions = forWrite
		err = c.visitRange(s.indexOrdinal, s.lower, s.upper, options, func(ctx context.Context, cursor *txn.Cursor, current row) error {
			if r.rows = append(r.rows, current); s.kind == kindDelete {
				return c.Delete(ctx, c.f.table, cursor.PrimaryKey())
			}
			return c.Update(ctx, c.f.table, cursor.PrimaryKey(), s.changeRow(current).encode())
		})
	}
	if _, isDuplicate := errors.AsType[*txn.DuplicateKeyError](err); isDuplicate {
		return result{isDuplicate: true}, nil
	}
	return r, err
}

func TestOneSessionEqualsModel(t *testing.T) {
	t.Run("in memory", func(t *testing.T) { compareSessionWithModel(t, 256<<20, 400, nil) })
	t.Run("moved to disk after a few changes", func(t *testing.T) { compareSessionWithModel(t, 8000, 60, nil) })
	t.Run("on disk and committed as files", func(t *testing.T) { compareSessionWithModel(t, 0, 60, nil) })
	t.Run("locks on disk", func(t *testing.T) {
		compareSessionWithModel(t, 256<<20, 60, func(manager *txn.Manager) { manager.SetMaxLockCount(4) })
	})
}

func compareSessionWithModel(t *testing.T, memoryBudget int64, transactionCount int, configure func(*txn.Manager)) {
	f, random, committed := newFixture(t), rand.New(rand.NewPCG(1, 1)), model{}
	if f.manager = txn.NewManager(f.Pipeline, memoryBudget); configure != nil {
		configure(f.manager)
	}
	for range transactionCount {
		c, current := f.begin(txn.Options{Isolation: txn.Isolation(random.IntN(3))}), committed
		saved := current
		c.SetSavepoint("saved")
		for range random.IntN(40) {
			switch random.IntN(12) {
			case 0:
				c.SetSavepoint("SAVED")
				saved = current
			case 1:
				continued, err := c.RollbackToSavepoint("saved")
				require.NoError(t, err)
				c.Transaction = continued
				current = saved
			}
			s := newStatement(random)
			actual, err := s.runOnClient(c)
			require.NoError(t, err)
			var expected result
			current, expected = s.runOnModel(current)
			require.Equal(t, expected, actual, "%+v", s)
		}
		if random.IntN(4) > 0 {
			require.NoError(t, c.commit())
			committed = current
		}
		c.Rollback()
		require.Equal(t, committed.selectRange(byID, 0, 99, false), f.listRows())
	}
	require.Empty(t, f.listTemporaryFiles())
}

// orderObserver lists, in commit order, the markers that the transactions inserted.
type orderObserver struct {
	fixture atomic.Pointer[fixture]
	markers []int
}

func (o *orderObserver) Restore(*statemachine.State) error { return nil }
func (*orderObserver) Rotate(*statemachine.State) error    { return nil }

func (o *orderObserver) Sync() error { return nil }

func (o *orderObserver) Observe(t *logentry.Transaction, _, _ *statemachine.State) error {
	o.markers = append(o.markers, o.fixture.Load().decodeRow(t.Rows[len(t.Rows)-1].After).id)
	return nil
}

// Every committed transaction must have seen what it sees when all run alone, in commit order.
func TestConcurrentSerializableTransactionsEqualTheirSerialExecution(t *testing.T) {
	t.Run("locks in memory", func(t *testing.T) { compareWithSerialExecution(t, 1000, 500) })
	t.Run("locks on disk", func(t *testing.T) { compareWithSerialExecution(t, 4, 60) })
}

func compareWithSerialExecution(t *testing.T, maxLockCount, transactionCount int) {
	const clientCount, firstMarker = 8, 1000
	observer := &orderObserver{}
	f := &fixture{Node: committest.StartWithOptions(t, statemachine.Options{Observer: observer}), t: t, table: newTable()}
	f.manager = txn.NewManager(f.Pipeline, 256<<20)
	f.manager.SetMaxLockCount(maxLockCount)
	observer.fixture.Store(f)
	f.commitInternally(&logentry.Transaction{Catalog: &catalog.Change{PutDatabases: []*catalog.Database{{Name: "d"}}, PutTables: []*catalog.Table{f.table}}})

	type record struct {
		statements []statement
		results    []result
		err        error
	}
	records := make([]record, clientCount*transactionCount)
	var clients sync.WaitGroup
	for clientNumber := range clientCount {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(uint64(clientNumber), 2))
			for i := range transactionCount {
				if clientNumber == 0 && i%100 == 99 {
					f.Log.SetPaused(true)
					f.Log.StepDown(f.Log.PendingCount() / 2)
					f.Log.StartTerm()
				}
				_, _ = f.Pipeline.WaitForEpoch(t.Context())
				number := clientNumber*transactionCount + i
				c, r := &client{f.manager.Begin(serializable), f}, &records[number]
				for n := 1 + random.IntN(4); n > 0 && r.err == nil; n-- {
					s := newStatement(random)
					var actual result
					actual, r.err = s.runOnClient(c)
					r.statements, r.results = append(r.statements, s), append(r.results, actual)
				}
				if r.err == nil {
					r.err = c.insert(row{id: firstMarker + number, value: firstMarker})
				}
				if r.err == nil {
					r.err = c.commit()
				}
				c.Rollback()
				assert.True(t, r.err == nil || slices.ContainsFunc(
					[]error{txn.ErrDeadlock, txn.ErrLeaderChanged, txn.ErrOutcomeUnknown, commit.ErrNotLeader},
					func(expected error) bool { return errors.Is(r.err, expected) }), "unexpected error %v", r.err)
			}
		})
	}
	clients.Wait()
	require.NoError(t, f.WaitForEpoch(t).Barrier(t.Context()))

	serial, isApplied := model{}, make([]bool, len(records))
	for _, marker := range observer.markers {
		r := records[marker-firstMarker]
		isApplied[marker-firstMarker] = true
		require.True(t, r.err == nil || errors.Is(r.err, txn.ErrOutcomeUnknown), "a transaction that failed with %v was applied", r.err)
		for i, s := range r.statements {
			var expected result
			serial, expected = s.runOnModel(serial)
			require.Equal(t, expected, r.results[i], "transaction %d, statement %+v", marker, s)
		}
	}
	for number, r := range records {
		require.True(t, r.err != nil || isApplied[number], "acknowledged transaction %d is lost", number)
	}
	reader := f.begin(repeatableRead)
	for _, indexOrdinal := range []int{byID, byValue, byCode} {
		require.Equal(t, serial.selectRange(indexOrdinal, 0, firstMarker, false), reader.mustScan(indexOrdinal, 0, firstMarker, txn.ScanOptions{}))
	}
	require.Greater(t, len(observer.markers), len(records)/10)
	require.Zero(t, f.manager.GetWaiterCount())
	t.Logf("%d of %d transactions committed", len(observer.markers), len(records))
}

func TestOneOfSimultaneousInsertsOfAUniqueValueSucceeds(t *testing.T) {
	const clientCount, codeCount = 8, 1000
	f := newFixture(t)
	for code := 1; code <= codeCount; code++ {
		var clients sync.WaitGroup
		start := make(chan struct{})
		for clientNumber := range clientCount {
			clients.Go(func() {
				c := &client{f.manager.Begin(readCommitted), f}
				defer c.Rollback()
				<-start
				if c.insert(row{id: code*clientCount + clientNumber, code: code}) == nil {
					assert.NoError(t, c.commit())
				}
			})
		}
		close(start)
		clients.Wait()
	}
	require.Equal(t, codeCount, len(f.listRows()), "rowCount")
}

func TestTableWithoutKeyGetsNewRowIDsAfterALeaderChange(t *testing.T) {
	table := newTable()
	table.Columns[byID].AutoIncrement = false
	table.Primary = &catalog.Index{ID: 3, Kind: catalog.IndexRowID}
	table.Indexes = []*catalog.Index{{ID: 4, Kind: catalog.IndexRowHash, Parts: []catalog.IndexPart{{Column: byID}}}}
	f := newFixtureWithTable(t, table, row{1, 1, 0}, row{1, 2, 0}, row{1, 2, 0})
	f.ChangeLeader(t)
	c := f.begin(repeatableRead)
	require.NoError(t, c.insert(row{1, 2, 0}))
	require.NoError(t, c.Update(t.Context(), table, rowcodec.AppendRowIDKey(nil, table, 2), row{7, 7, 0}.encode()))
	require.ErrorIs(t, c.Delete(t.Context(), table, rowcodec.AppendRowIDKey(nil, table, 5)), txn.ErrRowNotFound)
	require.NoError(t, c.commit())
	require.Equal(t, []row{{1, 1, 0}, {7, 7, 0}, {1, 2, 0}, {1, 2, 0}}, f.listRows())
}

func TestLimitsOfOneTransaction(t *testing.T) {
	table := newTable()
	table.Columns[byCode].Type, table.Indexes = catalog.Type{Kind: catalog.KindBlob, Length: catalog.LongBlobLength, Collation: catalog.CollationBinary}, nil
	f := newFixtureWithTable(t, table)
	c := f.begin(repeatableRead)
	c.AddSize(txn.MaxSize - 1<<20)
	insertLargeRow := func(id int) error {
		_, err := c.Insert(t.Context(), table, rowcodec.Row{encodeInteger(id), encodeInteger(0), make([]byte, 1<<19)}, txn.LockShared)
		return err
	}
	require.NoError(t, insertLargeRow(1))
	require.ErrorIs(t, insertLargeRow(2), txn.ErrTooLarge)
	c.RollbackTo(txn.Mark{})
	require.NoError(t, insertLargeRow(2))
	c.Rollback()

	const rowCount = 201_000
	load := &logentry.Transaction{}
	for id := range rowCount {
		load.Rows = append(load.Rows, logentry.RowChange{TableID: table.ID, Key: f.getKey(id), After: rowcodec.AppendRow(nil, table, row{id: id}.encode())})
	}
	f.commitInternally(load)
	scanner := f.begin(readCommitted)
	require.Len(t, scanner.mustScan(byID, 0, rowCount-1, forUpdate), rowCount-1)
	require.Less(t, scanner.CountLocksInMemory(), rowCount/3)
	require.NoError(t, f.begin(readCommitted).add(rowCount-1, 1))
	blocked := f.startBlocked(func() error { return f.begin(readCommitted).add(1, 1) })
	scanner.Rollback()
	require.NoError(t, <-blocked)
	require.ErrorIs(t, f.begin(txn.Options{ReadOnly: true}).add(1, 1), txn.ErrReadOnly)
}
