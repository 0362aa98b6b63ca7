package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/tabledigest"
)

// clientTargets are targets with the sysbench tables, and the number of rows that each must have.
type clientTargets struct {
	targets   harness.TargetSet
	rowCounts map[string]int64
}

func (b *benchmark) getClientTargets(ctx context.Context) (clientTargets, error) {
	if b.clientTargets != nil {
		return *b.clientTargets, nil
	}
	targets, err := b.StartTargets(ctx, b.ListSystemsExcept(harness.ReplicasPeerName), func(ctx context.Context, t harness.Target) error {
		endpoints, err := t.ListEndpoints(ctx)
		if err != nil {
			return err
		}
		if err := b.PrepareSysbench(ctx, endpoints[0]); err != nil {
			return err
		}
		return harness.WaitForOrigin(ctx, t, endpoints[0])
	})
	c := clientTargets{targets, map[string]int64{}}
	for name := range targets {
		c.rowCounts[name] = int64(b.TableCount * b.TableRows)
	}
	b.clientTargets = &c
	return c, err
}

// listEndpoints returns the node that takes writes, and the nodes whose reads are linearizable:
// all of Transload's, but only MySQL's primary.
func (c clientTargets) listEndpoints(ctx context.Context, name string) (writer, readers []sqlclient.Endpoint, err error) {
	if readers, err = c.targets[name].ListEndpoints(ctx); err != nil {
		return nil, nil, err
	}
	if slices.Contains(harness.PeerNames, name) {
		readers = readers[:1]
	}
	return readers[:1], readers, nil
}

// verifyClientTarget requires that all nodes are equal and have exactly insertedCount more rows than before.
func (b *benchmark) verifyClientTarget(ctx context.Context, c clientTargets, name string, writer sqlclient.Endpoint, insertedCount int64) error {
	digests, err := b.RequireEqualData(ctx, c.targets[name], writer, harness.SysbenchDatabase)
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
		for _, distribution := range b.Distributions {
			err := b.Alternate(ctx, b.ListSystemsExcept(harness.ReplicasPeerName), nil, func(ctx context.Context, s harness.System) error {
				writer, readers, err := c.listEndpoints(ctx, s.Name)
				if err != nil {
					return err
				}
				endpoints := writer
				if nodes == allNodes {
					endpoints = readers
				}
				report, err := b.RunSysbench(ctx, endpoints, script, distribution, b.ThreadCount, harness.FormatTimeOption(b.Duration))
				if err != nil {
					return err
				}
				var insertedCount int64
				if script == "oltp_insert" {
					insertedCount = report.TransactionCount
				}
				if err := b.verifyClientTarget(ctx, c, s.Name, writer[0], insertedCount); err != nil {
					return err
				}
				b.Results.Add(harness.NewRate(script+string(nodes)+", "+distribution, "tx/s"), s.Name, report.TransactionsPerSecond)
				b.Results.Add(harness.NewCost(script+string(nodes)+", "+distribution+", p99", "ms"), s.Name, report.P99Milliseconds)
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
	return b.Alternate(ctx, b.ListSystemsExcept(harness.ReplicasPeerName), nil, func(ctx context.Context, s harness.System) error {
		writer, readers, err := c.listEndpoints(ctx, s.Name)
		if err != nil {
			return err
		}
		var writes, reads harness.TrafficReport
		group, groupContext := errgroup.WithContext(ctx)
		group.Go(func() (err error) {
			reads, err = b.RunSysbench(groupContext, readers, "oltp_point_select", "uniform", readerCount, readRate, harness.FormatTimeOption(b.Duration))
			return err
		})
		group.Go(func() (err error) {
			writes, err = b.RunSysbench(groupContext, writer, "oltp_update_non_index", "uniform", writerCount, writeRate, harness.FormatTimeOption(b.Duration))
			return err
		})
		if err := group.Wait(); err != nil {
			return err
		}
		if err := b.verifyClientTarget(ctx, c, s.Name, writer[0], 0); err != nil {
			return err
		}
		b.Results.Add(harness.NewCost("latency, commit p99", "ms"), s.Name, writes.P99Milliseconds)
		b.Results.Add(harness.NewCost("latency, read p99", "ms"), s.Name, reads.P99Milliseconds)
		b.Results.Add(harness.NewRate("latency, writes of 6000 offered", "tx/s"), s.Name, writes.TransactionsPerSecond)
		b.Results.Add(harness.NewRate("latency, reads of 20000 offered", "tx/s"), s.Name, reads.TransactionsPerSecond)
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
		{"range scan", fmt.Sprintf("SELECT * FROM orders WHERE id BETWEEN 1 AND %d", b.TableRows/2)},
		{"secondary range scan", fmt.Sprintf("SELECT id, note FROM orders WHERE customer_id BETWEEN 1 AND %d", customerCount/20)},
		{"join", "SELECT c.region, COUNT(*), SUM(o.amount) FROM customers c JOIN orders o ON o.customer_id = c.id WHERE c.region < 10 GROUP BY c.region"},
		{"aggregate", "SELECT status, COUNT(*), SUM(amount), MAX(note) FROM orders GROUP BY status"},
		{"index build", "CREATE INDEX by_note ON orders (note)"},
	}
	systems := b.ListSystemsExcept(harness.ReplicasPeerName, harness.GroupPeerName)
	targets, err := b.startQueryTargets(ctx, systems)
	if err != nil {
		return err
	}
	defer targets.Close()
	responses := map[string]tabledigest.Digest{}
	return b.Alternate(ctx, systems, nil, func(ctx context.Context, s harness.System) error {
		endpoints, err := targets[s.Name].ListEndpoints(ctx)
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
			b.Results.Add(harness.NewCost(query.name, "ms"), s.Name, milliseconds)
		}
		_, err = pool.ExecContext(ctx, "DROP INDEX by_note ON orders")
		return err
	})
}

func (b *benchmark) startQueryTargets(ctx context.Context, systems []harness.System) (harness.TargetSet, error) {
	return b.StartTargets(ctx, systems, func(ctx context.Context, t harness.Target) error {
		endpoints, err := t.ListEndpoints(ctx)
		if err != nil {
			return err
		}
		return harness.Execute(ctx, endpoints[0], b.generateQueryData()...)
	})
}

func (b *benchmark) generateQueryData() []string {
	const rowsPerInsert = 5000
	random := rand.New(rand.NewPCG(b.Seed, 0))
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
	addInserts("orders", b.TableRows, func(id int) string {
		return fmt.Sprintf("(%d,%d,%d,%.2f,'%x%x')", id, 1+random.IntN(customerCount), random.IntN(8), 1000*random.Float64(), random.Uint64(), random.Uint64())
	})
	return append(statements, "ANALYZE TABLE customers, orders")
}
