//go:build mysql

package migration_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/testenv/clustertest"
)

const partitionedRowCount = 1000

// createPartitionedLog creates a table of 6 MB without a key. Each id occurs twice, and NULL replaces 0.
func (k *takeover) createPartitionedLog(name, partitioning string) {
	k.execute("CREATE TABLE "+name+" (id INT, at TIMESTAMP NULL, region VARCHAR(2), body BLOB) PARTITION BY "+partitioning,
		fmt.Sprintf("INSERT INTO %s WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n + 1 < %d) "+
			"SELECT NULLIF(n DIV 2, 0), FROM_UNIXTIME(1000000000 + n DIV 2), ELT(n DIV 2 %% 5, 'a', 'A', 'é', 'z'), REPEAT('x', 6000) FROM s", name, partitionedRowCount),
		"ANALYZE TABLE "+name)
}

// countPasses returns how often the source has read the rows of the table since its counters were reset.
func (k *takeover) countPasses(name string) float64 {
	var rowCount float64
	require.NoError(k.t, k.source.QueryRowContext(k.t.Context(), "SELECT COUNT_FETCH FROM performance_schema.table_io_waits_summary_by_table "+
		"WHERE OBJECT_NAME = '"+name+"'").Scan(&rowCount))
	return rowCount / partitionedRowCount
}

const resetTableCounters = "TRUNCATE performance_schema.table_io_waits_summary_by_table"

// A second pass means that the cluster has assigned a row to another partition than MySQL.
func TestPartitionsWithoutAKeyAreComparedInOnePass(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	partitionings := map[string]string{
		"by_hash":        "HASH (id - 250) PARTITIONS 3",
		"by_linear_hash": "LINEAR HASH (id - 250) PARTITIONS 5",
		"by_key":         "KEY (id) PARTITIONS 3",
		"by_list":        "LIST COLUMNS (region) (PARTITION a VALUES IN ('a'), PARTITION B VALUES IN ('e', NULL), PARTITION c VALUES IN ('z'))",
		"by_columns":     "RANGE COLUMNS (region, id) (PARTITION a VALUES LESS THAN ('a', 99), PARTITION b VALUES LESS THAN ('e', 99), PARTITION c VALUES LESS THAN ('zz', 0))",
		"by_time": "RANGE (UNIX_TIMESTAMP(at)) SUBPARTITION BY KEY (id) SUBPARTITIONS 2 (PARTITION a VALUES LESS THAN (1), " +
			"PARTITION b VALUES LESS THAN (1000000100), PARTITION c VALUES LESS THAN (1000000101), PARTITION d VALUES LESS THAN MAXVALUE)",
	}
	for name, partitioning := range partitionings {
		k.createPartitionedLog(name, partitioning)
	}
	k.follow()
	k.waitForChecks()
	k.executeUnlogged(resetTableCounters)
	k.RunCLI("migrate", "verify")
	for name := range partitionings {
		require.InDelta(t, 1, k.countPasses(name), 0.1, name)
		k.executeUnlogged("UPDATE " + name + " SET body = 'y' WHERE id = 7 LIMIT 1")
	}
	output := k.requireRejection("id=7", "migrate", "verify")
	for name := range partitionings {
		require.Contains(t, output, name+"`: row (id=7")
	}
}

func TestComparisonOfPartitionsWithoutAKeyResumes(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createPartitionedLog("log", "HASH (id) PARTITIONS 20")
	k.follow()
	for index, hasDifference := range []bool{false, true} {
		k.waitForChecks()
		if hasDifference {
			k.executeUnlogged("DELETE FROM log WHERE id = 19 LIMIT 1")
		}
		// Each reader stalls after its first partition.
		k.RunCLI("migrate", "throttle", "--max-rate", "1KB")
		k.execute(fmt.Sprintf("ALTER TABLE log ADD column%d INT", index))
		status := k.waitForStatus(func(status migration.Status) bool {
			return status.ComparedRows > 0 && status.ComparedRows < partitionedRowCount
		})
		k.execute("INSERT INTO log SELECT * FROM log WHERE id = 20 LIMIT 1", "DELETE FROM log WHERE id = 18 LIMIT 1",
			"UPDATE log SET id = 39 WHERE id = 1 LIMIT 1")
		k.runStatusCommand("migrate", "wait")
		k.executeUnlogged(resetTableCounters)
		clustertest.Restart(t, k.Nodes[0])
		k.RunCLI("migrate", "throttle", "--max-rate", "0")
		if hasDifference {
			k.requireRejection("id=19", "migrate", "cutover", "--timeout", "2m")
		} else {
			k.waitForChecks()
			require.Less(t, k.countPasses("log"), 1-float64(status.ComparedRows)/2/partitionedRowCount)
		}
	}
}
