//go:build mysql

package load_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/migration/verify/copycheck"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/types/rowcodec"
)

// checkedLoad is a load with the one-pass check. Its tables have one constant revision, so the check gets no hint from the stream.
type checkedLoad struct {
	*fixture
	checker *copycheck.Checker
	saved   atomic.Pointer[[]byte]
}

const constantRevision = "constant"

func (c *checkedLoad) startChecker(progress []byte) {
	c.checker = copycheck.New(c.ctx, copycheck.Options{
		Source: c.config, Databases: []string{c.database}, Machine: c.node.Machine, Feed: &c.feed, MinimumLoadBytes: 1,
		Progress: progress, SaveProgress: func(progress []byte) { c.saved.Store(&progress) },
		GetRevision:       func(*statemachine.State, *catalog.Table) string { return constantRevision },
		EstimateLoadBytes: func(*statemachine.State) int64 { return 1 },
		Logger:            slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})),
	})
	c.t.Cleanup(c.checker.Close)
}

func newCheckedLoad(t *testing.T, server *mysqltest.Server) *checkedLoad {
	c := &checkedLoad{fixture: newFixture(t, server)}
	c.startChecker(nil)
	return c
}

// compare returns the number of rows that the check has shown equal, and the report of the comparison of the others.
func (c *checkedLoad) compare() (checkedRowCount int64, report *verify.Report) {
	progress, err := c.checker.Finish(c.ctx, c.newViewOpener(func() {}))
	require.NoError(c.t, err)
	revisions := map[uint32]string{}
	for _, table := range c.node.Machine.State().Catalog.AllTables() {
		revisions[table.ID] = constantRevision
	}
	report, err = c.tryVerify(verify.Options{Progress: progress, Revisions: revisions}, func() {})
	require.NoError(c.t, err)
	return verify.CountComparedRows(progress), report
}

// stream executes statements on the source and applies them.
func (c *checkedLoad) stream(statements ...string) {
	c.execute(statements...)
	executed, err := source.ReadExecutedGTIDSet(c.ctx, c.config)
	require.NoError(c.t, err)
	require.NoError(c.t, c.followUntil(c.ctx, c.getEpoch(), executed, nil))
}

// skip executes statements on the source, and commits only their GTIDs.
func (c *checkedLoad) skip(statements ...string) {
	c.execute(statements...)
	executed, err := source.ReadExecutedGTIDSet(c.ctx, c.config)
	require.NoError(c.t, err)
	c.commit(logentry.Transaction{Origin: logentry.OriginSource, GTIDs: executed.Subtract(c.node.Machine.State().SourceGTIDSet())})
}

func (c *checkedLoad) commit(transaction logentry.Transaction) {
	require.NoError(c.t, c.getEpoch().Commit(c.ctx, &transaction))
}

func (c *checkedLoad) getTable(name string) *catalog.Table {
	return c.node.Machine.State().Catalog.Table(c.database, name)
}

func (c *checkedLoad) readEntries(index *catalog.Index) (writes []logentry.Write) {
	view := c.node.Machine.View()
	defer view.Close()
	iterator, err := view.NewIterator(rowcodec.IndexBounds(index.ID))
	require.NoError(c.t, err)
	for iterator.Next() {
		writes = append(writes, logentry.Write{Key: bytes.Clone(iterator.Key()), Value: append([]byte{}, iterator.Value()...)})
	}
	require.NoError(c.t, iterator.Close())
	return writes
}

// streamAndRestore stores the earlier rows of table again after statements.
func (c *checkedLoad) streamAndRestore(table string, statements ...string) {
	earlier := c.readEntries(c.getTable(table).Primary)
	c.stream(statements...)
	c.commit(logentry.Transaction{Writes: earlier})
}

// corruptLastColumn gives the second row the value of the third.
func (c *checkedLoad) corruptLastColumn(name string) {
	table := c.getTable(name)
	entries := c.readEntries(table.Primary)
	row, rowError := rowcodec.DecodeRow(nil, table, entries[1].Value)
	other, otherError := rowcodec.DecodeRow(nil, table, entries[2].Value)
	require.NoError(c.t, errors.Join(rowError, otherError))
	row[len(row)-1] = other[len(row)-1]
	c.commit(logentry.Transaction{Writes: []logentry.Write{{Key: entries[1].Key, Value: rowcodec.AppendRow(nil, table, row)}}})
}

// runLookups stands for a later round of the load, and returns the progress that it saves.
func (c *checkedLoad) runLookups() []byte {
	c.stream("UPDATE busy SET amount = amount + 1 WHERE id = 1")
	return c.waitForProgress()
}

// waitForProgress returns saved progress that includes all earlier reads.
func (c *checkedLoad) waitForProgress() []byte {
	// The queue of commits has passed the first call once the others have returned.
	for range 4 {
		c.checker.CheckReads(nil)
	}
	c.saved.Store(nil)
	require.NoError(c.t, poll.WaitUntil(c.ctx, func() error {
		if c.checker.CheckReads(nil); c.saved.Load() == nil {
			return errors.New("no progress was saved")
		}
		return nil
	}))
	return *c.saved.Load()
}

const checkedTableRowCount, checkedTableCount = 600, 7

func (c *checkedLoad) createTables() {
	c.execute("CREATE TABLE items (id INT PRIMARY KEY, note TEXT, price DECIMAL(9,2))", "CREATE TABLE busy (id INT PRIMARY KEY, amount INT, KEY (amount))",
		"CREATE TABLE parents (id INT PRIMARY KEY, code INT UNIQUE)", "CREATE TABLE keyless (amount INT)", "CREATE TABLE documents (id INT PRIMARY KEY, body JSON)",
		"CREATE TABLE events (code VARCHAR(9), amount INT, KEY (code))",
		"CREATE TABLE children (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES parents (code) ON DELETE CASCADE ON UPDATE CASCADE)")
	for _, table := range [][2]string{
		{"items", "n, 'note', n / 4"}, {"busy", "n, n"}, {"parents", "n, n"}, {"children", "n"}, {"keyless", "n"}, {"events", "CONCAT(IF(n % 2, 'c', 'C'), n DIV 2), n"},
		{"documents", "n, IF(n % 2, JSON_ARRAY(1.5), JSON_ARRAY(1.5e0))"},
	} {
		c.insertSeries(table[0], table[1], checkedTableRowCount)
	}
}

// plantedBug has the effect of a bug of the load on the first read of table, or of a bug of the stream.
type plantedBug struct {
	name, table string
	inRead      func(c *checkedLoad, read *scan.ReadChecksum) (isReported bool)
	inStream    func(c *checkedLoad)
}

func deleteRange(c *checkedLoad, read *scan.ReadChecksum) bool {
	lower, upper := read.Range.EncodeKeys(read.Table)
	c.commit(logentry.Transaction{DeleteSpans: []logentry.Span{{Start: lower, End: upper}}})
	return true
}

// omitRow removes the first or the last row of read from the copy and from the checksum.
func omitRow(c *checkedLoad, read *scan.ReadChecksum, isLast bool) bool {
	lower, upper := read.Range.EncodeKeys(read.Table)
	entries := slices.DeleteFunc(c.readEntries(read.Table.Primary), func(entry logentry.Write) bool {
		return bytes.Compare(entry.Key, lower) < 0 || bytes.Compare(entry.Key, upper) >= 0
	})
	if isLast {
		slices.Reverse(entries)
	}
	row, err := rowcodec.DecodeRow(nil, read.Table, entries[0].Value)
	require.NoError(c.t, err)
	hash, err := read.HashRow(row, new([]byte))
	require.NoError(c.t, err)
	read.RowCount, read.Sum = read.RowCount-1, read.Sum-hash
	c.commit(logentry.Transaction{DeleteSpans: []logentry.Span{{Start: entries[0].Key, End: append(bytes.Clone(entries[0].Key), 0)}}})
	return true
}

var plantedBugs = []plantedBug{
	{name: "ReadEndsEarly", table: "items", inRead: func(c *checkedLoad, read *scan.ReadChecksum) bool { return omitRow(c, read, true) }},
	{name: "LostChunk", table: "items", inRead: deleteRange},
	{name: "OmittedRange", table: "items", inRead: func(c *checkedLoad, read *scan.ReadChecksum) bool { return !deleteRange(c, read) }},
	{name: "WrongDecoder", table: "items", inRead: func(c *checkedLoad, _ *scan.ReadChecksum) bool { c.corruptLastColumn("items"); return true }},
	{name: "WrongJSONType", table: "documents", inRead: func(c *checkedLoad, _ *scan.ReadChecksum) bool { c.corruptLastColumn("documents"); return true }},
	{name: "WrongBinlogDecoder", table: "items", inStream: func(c *checkedLoad) {
		c.stream("UPDATE items SET price = 7 WHERE id = 2")
		c.corruptLastColumn("items")
	}},
	{name: "SkippedInsert", table: "items", inStream: func(c *checkedLoad) { c.skip("INSERT INTO items VALUES (9999, '', 0)") }},
	{name: "SkippedDelete", table: "items", inStream: func(c *checkedLoad) { c.streamAndRestore("items", "DELETE FROM items WHERE id = 7") }},
	{name: "SkippedTruncate", table: "items", inStream: func(c *checkedLoad) { c.skip("TRUNCATE items") }},
	{name: "SkippedKeylessInsert", table: "keyless", inStream: func(c *checkedLoad) { c.skip("INSERT INTO keyless VALUES (1)") }},
	{name: "SkippedDuplicateOfAnIndexedRow", table: "events", inStream: func(c *checkedLoad) { c.skip("INSERT INTO events VALUES ('c1', 3)") }},
	{name: "SkippedUpdateOfAnIndexedRow", table: "events", inStream: func(c *checkedLoad) { c.streamAndRestore("events", "UPDATE events SET amount = 0 WHERE amount = 7") }},
	{name: "SkippedInsertWithANullKey", table: "events", inStream: func(c *checkedLoad) { c.skip("INSERT INTO events VALUES (NULL, 3)") }},
	{name: "SkippedInsertWithACommonKey", table: "events", inStream: func(c *checkedLoad) {
		c.stream("UPDATE events SET code = 'common' LIMIT 100")
		c.skip("INSERT INTO events VALUES ('common', 3)")
	}},
	{name: "SkippedXACommit", table: "items", inStream: func(c *checkedLoad) {
		c.stream("XA START 'x'", "DELETE FROM items WHERE id = 7", "XA END 'x'", "XA PREPARE 'x'")
		c.runLookups()
		c.skip("XA COMMIT 'x'")
	}},
	{name: "SkippedUpdateBeforeAMinimalImage", table: "items", inStream: func(c *checkedLoad) {
		c.streamAndRestore("items", "UPDATE items SET note = 'lost' WHERE id = 7")
		c.stream("SET binlog_row_image = MINIMAL", "UPDATE items SET price = 0 WHERE id = 7", "SET binlog_row_image = FULL")
	}},
	{name: "KeyChangeKeepsTheOldRow", table: "items", inStream: func(c *checkedLoad) { c.streamAndRestore("items", "UPDATE items SET id = 9999 WHERE id = 7") }},
	{name: "RepeatedTransaction", table: "items", inStream: func(c *checkedLoad) {
		c.stream("UPDATE items SET note = 'first' WHERE id = 7")
		c.streamAndRestore("items", "UPDATE items SET note = 'second' WHERE id = 7")
	}},
	{name: "MissedDeleteCascade", table: "children", inStream: func(c *checkedLoad) { c.streamAndRestore("children", "DELETE FROM parents WHERE id = 7") }},
	{name: "MissedUpdateCascade", table: "children", inStream: func(c *checkedLoad) { c.streamAndRestore("children", "UPDATE parents SET code = 9999 WHERE id = 7") }},
	{name: "WrongRewrite", table: "items", inStream: func(c *checkedLoad) {
		c.stream("ALTER TABLE items MODIFY price DECIMAL(12,3)")
		c.corruptLastColumn("items")
	}},
	{name: "WrongIndexEntry", table: "busy", inStream: func(c *checkedLoad) {
		entry := c.readEntries(c.getTable("busy").Indexes[0])[9]
		entry.Key = append(entry.Key, 0)
		c.commit(logentry.Transaction{Writes: []logentry.Write{entry}})
	}},
}

func testPlantedBug(c *checkedLoad, bug plantedBug, laterRoundCount int) {
	c.createTables()
	c.load(load.Options{RangeQueryBytes: 4000, ConnectionCount: 2, CheckReads: func(reads []*scan.ReadChecksum) {
		c.checker.CheckReads(slices.DeleteFunc(reads, func(read *scan.ReadChecksum) bool {
			return bug.inRead != nil && read.Table.Name == bug.table && read.Range.Lower == nil && !bug.inRead(c, read)
		}))
	}})
	if c.runLookups(); bug.inStream != nil {
		bug.inStream(c)
	}
	for round := range laterRoundCount {
		if progress := c.runLookups(); round == laterRoundCount-1 { // The leader changes.
			c.checker.Close()
			c.startChecker(progress)
		}
	}
	checkedRowCount, actual := c.compare()
	require.Len(c.t, actual.DifferingTables, 1)
	require.Equal(c.t, bug.table, actual.DifferingTables[0].Name)
	require.Equal(c.t, c.verify().DifferingTables, actual.DifferingTables)
	require.GreaterOrEqual(c.t, checkedRowCount, int64((checkedTableCount-1)*checkedTableRowCount-1), "the other tables need no second pass")
}

func TestOnePassCheck(t *testing.T) {
	t.Parallel()
	server := mysqltest.Start(t, "--max-allowed-packet=128M")
	for _, bug := range plantedBugs {
		// A mismatch is found at the last snapshot, is pending at a leader change, or is confirmed by a second lookup.
		for laterRoundCount := range 3 {
			if laterRoundCount == 0 || bug.inStream != nil && (laterRoundCount == 1 || bug.name == "SkippedDelete") {
				t.Run(fmt.Sprint(bug.name, "/", laterRoundCount), func(t *testing.T) { testPlantedBug(newCheckedLoad(t, server), bug, laterRoundCount) })
			}
		}
	}
	t.Run("ReadStartsLateAtAPartialBound", func(t *testing.T) {
		c := newCheckedLoad(t, server)
		c.execute("CREATE TABLE pairs (a INT, b INT, PRIMARY KEY (a, b))")
		c.insertSeries("pairs", "n * 1000, n", checkedTableRowCount)
		var delayed []*scan.ReadChecksum
		c.load(load.Options{RangeQueryBytes: 4000, ConnectionCount: 2, CheckReads: func(reads []*scan.ReadChecksum) {
			c.checker.CheckReads(slices.DeleteFunc(reads, func(read *scan.ReadChecksum) bool {
				if delayed != nil || len(read.Range.Lower) != 1 || read.RowCount == 0 {
					return false
				}
				delayed = append(delayed, read)
				return omitRow(c, read, false)
			}))
		}})
		require.Len(t, delayed, 1)
		progress := c.waitForProgress() // The leader changes while the lookup is pending.
		c.checker.Close()
		c.startChecker(progress)
		c.checker.CheckReads(delayed)
		_, report := c.compare()
		require.Len(t, report.DifferingTables, 1)
	})
	t.Run("EveryTypeMatchesItsText", func(t *testing.T) {
		c := newCheckedLoad(t, server)
		c.createEdgeValueTables()
		c.execute("CREATE TABLE busy (id INT PRIMARY KEY, amount INT)")
		readCount := 0
		c.load(load.Options{CheckReads: func(reads []*scan.ReadChecksum) {
			readCount += len(slices.DeleteFunc(slices.Clone(reads), func(read *scan.ReadChecksum) bool { return read.Range.Lower != nil }))
			c.checker.CheckReads(reads)
		}})
		require.Greater(t, readCount, len(edgeValues))
		require.Equal(t, readCount, bytes.Count(c.runLookups(), []byte(`"ranges":[{}]`)), "tables that are checked from start to end")
	})
	t.Run("ConcurrentWritesCauseNoSecondPass", func(t *testing.T) {
		c := newCheckedLoad(t, server)
		c.createTables()
		stop := c.startWriters(func(sequence int64) string {
			return fmt.Sprintf([]string{
				"UPDATE items SET price = price + 1 WHERE id IN (1, %d)", "REPLACE INTO busy VALUES (%d, RAND() * 99)",
				"UPDATE documents SET body = JSON_ARRAY(NOW(6)) WHERE id = %d", "UPDATE events SET code = IF(code LIKE 'c%%', amount, 'C7') WHERE amount = %d AND amount %% 23 = 0",
				"UPDATE events SET amount = -amount WHERE code = CONCAT('c', %d DIV 2)",
			}[sequence%5], 1+sequence*7%checkedTableRowCount)
		})
		c.load(load.Options{SnapshotAge: 100 * time.Millisecond, Throttle: rate.NewLimiter(30_000, 1000), ConnectionCount: 2, CheckReads: c.checker.CheckReads})
		checkedRowCount, report := c.compare()
		stop()
		require.Empty(t, report.ListDifferences())
		require.Greater(t, c.renewalCount.Load(), int64(1))
		require.EqualValues(t, checkedTableCount*checkedTableRowCount, checkedRowCount)
	})
}
