package schemachange_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	unpartitionedDefinition = "(id int, day int, PRIMARY KEY (id, day))"
	partitionedDefinition   = unpartitionedDefinition +
		" PARTITION BY RANGE (day) (PARTITION old VALUES LESS THAN (10), PARTITION recent VALUES LESS THAN (20))"
)

// oldPartitionEvaluator computes every expression as day < 10, and counts the rows.
type oldPartitionEvaluator struct {
	hookEvaluator
	rowCount *atomic.Int64
}

func (e oldPartitionEvaluator) Compile(_ context.Context, _ ddl.Session, table *catalog.Table, _ string, target *catalog.Column) (func(rowcodec.Row) (rowcodec.Value, error), error) {
	return func(row rowcodec.Row) (rowcodec.Value, error) {
		e.rowCount.Add(1)
		return rowcodec.AppendInt(nil, &target.Type, max(10-rowcodec.DecodeInt(&table.Columns[1].Type, row[1]), 0)), nil
	}, nil
}

// alterOldPartition returns the number of rows that the statement has read.
func (h *harness) alterOldPartition(clause string) (int64, error) {
	request, evaluator := h.newRequest("ALTER TABLE t "+clause), oldPartitionEvaluator{rowCount: new(atomic.Int64)}
	request.Evaluator = evaluator
	err := h.executeRequest(request)
	return evaluator.rowCount.Load(), err
}

func TestRemovalIncludesRowsWrittenMeanwhile(t *testing.T) {
	const drop, exchange = "DROP PARTITION old", "EXCHANGE PARTITION old WITH TABLE other"
	for _, c := range []struct {
		clause, writtenTable, writtenRow string
		isDelete                         bool
		expected, expectedOther          string
		expectedError                    uint16
	}{
		{drop, "t", "4|14", false, "2|12 4|14", "3|3", 0},
		{drop, "t", "4|4", false, "2|12", "3|3", 0},
		{exchange, "t", "4|14", false, "2|12 3|3 4|14", "1|1", 0},
		{exchange, "t", "4|4", false, "2|12 3|3", "1|1 4|4", 0},
		{exchange, "t", "1|1", true, "2|12 3|3", "", 0},
		{exchange, "other", "4|4", false, "2|12 3|3 4|4", "1|1", 0},
		{exchange, "other", "3|3", true, "2|12", "1|1", 0},
		{exchange, "other", "4|14", false, "1|1 2|12", "3|3 4|14", 1737},
		{exchange + " WITHOUT VALIDATION", "other", "4|14", false, "1|1 2|12", "3|3 4|14", sqlerror.NotSupportedYet},
	} {
		h := newHarness(t, "CREATE TABLE t "+partitionedDefinition, "CREATE TABLE other "+unpartitionedDefinition)
		h.insert("t", "1|1", "2|12")
		h.insert("other", "3|3")
		h.beforeLock = func() {
			table := h.getTable(c.writtenTable)
			change := h.newInsert(table, h.parseRow(table, c.writtenRow))
			if c.isDelete {
				change.Before, change.After = change.After, nil
			}
			h.commitRows([]logentry.RowChange{change})
		}
		if _, err := h.alterOldPartition(c.clause); err != nil || c.expectedError != 0 {
			requireErrorNumber(t, c.expectedError, err)
		}
		require.Equal(t, []string{c.expected, c.expectedOther}, []string{strings.Join(h.readLines("t"), " "), strings.Join(h.readLines("other"), " ")}, "%+v", c)
	}
}

func TestTableOfEarlierReleaseGetsPartitionIndex(t *testing.T) {
	for _, clause := range []string{"TRUNCATE PARTITION old", "ADD PARTITION (PARTITION next VALUES LESS THAN (30))"} {
		h := newHarness(t)
		require.NoError(t, h.execute("CREATE TABLE t "+partitionedDefinition))
		withoutIndex := *h.getTable("t")
		withoutIndex.Indexes = nil
		change := &catalog.Change{BaseVersion: h.epoch.State().Catalog.Version, PutTables: []*catalog.Table{&withoutIndex}}
		require.NoError(t, h.epoch.Commit(t.Context(), &logentry.Transaction{Catalog: change}))
		h.insert("t", "1|11", "2|12")
		require.NoError(t, h.execute("ALTER TABLE t COMMENT 'instant'"))
		require.Empty(t, h.getTable("t").Indexes)
		_, err := h.alterOldPartition(clause)
		require.NoError(t, err)

		h.insert("t", "3|3")
		readCount, err := h.alterOldPartition("DROP PARTITION old")
		require.NoError(t, err)
		require.EqualValues(t, 1, readCount)
		require.Equal(t, []string{"1|11", "2|12"}, h.readLines("t"))
	}
}
