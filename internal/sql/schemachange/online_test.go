package schemachange_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlerror"
	_ "github.com/transload/transload/internal/sql/indexkey" // Registers the evaluator of functional indexes.
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

func generateBytes(seed, count int) []byte {
	result := make([]byte, count)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16), byte(seed >> 24)}).Read(result)
	return result
}

// writer inserts, deletes and swaps the values of table t (id, a), keeping a unique.
type writer struct {
	*harness
	random    *rand.Rand
	values    map[int]int
	lastValue int
}

const keyCount = 3000

func (w *writer) formatRow(id int) string { return fmt.Sprintf("%d|%d", id, w.values[id]) }

// submitTransaction seldom waits for the commit, so that a build also meets pending transactions.
func (w *writer) submitTransaction() error {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	table := w.getTable("t")
	var deletes, inserts []logentry.RowChange
	ids := []int{w.random.IntN(keyCount / 2), keyCount/2 + w.random.IntN(keyCount/2)}
	for _, id := range ids {
		if w.values[id] != 0 {
			change := w.newInsert(table, w.parseRow(table, w.formatRow(id)))
			change.Before, change.After = change.After, nil
			deletes = append(deletes, change)
		}
	}
	w.values[ids[0]], w.values[ids[1]] = w.values[ids[1]], w.values[ids[0]]
	if w.lastValue++; w.random.IntN(3) == 0 {
		w.values[ids[0]] = w.lastValue * w.random.IntN(2)
	}
	for _, id := range ids {
		if w.values[id] != 0 {
			inserts = append(inserts, w.newInsert(table, w.parseRow(table, w.formatRow(id))))
		}
	}
	future, err := w.epoch.Submit(w.t.Context(), &logentry.Transaction{Rows: append(deletes, inserts...)})
	if err == nil && w.random.IntN(20) == 0 {
		return future.Wait(w.t.Context())
	}
	return err
}

func TestOnlineChangesKeepConcurrentWrites(t *testing.T) {
	for _, memoryBudget := range []int{0, 1 << 12} {
		h := newHarness(t, "CREATE TABLE t (id int primary key, a int)")
		w := &writer{harness: h, random: rand.New(rand.NewPCG(1, 1)), values: map[int]int{}, lastValue: keyCount}
		for id := range keyCount {
			w.values[id] = id + 1
		}
		h.insert("t", formatLines(keyCount, w.formatRow)...)
		for _, sql := range []string{
			"CREATE UNIQUE INDEX u ON t (a)", "ALTER TABLE t MODIFY a bigint NOT NULL", "ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (a), ADD UNIQUE (id)",
			"ALTER TABLE t MODIFY a varchar(20)", "CREATE INDEX k ON t (id DESC, a(2))",
		} {
			result := make(chan error, 1)
			request := h.newRequest(sql)
			request.MemoryBudget = memoryBudget
			go func() { result <- h.executeRequest(request) }()
			for count := 0; count == 0 || len(result) == 0; count++ {
				require.NoError(t, w.submitTransaction())
			}
			require.NoError(t, <-result, sql)
			var expected []string
			for id := range maps.Keys(w.values) {
				if w.values[id] != 0 {
					expected = append(expected, w.formatRow(id))
				}
			}
			require.Equal(t, slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(h.readLines("t"))), sql)
		}
	}
}

func TestOnlineChangeRejectsViolationsWrittenMeanwhile(t *testing.T) {
	for _, c := range []struct {
		sql      string
		lines    []string
		expected uint16
	}{
		{"CREATE UNIQUE INDEX u ON t (a)", []string{"2|1"}, sqlerror.DuplicateEntry},
		{"CREATE UNIQUE INDEX u ON t (a)", []string{"2|5", "3|5"}, sqlerror.DuplicateEntry},
		{"ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (a)", []string{"2|1"}, sqlerror.DuplicateEntry},
		{"ALTER TABLE t MODIFY a tinyint", []string{"2|128"}, sqlerror.OutOfRange},
		{"ALTER TABLE t MODIFY a int NOT NULL", []string{"2|NULL"}, 1138},
	} {
		h := newHarness(t, "CREATE TABLE t (id int primary key, a int)")
		h.insert("t", "1|1")
		h.beforeLock = func() { h.insert("t", c.lines...) }
		requireErrorNumber(t, c.expected, h.execute(c.sql))
		require.Equal(t, append([]string{"1|1"}, c.lines...), h.readLines("t"))
	}
}

func TestWritersRunDuringTheBuild(t *testing.T) {
	h := newHarness(t, "CREATE TABLE t (a int, b int)")
	h.insert("t", "1|1")
	request := h.newRequest("ALTER TABLE t ADD g int AS (1) STORED, ADD KEY (g)")
	var once sync.Once
	request.Evaluator = hookEvaluator{func() error {
		once.Do(func() {
			require.True(t, h.mutex.TryRLock(), "the build holds the table lock")
			defer h.mutex.RUnlock()
			h.insert("t", "1|1", "2|2")
		})
		return nil
	}}
	require.NoError(t, h.executeRequest(request))
	h.insert("t", "3|3|1")
	require.Equal(t, []string{"1|1|1", "1|1|1", "2|2|1", "3|3|1"}, h.readLines("t"))
}

func TestIndexExpressionIsValidatedOncePerRow(t *testing.T) {
	h := newHarness(t, "CREATE TABLE t (a varchar(9))")
	h.insert("t", "x", "y", "z")
	request, evaluationCount := h.newRequest("CREATE INDEX i ON t ((REPLACE(a, 'x', 'y')))"), 0
	request.Evaluator = hookEvaluator{func() error {
		evaluationCount++
		return nil
	}}
	require.NoError(t, h.executeRequest(request))
	require.Equal(t, 3, evaluationCount)
}

func BenchmarkCreateIndex(b *testing.B) {
	const rowCount = 2_000_000
	h := newHarness(b, "CREATE TABLE t (id int primary key, k int, c char(120), pad char(60))")
	table := h.getTable("t")
	for first := 0; first < rowCount; first += 10000 {
		var changes []logentry.RowChange
		for id := first; id < first+10000; id++ {
			digits := generateBytes(id, 184)
			k := rowcodec.DecodeUint(&table.Columns[1].Type, digits[180:]) % rowCount
			for i := range digits {
				digits[i] = '0' + digits[i]%10
			}
			changes = append(changes, h.newInsert(table, h.parseRow(table, fmt.Sprintf("%d|%d|%s|%s", id, k, digits[:119], digits[119:178]))))
		}
		h.commitRows(changes)
	}
	require.NoError(b, h.Machine.Flush())
	for _, column := range []string{"k", "c"} {
		b.Run(column, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, h.execute("CREATE INDEX i ON t ("+column+")"))
				require.NoError(b, h.execute("DROP INDEX i ON t"))
			}
		})
	}
}

func BenchmarkChangePrimaryKeyType(b *testing.B) {
	h := newHarness(b, "CREATE TABLE t (id int primary key, note char(36))")
	h.insert("t", formatLines(100_000, func(id int) string { return fmt.Sprintf("%d|%x", id, generateBytes(id, 18)) })...)
	for b.Loop() {
		for _, columnType := range []string{"bigint", "int"} {
			request := h.newRequest("ALTER TABLE t MODIFY id " + columnType)
			request.Locks = nil
			require.NoError(b, h.executeRequest(request))
		}
	}
}

// The statement applies at most 1,000 changes a second, and the writer seldom waits for its commits.
func TestStatementEndsBesideAFasterWriter(t *testing.T) {
	t.Parallel()
	h := newHarness(t, "CREATE TABLE t (id int primary key, a int)")
	w := &writer{harness: h, random: rand.New(rand.NewPCG(1, 1)), values: map[int]int{0: 1}, lastValue: 1}
	h.insert("t", w.formatRow(0))
	request := h.newResumableRequest("ADD KEY (a)", func() error { return poll.Sleep(t.Context(), time.Millisecond) })
	result := make(chan error, 1)
	go func() { result <- h.executeRequest(request) }()
	for len(result) == 0 {
		require.NoError(t, w.submitTransaction())
	}
	require.NoError(t, <-result)
	require.NotEmpty(t, h.readLines("t"))
}
