//go:build mysql

package load_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/testenv/proxy"
	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Most documents have one shape. The others have the same text with other types, or paths that no earlier document had.
func testLearnedPathsKeepDocumentsExact(f *fixture) {
	const rowCount = 6000
	const document = `CASE n % 300
		WHEN 1 THEN JSON_OBJECT('n', CAST(7 AS UNSIGNED), 'list', JSON_ARRAY(1.5, DATE '2024-01-01'), 's', CAST('x' AS BINARY))
		WHEN 2 THEN JSON_OBJECT(CONCAT('key', n), 2.5, 'n', CAST(7 AS DECIMAL))
		WHEN 3 THEN JSON_OBJECT('list"[0]', 1.5, 'it''s \\', TIME '-01:02:03', '', CAST(1 AS UNSIGNED))
		WHEN 4 THEN JSON_OBJECT('list', 1.5)
		WHEN 5 THEN CAST(1.5 AS JSON)
		WHEN 6 THEN NULL
		ELSE JSON_OBJECT('n', 7, 'list', JSON_ARRAY(1.5e0, '2024-01-01'), 's', 'x', 'o''c 😀.*', 1, '', 2) END`
	tables := []string{"narrow", "wide", "keyless"}
	for i, table := range tables {
		key := "PRIMARY KEY"
		if table == "keyless" {
			key = "KEY"
		}
		f.execute("CREATE TABLE " + table + " (name CHAR(8), id INT, a JSON, b JSON, filler TEXT, " + key + " (name DESC, id))")
		f.insertSeries(table, fmt.Sprintf("n DIV 100, n, %s, JSON_OBJECT(n, 0.5), REPEAT('x', %d)", document, 2000*min(i, 1)), rowCount)
		f.execute("ANALYZE TABLE " + table)
	}
	f.load(load.Options{ConnectionCount: 2, RangeQueryBytes: 1 << 20})
	f.requireEqual()
	// The stream carries the stored documents.
	for _, table := range tables {
		f.execute("CREATE TABLE streamed LIKE "+table, "INSERT INTO streamed TABLE "+table)
		f.requireEqual()
		require.Equal(f.t, f.listJSONTypes("streamed"), f.listJSONTypes(table))
		f.execute("DROP TABLE streamed")
	}
	for _, table := range tables {
		f.execute("SET sql_log_bin = 0", "UPDATE "+table+" SET a = NULL WHERE id IN (110, 1110)",
			"UPDATE "+table+` SET a = JSON_OBJECT('n', 7, 'list', IF(id = 110, JSON_ARRAY(1.5, '2024-01-01'), JSON_ARRAY(1.5e0, DATE '2024-01-01')),
				's', 'x', 'o''c 😀.*', 1, '', 2) WHERE id IN (110, 1110)`, "SET sql_log_bin = 1")
	}
	require.Len(f.t, f.verify().ListDifferences(), 2+2+4)
}

// listJSONTypes returns the types of the values in the documents that the node has stored for a table, by the id of the row.
func (f *fixture) listJSONTypes(name string) map[string][]int {
	types := map[string][]int{}
	view := f.node.Machine.View()
	defer view.Close()
	table := view.Catalog.Table(f.database, name)
	iterator, err := view.NewIterator(rowcodec.IndexBounds(table.Primary.ID))
	require.NoError(f.t, err)
	for iterator.Next() {
		row, err := rowcodec.DecodeRow(nil, table, iterator.Value())
		require.NoError(f.t, err)
		for columnIndex, value := range row {
			if table.Columns[columnIndex].Type.Kind != catalog.KindJSON {
				continue
			}
			root, err := binaryjson.Decode(value)
			require.NoError(f.t, err)
			for nodes := []binaryjson.Node{root}; len(nodes) > 0; nodes = append(nodes[1:], nodes[0].Children...) {
				types[string(row[1])] = append(types[string(row[1])], sqlvalue.GetJSONType(&nodes[0]))
			}
		}
	}
	require.NoError(f.t, iterator.Close())
	require.NotEmpty(f.t, types)
	return types
}

func testDigestsWithLearnedPathsDetectTypes(f *fixture) {
	f.execute("CREATE TABLE t (id INT PRIMARY KEY, a JSON)")
	f.insertSeries("t", "n, IF(n % 2, JSON_ARRAY(1.5e0, 'x'), IF(n % 4, CAST(1.5 AS JSON), NULL))", 2000)
	f.load(load.Options{})
	report, err := f.tryVerify(verify.Options{ConnectionCount: 1}, func() {})
	require.NoError(f.t, err)
	require.Zero(f.t, report.TransferredRows)
	f.execute("SET sql_log_bin = 0", "REPLACE INTO t VALUES (1999, JSON_ARRAY(1.5, 'x'))", "SET sql_log_bin = 1")
	report, err = f.tryVerify(verify.Options{ConnectionCount: 1}, func() {})
	require.NoError(f.t, err)
	require.Len(f.t, report.ListDifferences(), 1)
}

// The reader stalls until the source has ended the query, whose result does not fit the socket's buffers.
func (f *fixture) countTimeouts() (count int) {
	require.NoError(f.t, f.pool.QueryRow("SHOW GLOBAL STATUS LIKE 'Max_execution_time_exceeded'").Scan(new(string), &count))
	return count
}

func testReadContinuesAfterItsTimeLimit(f *fixture) {
	const rowCount = 400
	f.execute("CREATE TABLE t (id INT PRIMARY KEY, filler LONGTEXT)")
	f.insertSeries("t", "n, REPEAT('x', 100000)", rowCount)
	snapshot := f.openSnapshot(1)
	table, visitedCount := f.planTable(snapshot, "t"), int64(0)
	initialTimeoutCount := f.countTimeouts()
	jobs := []*scan.Job{{Targets: []*scan.Target{{Table: table, Ranges: []scan.Range{{}}}}}}
	require.NoError(f.t, scan.Run(f.ctx, snapshot, jobs, scan.Options{}, func(ctx context.Context, rangeQuery *scan.RangeQuery) error {
		return rangeQuery.Read(ctx, func(_ []byte, row rowcodec.Row) error {
			if visitedCount++; visitedCount == 1 {
				time.Sleep(2 * time.Second)
			}
			assert.Equal(f.t, visitedCount, rowcodec.DecodeInt(&table.Columns[0].Type, row[0]))
			return nil
		})
	}))
	require.EqualValues(f.t, rowCount, visitedCount)
	require.Greater(f.t, f.countTimeouts(), initialTimeoutCount)
}

// Closed sockets are what the source sees of a killed process.
func testSilentReadEndsWithItsClient(f *fixture) {
	f.execute("CREATE TABLE t (id INT PRIMARY KEY)")
	f.insertSeries("t", "n", 1000)
	link := proxy.Interpose(f.t, &f.config.Address)
	for i, hasTimeLimit := range []bool{false, true} {
		snapshot := f.openSnapshot(3)
		query := source.ReadQuery{Table: f.planTable(snapshot, "t"), Text: "SUM(SLEEP(0.02)) FROM " + f.database + ".t", HasTimeLimit: hasTimeLimit}
		var read sync.WaitGroup
		read.Go(func() {
			_, _ = snapshot.Read(f.ctx, snapshot.Connections[2], query, func([][]byte) error { return nil }) // The connection is dropped.
		})
		f.waitForStatement("%SUM(SLEEP(0._2))%")
		link.DropConnections()
		read.Wait()
		snapshot.Close()
		f.execute(stallLimit, fmt.Sprintf("ALTER TABLE t ADD COLUMN added%d INT", i))
	}
}

func testVerifyContinuesFromSavedProgress(f *fixture) {
	f.createAlterableTable("")
	f.execute("CREATE INDEX by_a ON t (a)")
	f.load(load.Options{})
	expected := f.changeFirstRowUnlogged()
	parentContext := f.ctx
	ctx, cancel := context.WithCancel(parentContext)
	defer cancel()
	var progress []byte
	f.ctx = ctx
	_, err := f.tryVerify(verify.Options{ConnectionCount: 1, Throttle: rate.NewLimiter(2000, 100), SaveProgress: func(saved []byte) {
		if progress = saved; bytes.Contains(saved, []byte("id=1")) {
			cancel()
		}
	}}, func() {})
	require.ErrorIs(f.t, err, context.Canceled)
	f.ctx = parentContext

	// Row 1 is equal from now on, so its difference is reported only if its range is not compared again.
	f.execute("SET sql_log_bin = 0", "UPDATE t SET note = REPEAT('x', 200) WHERE id = 1", "SET sql_log_bin = 1", "UPDATE t SET a = a + 1")
	requireDifferences := func(expected ...string) {
		report, err := f.tryVerify(verify.Options{Progress: progress}, func() {})
		require.NoError(f.t, err)
		require.EqualValues(f.t, 2000, report.ComparedRows)
		require.ElementsMatch(f.t, expected, report.ListDifferences())
	}
	requireDifferences(expected...)
	table := f.node.Machine.State().Catalog.Table(f.database, "t")
	indexStart, _ := rowcodec.IndexBounds(table.Indexes[0].ID)
	require.NoError(f.t, f.getEpoch().Commit(f.ctx, &logentry.Transaction{Writes: []logentry.Write{{Key: append(indexStart, 0), Value: []byte{}}}}))
	requireDifferences(expected[0], table.QualifiedName()+": index `"+table.Indexes[0].Name+"` does not match the cluster's rows")
}

// The application's statements take ten times as long while any read runs.
func testReadLimitFollowsTheApplication(f *fixture) {
	const connectionCount, clientCount = 4, 8
	f.execute("CREATE TABLE t (id INT PRIMARY KEY)")
	// The throttle's state belongs to an address.
	proxy.Interpose(f.t, &f.config.Address)
	snapshot := f.openSnapshot(connectionCount)
	query := source.ReadQuery{Table: f.planTable(snapshot, "t"), HasTimeLimit: true, IsThrottled: true, SummarizedBytes: 100e6}
	ctx, cancel := context.WithCancel(f.ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { snapshot.MonitorHealth(ctx, func() {}) })
	var lockHolders []string
	for i, conn := range snapshot.Connections {
		query := query
		query.Text = fmt.Sprintf("GET_LOCK('read%d', 0), SLEEP(0.1), RELEASE_LOCK('read%[1]d')", i)
		lockHolders = append(lockHolders, fmt.Sprintf("IS_USED_LOCK('read%d')", i))
		group.Go(func() {
			for err := error(nil); err == nil; {
				_, err = snapshot.Read(ctx, conn, query, func([][]byte) error { return nil })
			}
		})
	}
	waitForThrottling := func(expected bool) {
		require.NoError(f.t, poll.WaitUntil(f.ctx, func() error {
			if limit := snapshot.GetReadLimit(); (limit < connectionCount) != expected {
				return fmt.Errorf("the read limit is %d; expected throttling: %t", limit, expected)
			}
			return nil
		}))
	}
	waitForThrottling(false)
	var isStopped atomic.Bool
	for range clientCount {
		session := f.openSession()
		group.Go(func() {
			for !isStopped.Load() && ctx.Err() == nil {
				_, err := session.ExecContext(f.ctx, "DO SLEEP(IF("+strings.Join(lockHolders, " OR ")+", 0.1, 0.01))")
				assert.NoError(f.t, err)
			}
		})
	}
	waitForThrottling(true)
	isStopped.Store(true)
	waitForThrottling(false)
}
