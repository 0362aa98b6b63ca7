package main

import (
	"context"
	"database/sql"
	"fmt"
	"hash/crc32"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/store/statemachine/synthetic"
	"github.com/transload/transload/internal/testenv/workload"
)

// The check uses neither the source nor the product's comparison. It computes every row from the formula of the initial rows and the
// outcomes that the clients saw, and compares counts and sums of CRC-32 with those of plain SQL on the nodes. The nodes share the
// initial rows and the indexes. Each of them is asked for all inserted rows.
const (
	checkedRangeSize       = 250_000
	checkQueryCountPerNode = 6
	rowChecksum            = "CRC32(CONCAT_WS(',', id, version, customer_id, reference, CRC32(content)))"
)

type checksum struct{ count, sum uint64 }

func (c *checksum) add(term uint64) { c.count, c.sum = c.count+1, c.sum+term }

// expectedTable is the effect of the committed transactions on one table.
type expectedTable struct {
	incrementCounts map[int64]int64
	// customerIDs has the inserted rows that remain.
	customerIDs map[int64]int64
}

// checker compares the nodes with the expected tables.
type checker struct {
	dataset
	pools   []*sql.DB
	tables  [tableCount]expectedTable
	endID   int64
	queries *errgroup.Group
	// queryCount selects the node of the next query.
	queryCount atomic.Int64
}

// checkNodes returns the number of rows that it has checked.
func (s *settings) checkNodes(ctx context.Context, attempts []attempt) (rowCount int64, err error) {
	c := &checker{dataset: s.dataset, endID: s.tableRowCount + int64(len(attempts))}
	for _, endpoint := range s.listEndpoints(s.nodeAddresses...) {
		pool := endpoint.Open(workload.Database)
		defer pool.Close()
		pool.SetMaxOpenConns(checkQueryCountPerNode)
		pool.SetMaxIdleConns(checkQueryCountPerNode)
		c.pools = append(c.pools, pool)
	}
	if err := c.applyAttempts(ctx, attempts); err != nil {
		return 0, err
	}
	c.queries, ctx = errgroup.WithContext(ctx)
	c.queries.SetLimit(2 * checkQueryCountPerNode * len(c.pools))
	for table := range int64(tableCount) {
		c.startRowQueries(ctx, table)
		for position := range c.indexCount {
			c.queries.Go(func() error { return c.checkIndex(ctx, table, position) })
		}
		rowCount += c.tableRowCount + int64(len(c.tables[table].customerIDs))
	}
	return rowCount, c.queries.Wait()
}

func (c *checker) applyAttempts(ctx context.Context, attempts []attempt) error {
	for table := range c.tables {
		c.tables[table] = expectedTable{map[int64]int64{}, map[int64]int64{}}
	}
	for number, attempted := range attempts {
		t, isCommitted := c.getTransaction(number), attempted.outcome == workload.Acknowledged
		if attempted.outcome == workload.Unknown {
			ids, err := sqlclient.QueryColumn(ctx, c.selectPool(), fmt.Sprintf("SELECT id FROM %s WHERE id = %d", formatTableName(t.table), t.insertedID))
			if err != nil {
				return err
			}
			isCommitted = len(ids) > 0
		}
		if table := c.tables[t.table]; isCommitted {
			table.incrementCounts[t.updatedID]++
			if table.customerIDs[t.insertedID] = t.customerID; attempted.deletesRow {
				delete(table.customerIDs, t.insertedID-rowLifetime)
			}
		}
	}
	return nil
}

func (c *checker) selectPool() *sql.DB { return c.pools[int(c.queryCount.Add(1))%len(c.pools)] }

// computeRow returns id, version, customer_id, reference and the number that starts content.
func (c *checker) computeRow(table, id int64) (row [5]int64, exists bool) {
	if id >= c.tableRowCount {
		customerID, exists := c.tables[table].customerIDs[id]
		return [5]int64{id, 0, customerID, id, id}, exists
	}
	for column := range row {
		row[column] = synthetic.ComputeNumber(id, column, c.tableRowCount, column == 0 || (column >= 2 && column < 2+c.indexCount))
	}
	return row, true
}

func (c *checker) startRowQueries(ctx context.Context, table int64) {
	for start := int64(0); start < c.endID; start += checkedRangeSize {
		end := start + checkedRangeSize
		c.queries.Go(func() error {
			// The first and the last range are open, so that no other row goes unnoticed.
			query, pools := fmt.Sprintf("SELECT COUNT(*), COALESCE(SUM(%s), 0) FROM %s WHERE TRUE", rowChecksum, formatTableName(table)), c.pools
			if start > 0 {
				query += fmt.Sprint(" AND id >= ", start)
			}
			if end < c.endID {
				query += fmt.Sprint(" AND id < ", end)
			}
			if end <= c.tableRowCount {
				pools = []*sql.DB{c.selectPool()}
			}
			return requireChecksum(ctx, pools, query, c.computeRowChecksum(table, start, end))
		})
	}
}

func (c *checker) computeRowChecksum(table, start, end int64) (expected checksum) {
	contentNumber, contentChecksum := int64(-1), uint32(0)
	var text []byte
	for id := start; id < end; id++ {
		row, exists := c.computeRow(table, id)
		if !exists {
			continue
		}
		if row[4] != contentNumber {
			text = appendContent(text[:0], row[4])
			contentNumber, contentChecksum = row[4], crc32.ChecksumIEEE(text)
		}
		row[1], row[4], text = row[1]+c.tables[table].incrementCounts[id], int64(contentChecksum), text[:0]
		for _, value := range row {
			text = strconv.AppendInt(append(text, ','), value, 10)
		}
		expected.add(uint64(crc32.ChecksumIEEE(text[len(","):])))
	}
	return expected
}

// checkIndex reads only the index, whose entries each have the column and id.
func (c *checker) checkIndex(ctx context.Context, table int64, position int) error {
	var expected checksum
	for id := range c.endID {
		if row, exists := c.computeRow(table, id); exists {
			expected.add(uint64(id ^ row[2+position]))
		}
	}
	index := indexes[position]
	query := fmt.Sprintf("SELECT COUNT(*), SUM(id ^ %s) FROM %s FORCE INDEX (%s) WHERE %[1]s >= 0", index.column, formatTableName(table), index.name)
	return requireChecksum(ctx, []*sql.DB{c.selectPool()}, query, expected)
}

func requireChecksum(ctx context.Context, pools []*sql.DB, query string, expected checksum) error {
	for _, pool := range pools {
		var actual checksum
		if err := pool.QueryRowContext(ctx, query).Scan(&actual.count, &actual.sum); err != nil {
			return fmt.Errorf("%s: %w", query, err)
		}
		if actual != expected {
			return fmt.Errorf("%s: expected %+v, actual %+v", query, expected, actual)
		}
	}
	return nil
}
