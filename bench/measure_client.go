package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/tabledigest"
)

// clientTargets are targets with the sysbench tables, and the number of rows that each must have.
type clientTargets struct {
	targets   targetSet
	rowCounts map[string]int64
}

func (b *benchmark) getClientTargets(ctx context.Context) (clientTargets, error) {
	if b.clientTargets != nil {
		return *b.clientTargets, nil
	}
	targets, err := b.startTargets(ctx, b.listSystemsExcept(replicasPeerName), func(ctx context.Context, t target) error {
		endpoints, err := t.listEndpoints(ctx)
		if err != nil {
			return err
		}
		if err := b.prepareSysbench(ctx, endpoints[0]); err != nil {
			return err
		}
		return waitForOrigin(ctx, t, endpoints[0])
	})
	c := clientTargets{targets, map[string]int64{}}
	for name := range targets {
		c.rowCounts[name] = int64(b.tableCount * b.tableRows)
	}
	b.clientTargets = &c
	return c, err
}

// listEndpoints returns the node that takes writes, and the nodes whose reads are linearizable:
// all of Transload's, but only MySQL's primary.
func (c clientTargets) listEndpoints(ctx context.Context, name string) (writer, readers []sqlclient.Endpoint, err error) {
	if readers, err = c.targets[name].listEndpoints(ctx); err != nil {
		return nil, nil, err
	}
	if slices.Contains(peerNames, name) {
		readers = readers[:1]
	}
	return readers[:1], readers, nil
}

// verifyClientTarget requires that all nodes are equal and have exactly insertedCount more rows than before.
func (b *benchmark) verifyClientTarget(ctx context.Context, c clientTargets, name string, writer sqlclient.Endpoint, insertedCount int64) error {
	digests, err := b.requireEqualData(ctx, c.targets[name], writer, sysbenchDatabase)
	if err != nil {
		return err
	}
	c.rowCounts[name] += insertedCount
	var rowCount int64
	for _, digest := range digests {
		rowCount += digest.RowCount
	}
	if rowCount != c.rowCounts[name] {
		return fmt.Errorf("row count: expected %d, actual %d", c.rowCounts[name], rowCount)
	}
	return nil
}

// placement says which nodes the clients use. Its value is the suffix of the metric's name.
type placement string

const (
	writerNode placement = ""
	allNodes   placement = " on all nodes"
)

func newClientMeasure(script string, nodes placement) func(context.Context, *benchmark) error {
	return func(ctx context.Context, b *benchmark) error {
		c, err := b.getClientTargets(ctx)
		if err != nil {
			return err
		}
		for _, distribution := range b.distributions {
			err := b.alternate(ctx, b.listSystemsExcept(replicasPeerName), nil, func(ctx context.Context, s system) error {
				writer, readers, err := c.listEndpoints(ctx, s.name)
				if err != nil {
					return err
				}
				endpoints := writer
				if nodes == allNodes {
					endpoints = readers
				}
				report, err := b.runSysbench(ctx, endpoints, script, distribution, b.threadCount, formatTimeOption(b.duration))
				if err != nil {
					return err
				}
				var insertedCount int64
				if script == "oltp_insert" {
					insertedCount = report.transactionCount
				}
				if err := b.verifyClientTarget(ctx, c, s.name, writer[0], insertedCount); err != nil {
					return err
				}
				b.results.add(metric{script + string(nodes) + ", " + distribution, "tx/s", true}, s.name, report.transactionsPerSecond)
				b.results.add(metric{script + string(nodes) + ", " + distribution + ", p99", "ms", false}, s.name, report.p99Milliseconds)
				return nil
			})
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// measureLatency offers single-row updates and point reads at fixed rates. Latency includes the time
// that a transaction waits for a connection, so a system that cannot keep the rate shows it.
func measureLatency(ctx context.Context, b *benchmark) error {
	const writerCount, readerCount, writeRate, readRate = 200, 1800, "--rate=6000", "--rate=20000"
	c, err := b.getClientTargets(ctx)
	if err != nil {
		return err
	}
	return b.alternate(ctx, b.listSystemsExcept(replicasPeerName), nil, func(ctx context.Context, s system) error {
		writer, readers, err := c.listEndpoints(ctx, s.name)
		if err != nil {
			return err
		}
		var writes, reads trafficReport
		group, groupContext := errgroup.WithContext(ctx)
		group.Go(func() (err error) {
			reads, err = b.runSysbench(groupContext, readers, "oltp_point_select", "uniform", readerCount, readRate, formatTimeOption(b.duration))
			return err
		})
		group.Go(func() (err error) {
			writes, err = b.runSysbench(groupContext, writer, "oltp_update_non_index", "uniform", writerCount, writeRate, formatTimeOption(b.duration))
			return err
		})
		if err := group.Wait(); err != nil {
			return err
		}
		if err := b.verifyClientTarget(ctx, c, s.name, writer[0], 0); err != nil {
			return err
		}
		b.results.add(metric{"latency, commit p99", "ms", false}, s.name, writes.p99Milliseconds)
		b.results.add(metric{"latency, read p99", "ms", false}, s.name, reads.p99Milliseconds)
		b.results.add(metric{"latency, writes of 6000 offered", "tx/s", true}, s.name, writes.transactionsPerSecond)
		b.results.add(metric{"latency, reads of 20000 offered", "tx/s", true}, s.name, reads.transactionsPerSecond)
		return nil
	})
}

const (
	queryDatabase = "shop"
	customerCount = 10_000
)

// measureQueries times single statements on narrow rows, and requires the same answers from all systems.
func measureQueries(ctx context.Context, b *benchmark) error {
	queries := []struct{ name, text string }{
		{"range scan", fmt.Sprintf("SELECT * FROM orders WHERE id BETWEEN 1 AND %d", b.tableRows/2)},
		{"secondary range scan", fmt.Sprintf("SELECT id, note FROM orders WHERE customer_id BETWEEN 1 AND %d", customerCount/20)},
		{"join", "SELECT c.region, COUNT(*), SUM(o.amount) FROM customers c JOIN orders o ON o.customer_id = c.id WHERE c.region < 10 GROUP BY c.region"},
		{"aggregate", "SELECT status, COUNT(*), SUM(amount), MAX(note) FROM orders GROUP BY status"},
		{"index build", "CREATE INDEX by_note ON orders (note)"},
	}
	systems := b.listSystemsExcept(replicasPeerName, groupPeerName)
	targets, err := b.startQueryTargets(ctx, systems)
	defer targets.close()
	if err != nil {
		return err
	}
	responses := map[string]tabledigest.Digest{}
	return b.alternate(ctx, systems, nil, func(ctx context.Context, s system) error {
		endpoints, err := targets[s.name].listEndpoints(ctx)
		if err != nil {
			return err
		}
		pool := endpoints[0].Open(queryDatabase)
		defer pool.Close()
		if err := pool.PingContext(ctx); err != nil {
			return err
		}
		for _, query := range queries {
			startTime := time.Now()
			response, err := tabledigest.ComputeQuery(ctx, pool, query.text)
			milliseconds := time.Since(startTime).Seconds() * 1000
			if err == nil && strings.HasPrefix(query.text, "CREATE") {
				response, err = tabledigest.ComputeQuery(ctx, pool, "SELECT id, note FROM orders FORCE INDEX (by_note) WHERE note >= ''")
			}
			if err != nil {
				return fmt.Errorf("%s: %w", query.name, err)
			}
			if expected, isKnown := responses[query.name]; response.RowCount == 0 || (isKnown && expected != response) {
				return fmt.Errorf("%s: expected %v, actual %v", query.name, expected, response)
			}
			responses[query.name] = response
			b.results.add(metric{query.name, "ms", false}, s.name, milliseconds)
		}
		_, err = pool.ExecContext(ctx, "DROP INDEX by_note ON orders")
		return err
	})
}

func (b *benchmark) startQueryTargets(ctx context.Context, systems []system) (targetSet, error) {
	return b.startTargets(ctx, systems, func(ctx context.Context, t target) error {
		endpoints, err := t.listEndpoints(ctx)
		if err != nil {
			return err
		}
		return execute(ctx, endpoints[0], b.generateQueryData()...)
	})
}

func (b *benchmark) generateQueryData() []string {
	const rowsPerInsert = 5000
	random := rand.New(rand.NewPCG(b.seed, 0))
	statements := []string{
		"CREATE DATABASE " + queryDatabase, "USE " + queryDatabase,
		"CREATE TABLE customers (id INT PRIMARY KEY, region INT NOT NULL)",
		"CREATE TABLE orders (id INT PRIMARY KEY, customer_id INT NOT NULL, status INT NOT NULL, amount DECIMAL(10,2) NOT NULL, " +
			"note VARCHAR(40) NOT NULL, KEY (customer_id))",
	}
	addInserts := func(table string, rowCount int, formatRow func(id int) string) {
		for first := 1; first <= rowCount; first += rowsPerInsert {
			var rows []string
			for id := first; id < first+rowsPerInsert && id <= rowCount; id++ {
				rows = append(rows, formatRow(id))
			}
			statements = append(statements, "INSERT INTO "+table+" VALUES "+strings.Join(rows, ","))
		}
	}
	addInserts("customers", customerCount, func(id int) string { return fmt.Sprintf("(%d,%d)", id, random.IntN(100)) })
	addInserts("orders", b.tableRows, func(id int) string {
		return fmt.Sprintf("(%d,%d,%d,%.2f,'%x%x')", id, 1+random.IntN(customerCount), random.IntN(8), 1000*random.Float64(), random.Uint64(), random.Uint64())
	})
	return append(statements, "ANALYZE TABLE customers, orders")
}
