package main

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/store/statemachine/synthetic"
	"github.com/transload/transload/internal/testenv/workload"
)

const (
	syntheticTableCount = 4
	syntheticTextBytes  = workload.AverageRowBytes - 30
	// syntheticRowLifetime is the number of transactions after which an inserted row is deleted, if at all.
	syntheticRowLifetime = 2500 * syntheticTableCount
)

// syntheticDataset has tables whose initial rows the built-in upstream computes. Each has two indexes in random order.
type syntheticDataset struct {
	seed          uint64
	tableRowCount int64
}

func (d syntheticDataset) FirstTransactionID() int64 { return d.tableRowCount }

func (syntheticDataset) Populate(ctx context.Context, endpoint sqlclient.Endpoint, _ func(int)) error {
	statements := []string{"CREATE DATABASE " + workload.Database, "USE " + workload.Database}
	for index := range syntheticTableCount {
		statements = append(statements, fmt.Sprintf(`CREATE TABLE orders_%d (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, customer_id BIGINT NOT NULL,
			reference BIGINT NOT NULL, content VARCHAR(%d) NOT NULL, KEY by_customer (customer_id), UNIQUE KEY by_reference (reference)) COMMENT '%s'`,
			index, syntheticTextBytes, synthetic.TableComment))
	}
	return execute(ctx, endpoint, statements...)
}

// FormatStatements updates an initial row, selected with skew, and inserts one. Two transactions in three also delete an inserted row.
func (d syntheticDataset) FormatStatements(id int64) []string {
	random, table := rand.New(rand.NewPCG(d.seed, uint64(id))), fmt.Sprint("orders_", id%syntheticTableCount)
	statements := []string{
		fmt.Sprintf("UPDATE %s SET version = version + 1 WHERE id = %d", table, workload.DrawSkewedID(random, d.tableRowCount)-1),
		fmt.Sprintf("INSERT INTO %s VALUES (%d, 0, %d, %[2]d, RPAD(%[2]d, %[4]d, 'y'))", table, id, random.Int64N(d.tableRowCount), syntheticTextBytes),
	}
	if id%3 > 0 && id-syntheticRowLifetime > d.FirstTransactionID() {
		statements = append(statements, fmt.Sprintf("DELETE FROM %s WHERE id = %d", table, id-syntheticRowLifetime))
	}
	return statements
}
