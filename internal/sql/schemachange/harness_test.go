package schemachange_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

const strictSQLMode = "STRICT_TRANS_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,NO_ENGINE_SUBSTITUTION"

// harness is one node with the database d. Writers hold mutex for reading.
type harness struct {
	*committest.Node
	t     testing.TB
	epoch *commit.Epoch
	mutex sync.RWMutex
	// beforeLock, if set, runs once before the next schema change takes its locks.
	beforeLock func()
}

func newHarness(t testing.TB, statements ...string) *harness {
	h := &harness{Node: committest.Start(t), t: t}
	h.epoch = h.WaitForEpoch(t)
	for _, sql := range append([]string{"CREATE DATABASE d"}, statements...) {
		require.NoError(t, h.execute(sql))
	}
	return h
}

// LockTables implements schemachange.Locks.
func (h *harness) LockTables(context.Context, []ddl.Name) (func(), error) {
	if hook := h.beforeLock; hook != nil {
		h.beforeLock = nil
		hook()
	}
	h.mutex.Lock()
	return h.mutex.Unlock, nil
}

func (h *harness) newRequest(sql string) schemachange.Request {
	return schemachange.Request{
		Session: ddl.Session{Database: "d", SQLMode: strictSQLMode}, SQL: sql, Locks: h, Base: logentry.Transaction{Origin: logentry.OriginClient},
	}
}

func (h *harness) executeRequest(request schemachange.Request) error {
	_, err := schemachange.Execute(h.t.Context(), h.epoch, request)
	return err
}

func (h *harness) execute(sql string) error { return h.executeRequest(h.newRequest(sql)) }

func requireErrorNumber(t testing.TB, expected uint16, err error) {
	t.Helper()
	require.True(t, sqlerror.HasNumber(err, expected), "expected error %d, actual %v", expected, err)
}

func (h *harness) getTable(name string) *catalog.Table {
	return h.epoch.State().Catalog.Table("d", name)
}

// parseRow parses values separated by "|".
func (h *harness) parseRow(table *catalog.Table, line string) rowcodec.Row {
	row := make(rowcodec.Row, len(table.Columns))
	for columnIndex, text := range strings.Split(line, "|") {
		if text != "NULL" {
			var err error
			row[columnIndex], err = rowcodec.ParseText(nil, &table.Columns[columnIndex].Type, []byte(text))
			require.NoError(h.t, err)
		}
	}
	return row
}

func (h *harness) newInsert(table *catalog.Table, row rowcodec.Row) logentry.RowChange {
	change := logentry.RowChange{TableID: table.ID, After: rowcodec.AppendRow(nil, table, row)}
	if table.HasRowID() {
		rowID, err := h.epoch.AllocateCounter(table.Primary.ID, 1)
		require.NoError(h.t, err)
		change.Key = rowcodec.AppendRowIDKey(nil, table, rowID)
	} else {
		change.Key = rowcodec.AppendPrimaryKey(nil, table, row)
	}
	return change
}

func (h *harness) commitRows(changes []logentry.RowChange) {
	for batch := range slices.Chunk(changes, 5000) {
		require.NoError(h.t, h.epoch.Commit(h.t.Context(), &logentry.Transaction{Rows: batch}))
	}
}

func (h *harness) insert(name string, lines ...string) {
	table := h.getTable(name)
	var changes []logentry.RowChange
	for _, line := range lines {
		changes = append(changes, h.newInsert(table, h.parseRow(table, line)))
	}
	h.commitRows(changes)
}

func formatLines(count int, format func(i int) string) []string {
	lines := make([]string, count)
	for i := range lines {
		lines[i] = format(i)
	}
	return lines
}

// readRows returns the rows of each table in key order. It also requires that storage holds exactly
// these rows and their index entries, and that no ID is reserved.
func (h *harness) readRows() map[string][]rowcodec.Row {
	require.NoError(h.t, h.epoch.Barrier(h.t.Context()))
	view := h.Machine.View()
	defer view.Close()
	require.Empty(h.t, view.Catalog.ReservedIDs)
	for name := range view.ScanRecords("") {
		require.NotRegexp(h.t, "^(schema_change|change_log)/", name)
	}
	stored := map[string]string{}
	iterator, err := view.NewIterator(rowcodec.IndexPrefix(0), nil)
	require.NoError(h.t, err)
	rows, expectedCount := map[string][]rowcodec.Row{}, 0
	keysByIndexID := map[uint32][]string{}
	for iterator.Next() {
		key := string(iterator.Key())
		id, _ := rowcodec.DecodeIndexID(iterator.Key())
		stored[key], keysByIndexID[id] = string(iterator.Value()), append(keysByIndexID[id], key)
	}
	require.NoError(h.t, iterator.Close())
	for _, table := range view.Catalog.AllTables() {
		for _, key := range keysByIndexID[table.Primary.ID] {
			row, err := rowcodec.DecodeRow(nil, table, []byte(stored[key]))
			require.NoError(h.t, err)
			rows[table.Name] = append(rows[table.Name], row)
			if !table.HasRowID() && key != string(rowcodec.AppendPrimaryKey(nil, table, row)) {
				h.t.Fatalf("row %q of %s has key %x", row, table.Name, key)
			}
			for _, index := range table.Indexes {
				if entryKey, value := rowcodec.AppendIndexEntry(nil, table, index, row, []byte(key)); stored[string(entryKey)] != string(value) {
					h.t.Fatalf("index %q lacks row %q", index.Name, row)
				}
			}
			expectedCount += 1 + len(table.Indexes)
		}
	}
	require.Equal(h.t, expectedCount, len(stored), "count of stored keys")
	return rows
}

func (h *harness) formatRows(table *catalog.Table, rows []rowcodec.Row) []string {
	return formatLines(len(rows), func(i int) string {
		texts := make([]string, len(table.Columns))
		for columnIndex, value := range rows[i] {
			if texts[columnIndex] = "NULL"; value != nil {
				text, err := rowcodec.AppendText(nil, &table.Columns[columnIndex].Type, value)
				require.NoError(h.t, err)
				texts[columnIndex] = string(text)
			}
		}
		return strings.Join(texts, "|")
	})
}

func (h *harness) readLines(name string) []string {
	return h.formatRows(h.getTable(name), h.readRows()[name])
}

// hookEvaluator computes every expression as the constant 1, after calling hook.
type hookEvaluator struct{ hook func() error }

func (e hookEvaluator) Compile(_ context.Context, _ ddl.Session, _ *catalog.Table, _ string, target *catalog.Column) (func(rowcodec.Row) (rowcodec.Value, error), error) {
	if target == nil {
		return func(rowcodec.Row) (rowcodec.Value, error) { return nil, e.hook() }, nil
	}
	return func(rowcodec.Row) (rowcodec.Value, error) { return rowcodec.AppendInt(nil, &target.Type, 1), e.hook() }, nil
}

func (hookEvaluator) ExpandWildcards(_ context.Context, _ *catalog.Catalog, view *catalog.Object) string {
	return view.Body
}

func formatPair(i int) string { return fmt.Sprintf("%d|%d", i, 1000-i) }

func (hookEvaluator) EvaluateSchedule(context.Context, ddl.Session, string) (sqlvalue.Value, error) {
	return sqlvalue.Value{}, errors.ErrUnsupported
}
