//go:build mysql

package load_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/types/rowcodec"
)

// checkedLoad is a load whose stored rows a test can damage.
type checkedLoad struct{ *fixture }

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

const checkedTableRowCount = 600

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

// plantedBug has the effect of a bug of the load or of the stream on table.
type plantedBug struct {
	name, table string
	plant       func(c *checkedLoad)
}

// deleteItems deletes the stored rows from firstIndex to lastIndex.
func (c *checkedLoad) deleteItems(firstIndex, lastIndex int) {
	entries := c.readEntries(c.getTable("items").Primary)
	c.commit(logentry.Transaction{DeleteSpans: []logentry.Span{{Start: entries[firstIndex].Key, End: append(entries[lastIndex].Key, 0)}}})
}

var plantedBugs = []plantedBug{
	{name: "ReadStartsLate", table: "items", plant: func(c *checkedLoad) { c.deleteItems(0, 0) }},
	{name: "ReadEndsEarly", table: "items", plant: func(c *checkedLoad) { c.deleteItems(checkedTableRowCount-1, checkedTableRowCount-1) }},
	{name: "LostChunk", table: "items", plant: func(c *checkedLoad) { c.deleteItems(0, 200) }},
	{name: "OmittedRowWithinARange", table: "items", plant: func(c *checkedLoad) { c.deleteItems(77, 77) }},
	{name: "WrongValue", table: "items", plant: func(c *checkedLoad) { c.corruptLastColumn("items") }},
	{name: "WrongJSONType", table: "documents", plant: func(c *checkedLoad) { c.corruptLastColumn("documents") }},
	{name: "WrongBinlogDecoder", table: "items", plant: func(c *checkedLoad) {
		c.stream("UPDATE items SET price = 7 WHERE id = 2")
		c.corruptLastColumn("items")
	}},
	{name: "SkippedInsert", table: "items", plant: func(c *checkedLoad) { c.skip("INSERT INTO items VALUES (9999, '', 0)") }},
	{name: "SkippedDelete", table: "items", plant: func(c *checkedLoad) { c.streamAndRestore("items", "DELETE FROM items WHERE id = 7") }},
	{name: "SkippedTruncate", table: "items", plant: func(c *checkedLoad) { c.skip("TRUNCATE items") }},
	{name: "SkippedKeylessInsert", table: "keyless", plant: func(c *checkedLoad) { c.skip("INSERT INTO keyless VALUES (1)") }},
	{name: "SkippedDuplicateOfAnIndexedRow", table: "events", plant: func(c *checkedLoad) { c.skip("INSERT INTO events VALUES ('c1', 3)") }},
	{name: "SkippedUpdateOfAnIndexedRow", table: "events", plant: func(c *checkedLoad) { c.streamAndRestore("events", "UPDATE events SET amount = 0 WHERE amount = 7") }},
	{name: "SkippedInsertWithANullKey", table: "events", plant: func(c *checkedLoad) { c.skip("INSERT INTO events VALUES (NULL, 3)") }},
	{name: "SkippedInsertWithACommonKey", table: "events", plant: func(c *checkedLoad) {
		c.stream("UPDATE events SET code = 'common' LIMIT 100")
		c.skip("INSERT INTO events VALUES ('common', 3)")
	}},
	{name: "SkippedXACommit", table: "items", plant: func(c *checkedLoad) {
		c.stream("XA START 'x'", "DELETE FROM items WHERE id = 7", "XA END 'x'", "XA PREPARE 'x'")
		c.skip("XA COMMIT 'x'")
	}},
	{name: "SkippedUpdateBeforeAMinimalImage", table: "items", plant: func(c *checkedLoad) {
		c.streamAndRestore("items", "UPDATE items SET note = 'lost' WHERE id = 7")
		c.stream("SET binlog_row_image = MINIMAL", "UPDATE items SET price = 0 WHERE id = 7", "SET binlog_row_image = FULL")
	}},
	{name: "KeyChangeKeepsTheOldRow", table: "items", plant: func(c *checkedLoad) { c.streamAndRestore("items", "UPDATE items SET id = 9999 WHERE id = 7") }},
	{name: "RepeatedTransaction", table: "items", plant: func(c *checkedLoad) {
		c.stream("UPDATE items SET note = 'first' WHERE id = 7")
		c.streamAndRestore("items", "UPDATE items SET note = 'second' WHERE id = 7")
	}},
	{name: "MissedDeleteCascade", table: "children", plant: func(c *checkedLoad) { c.streamAndRestore("children", "DELETE FROM parents WHERE id = 7") }},
	{name: "MissedUpdateCascade", table: "children", plant: func(c *checkedLoad) { c.streamAndRestore("children", "UPDATE parents SET code = 9999 WHERE id = 7") }},
	{name: "WrongRewrite", table: "items", plant: func(c *checkedLoad) {
		c.stream("ALTER TABLE items MODIFY price DECIMAL(12,3)")
		c.corruptLastColumn("items")
	}},
	{name: "WrongIndexEntry", table: "busy", plant: func(c *checkedLoad) {
		entry := c.readEntries(c.getTable("busy").Indexes[0])[9]
		entry.Key = append(entry.Key, 0)
		c.commit(logentry.Transaction{Writes: []logentry.Write{entry}})
	}},
}

func TestComparisonFindsPlantedBugs(t *testing.T) {
	t.Parallel()
	server := mysqltest.Start(t)
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			c := &checkedLoad{newFixture(t, server)}
			c.createTables()
			c.load(load.Options{RangeQueryBytes: 4000, ConnectionCount: 2})
			bug.plant(c)
			require.Equal(t, source.TableNames{{Database: c.database, Name: bug.table}}, c.verify().DifferingTables)
		})
	}
}
