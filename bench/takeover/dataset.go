package takeover

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/workload"
)

// dataset is the content of the source's database, workload.Database, and its application.
type dataset interface {
	workload.Generator
	Populate(ctx context.Context, endpoint sqlclient.Endpoint, reportRows func(rowCount int)) error
}

func newDataset(schemaName string, seed uint64, sizeBytes int64) dataset {
	if schemaName == freightSchemaName {
		return workload.NewDataset(seed, sizeBytes)
	}
	shapes := shapesBySchema[schemaName]
	weights := slices.Repeat([]float64{1}, len(shapes))
	if schemaName == manySchemaName {
		shapes, weights = slices.Repeat(shapes, manyTableCount/len(shapes)), nil
		for index := range shapes {
			shapes[index].name += fmt.Sprint("_", index)
			weights = append(weights, 1/float64(index+1))
		}
	}
	totalWeight := 0.0
	for _, weight := range weights {
		totalWeight += weight
	}
	d := &shapedDataset{seed: seed}
	for index, shape := range shapes {
		rowCount := max(2, int64(float64(sizeBytes)*weights[index]/totalWeight)/shape.rowBytes)
		d.tables, d.rowCount = append(d.tables, shapedTable{shape, rowCount}), d.rowCount+rowCount
	}
	return d
}

// generatorSetup prepares a session for the values of a tableShape.
const generatorSetup = "SET block_encryption_mode = 'aes-128-cbc'"

type shapedTable struct {
	tableShape
	rowCount int64
}

// shapedDataset has MySQL compute its rows.
type shapedDataset struct {
	tables   []shapedTable
	seed     uint64
	rowCount int64
}

func (d *shapedDataset) FirstTransactionID() int64 { return d.rowCount + 1 }

// FormatStatements selects a table in proportion to its rows.
func (d *shapedDataset) FormatStatements(id int64) []string {
	random := rand.New(rand.NewPCG(d.seed, uint64(id)))
	tables := d.tables
	for rowIndex := random.Int64N(d.rowCount); rowIndex >= tables[0].rowCount; tables = tables[1:] {
		rowIndex -= tables[0].rowCount
	}
	return tables[0].formatTransaction(d.seed, random, tables[0].rowCount, id)
}

func (d *shapedDataset) Populate(ctx context.Context, endpoint sqlclient.Endpoint, _ func(int)) error {
	if err := harness.Execute(ctx, endpoint, "CREATE DATABASE "+workload.Database); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8)
	for _, table := range d.tables {
		group.Go(func() error { return d.populateTable(ctx, endpoint, table.tableShape, table.rowCount) })
	}
	return group.Wait()
}

func (d *shapedDataset) populateTable(ctx context.Context, endpoint sqlclient.Endpoint, shape tableShape, rowCount int64) error {
	const connectionCount, batchBytes = 8, 4 << 20
	executeUnlogged := func(ctx context.Context, statement string) error {
		return harness.Execute(ctx, endpoint, "USE "+workload.Database, "SET sql_log_bin = 0, cte_max_recursion_depth = 1000000, innodb_ddl_buffer_size = 1 << 28",
			generatorSetup, statement)
	}
	if err := executeUnlogged(ctx, fmt.Sprintf("CREATE TABLE %s (id BIGINT NOT NULL, version INT NOT NULL, %s)", shape.name, shape.columns)); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	// Each connection fills one contiguous range, since interleaved batches would leave pages half empty.
	batchRows := batchBytes / shape.rowBytes
	for index := range int64(connectionCount) {
		group.Go(func() (err error) {
			last := rowCount * (index + 1) / connectionCount
			for first := rowCount*index/connectionCount + 1; first <= last && err == nil; first += batchRows {
				idQuery := fmt.Sprintf("WITH RECURSIVE s AS (SELECT %d AS n UNION ALL SELECT n + 1 FROM s WHERE n < %d) SELECT n FROM s", first, min(last, first+batchRows-1))
				err = executeUnlogged(groupContext, shape.formatInsert(d.seed, idQuery))
			}
			return err
		})
	}
	err := group.Wait()
	if err == nil {
		err = executeUnlogged(ctx, "ALTER TABLE "+shape.name+" "+shape.indexes)
	}
	if err == nil {
		err = executeUnlogged(ctx, "ANALYZE TABLE "+shape.name)
	}
	return err
}
