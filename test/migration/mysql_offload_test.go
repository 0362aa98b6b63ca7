//go:build mysql

package migration_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

// One follower dies while it decodes rows of the load, and another stops while it decodes those of a comparison.
func TestRowsAreExactWhenDecodingFollowersFail(t *testing.T) {
	t.Parallel()
	const beforeResponse = "offload-before-response"
	k := newTakeover(t, mysqltest.Start(t).Endpoint, 3)
	k.execute("CREATE TABLE documents (id INT PRIMARY KEY, computed INT AS (id * 2), amount DECIMAL(9,2), state ENUM('a', 'b'), body JSON, KEY (amount))",
		"SET cte_max_recursion_depth = 20000",
		`INSERT INTO documents (id, amount, state, body) WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 20000)
			SELECT n, NULLIF(n % 100, 0) / 4, 1 + n % 2, IF(n % 1000, JSON_OBJECT('price', 1.5e0), JSON_OBJECT(n, DATE '2024-01-01')) FROM s`,
		"ANALYZE TABLE documents")
	k.armFailpoint("offload-always", "")
	k.armFailpoint(beforeResponse, "")
	k.startMigration()
	k.waitForFailpoint(beforeResponse)
	require.Empty(t, k.waitForStatus(hasNoUncheckedTables).Differences)
	k.StartNodes()
	k.requireSameData()

	// MySQL skips an update to an equal number of another type.
	k.executeUnlogged("UPDATE documents SET body = NULL WHERE id = 12345")
	k.executeUnlogged("UPDATE documents SET body = JSON_OBJECT('price', 1.5) WHERE id = 12345")
	k.armFailpoint(beforeResponse, failpoint.StopAction)
	k.requireRejection("`shop`.`documents`: row (id=12345) differs in body", "migrate", "verify")
	k.waitForFailpoint(beforeResponse)
	for _, node := range k.Nodes {
		require.NoError(t, node.Signal(syscall.SIGCONT))
	}
}
