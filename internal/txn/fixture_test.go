package txn_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/rowcodec"
)

var integerType = catalog.Type{Kind: catalog.KindInt}

// row is a row of the table (id PRIMARY KEY AUTO_INCREMENT, value with an index, code UNIQUE).
// A code of 0 is NULL.
type row struct{ id, value, code int }

func encodeInteger(number int) rowcodec.Value {
	return rowcodec.AppendInt(nil, &integerType, int64(number))
}

func (r row) encode() rowcodec.Row {
	if r.code == 0 {
		return rowcodec.Row{encodeInteger(r.id), encodeInteger(r.value), nil}
	}
	return rowcodec.Row{encodeInteger(r.id), encodeInteger(r.value), encodeInteger(r.code)}
}

// The positions of the indexes in Table.ListStoredIndexes, and of their columns.
const (
	byID = iota
	byValue
	byCode
)

func newTable() *catalog.Table {
	return &catalog.Table{
		ID: 1, Database: "d", Name: "t", AutoIncrementCounterID: 2,
		Columns: []catalog.Column{
			{Name: "id", Type: integerType, AutoIncrement: true}, {Name: "value", Type: integerType}, {Name: "code", Type: integerType, Nullable: true},
		},
		Primary: &catalog.Index{ID: 3, Name: catalog.PrimaryKeyName, Unique: true, Parts: []catalog.IndexPart{{Column: byID}}},
		Indexes: []*catalog.Index{
			{ID: 4, Name: "value", Parts: []catalog.IndexPart{{Column: byValue}}},
			{ID: 5, Name: "code", Unique: true, Parts: []catalog.IndexPart{{Column: byCode}}},
		},
	}
}

type fixture struct {
	*committest.Node
	t       testing.TB
	manager *txn.Manager
	table   *catalog.Table
}

func newFixture(t testing.TB, rows ...row) *fixture {
	return newFixtureWithTable(t, newTable(), rows...)
}

func newFixtureWithTable(t testing.TB, table *catalog.Table, rows ...row) *fixture {
	f := &fixture{Node: committest.Start(t), t: t, table: table}
	f.manager = txn.NewManager(f.Pipeline, 256<<20)
	f.commitInternally(&logentry.Transaction{Catalog: &catalog.Change{PutDatabases: []*catalog.Database{{Name: "d"}}, PutTables: []*catalog.Table{table}}})
	c := f.begin(txn.Options{})
	for _, r := range rows {
		require.NoError(t, c.insert(r))
	}
	require.NoError(t, c.commit())
	return f
}

func (f *fixture) commitInternally(transaction *logentry.Transaction) {
	require.NoError(f.t, f.WaitForEpoch(f.t).Commit(context.Background(), transaction))
}

// listRows returns the committed rows.
func (f *fixture) listRows() []row {
	c := f.begin(txn.Options{})
	defer c.Rollback()
	return c.mustScan(byID, 0, 1<<30, txn.ScanOptions{})
}

// startBlocked runs statement in the background and returns once it waits for a lock.
func (f *fixture) startBlocked(statement func() error) <-chan error {
	f.t.Helper()
	waiterCount, result := f.manager.GetWaiterCount(), make(chan error, 1)
	go func() { result <- statement() }()
	require.NoError(f.t, poll.WaitUntil(f.t.Context(), func() error {
		if len(result) == 0 && f.manager.GetWaiterCount() == waiterCount {
			return fmt.Errorf("the statement is running")
		}
		return nil
	}))
	require.Empty(f.t, result, "the statement did not wait")
	return result
}

// client runs each operation as one statement of its transaction.
type client struct {
	*txn.Transaction
	f *fixture
}

func (f *fixture) begin(options txn.Options) *client {
	c := &client{f.manager.Begin(options), f}
	f.t.Cleanup(c.Rollback)
	return c
}

func (c *client) runStatement(body func(ctx context.Context) error) error {
	if err := c.BeginStatement(); err != nil {
		return err
	}
	return c.EndStatement(context.Background(), body(context.Background()))
}

func (c *client) commit() error { return c.Commit(context.Background()) }

func (f *fixture) getKey(id int) []byte {
	return rowcodec.AppendPrimaryKey(nil, f.table, row{id: id}.encode())
}

func (f *fixture) decodeRow(encoded []byte) row {
	values, err := rowcodec.DecodeRow(nil, f.table, encoded)
	if err != nil {
		panic(err)
	}
	decoded := row{id: int(rowcodec.DecodeInt(&integerType, values[byID])), value: int(rowcodec.DecodeInt(&integerType, values[byValue]))}
	if values[byCode] != nil {
		decoded.code = int(rowcodec.DecodeInt(&integerType, values[byCode]))
	}
	return decoded
}

func (c *client) insert(rows ...row) error {
	return c.runStatement(func(ctx context.Context) error {
		for _, r := range rows {
			if _, err := c.Insert(ctx, c.f.table, r.encode(), txn.LockShared); err != nil {
				return err
			}
		}
		return nil
	})
}

// get returns the zero row if there is none.
func (c *client) get(id int, options txn.ReadOptions) (result row, err error) {
	err = c.runStatement(func(ctx context.Context) error {
		encoded, err := c.Get(ctx, c.f.table, c.f.getKey(id), options)
		if encoded != nil {
			result = c.f.decodeRow(encoded)
		}
		return err
	})
	return result, err
}

func (c *client) lock(id int, mode txn.LockMode) error {
	_, err := c.get(id, txn.ReadOptions{Lock: mode})
	return err
}

var forWrite = txn.ReadOptions{Lock: txn.LockExclusive, ForWrite: true}

// update changes the row with id, if there is one.
func (c *client) update(id int, change func(*row)) error {
	return c.runStatement(func(ctx context.Context) error {
		encoded, err := c.Get(ctx, c.f.table, c.f.getKey(id), forWrite)
		if encoded == nil {
			return err
		}
		changed := c.f.decodeRow(encoded)
		change(&changed)
		return c.Update(ctx, c.f.table, c.f.getKey(id), changed.encode())
	})
}

func (c *client) add(id, amount int) error { return c.update(id, func(r *row) { r.value += amount }) }

// visitRange calls visit for the rows whose column of the index is in [lower, upper).
func (c *client) visitRange(indexOrdinal, lower, upper int, options txn.ScanOptions, visit func(context.Context, *txn.Cursor, row) error) error {
	return c.runStatement(func(ctx context.Context) error {
		index := c.f.table.ListStoredIndexes()[indexOrdinal]
		if index.Kind != catalog.IndexRowID {
			options.Lower = rowcodec.AppendIndexPrefix(nil, c.f.table, index, encodeInteger(lower))
			options.Upper = rowcodec.AppendIndexPrefix(nil, c.f.table, index, encodeInteger(upper))
		}
		cursor, err := c.Scan(ctx, c.f.table, index, options)
		if err != nil {
			return err
		}
		defer cursor.Close()
		for cursor.Next(ctx) {
			encoded, err := cursor.Row()
			if err == nil {
				err = visit(ctx, cursor, c.f.decodeRow(encoded))
			}
			if err != nil {
				return err
			}
		}
		return cursor.Close()
	})
}

func (c *client) scan(indexOrdinal, lower, upper int, options txn.ScanOptions) (rows []row, err error) {
	err = c.visitRange(indexOrdinal, lower, upper, options, func(_ context.Context, _ *txn.Cursor, r row) error {
		rows = append(rows, r)
		return nil
	})
	return rows, err
}

func (c *client) mustScan(indexOrdinal, lower, upper int, options txn.ScanOptions) []row {
	c.f.t.Helper()
	rows, err := c.scan(indexOrdinal, lower, upper, options)
	require.NoError(c.f.t, err)
	return rows
}

func (c *client) deleteRange(indexOrdinal, lower, upper int) error {
	return c.visitRange(indexOrdinal, lower, upper, txn.ScanOptions{ReadOptions: forWrite}, func(ctx context.Context, cursor *txn.Cursor, _ row) error {
		return c.Delete(ctx, c.f.table, cursor.PrimaryKey())
	})
}

func withLock(mode txn.LockMode, wait txn.WaitPolicy) txn.ScanOptions {
	return txn.ScanOptions{ReadOptions: txn.ReadOptions{Lock: mode, Wait: wait}}
}
