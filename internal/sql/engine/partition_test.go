package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

func TestPartitionsUnderAnEarlierSnapshot(t *testing.T) {
	server := enginetest.Start(t)
	client, reader := server.Connect(t), server.Connect(t)
	client.MustExecute("CREATE TABLE t (id INT, day DATE, n INT, PRIMARY KEY (id, day)) PARTITION BY RANGE (TO_DAYS(day)) " +
		"(PARTITION p0 VALUES LESS THAN (TO_DAYS('2024-02-01')), PARTITION p1 VALUES LESS THAN (TO_DAYS('2024-03-01')))")
	client.MustExecute("INSERT INTO t VALUES (1, '2024-01-09', 0), (2, '2024-02-09', 0)")
	for _, clause := range []string{"PARTITION (p0)", "PARTITION (p1)", "WHERE day > '2024-02-05'"} {
		require.Contains(t, client.MustExecute("EXPLAIN FORMAT=TREE SELECT * FROM t "+clause).String(), "[<partitions>]")
	}
	reader.MustExecute("START TRANSACTION WITH CONSISTENT SNAPSHOT")
	client.MustExecute("ALTER TABLE t ADD PARTITION (PARTITION p2 VALUES LESS THAN MAXVALUE)")
	reader.MustExecute("SAVEPOINT unlocked")
	reader.RequireRows("SELECT id FROM t PARTITION (p1)", "2")
	reader.MustExecute("ROLLBACK TO unlocked")
	client.MustExecute("ALTER TABLE t DROP PARTITION p0")
	reader.RequireRows("SELECT id FROM t ORDER BY id", "1; 2")
	reader.RequireError("SELECT id FROM t PARTITION (p1)", sqlerror.TableDefinitionStale)
}
