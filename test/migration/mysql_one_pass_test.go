//go:build mysql

package migration_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/scale"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

// newOnePassTakeover has a table that counts as large, and a small one.
func newOnePassTakeover(t *testing.T, nodeCount int) *takeover {
	t.Parallel()
	k := newTakeover(t, mysqltest.Start(t).Endpoint, nodeCount, fmt.Sprint(scale.DivisorVariable, "=", 256))
	k.execute("CREATE TABLE large (id INT PRIMARY KEY, amount INT, body TEXT, KEY (amount))",
		"CREATE TABLE small (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES large (id) ON DELETE CASCADE)",
		"INSERT INTO large WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 1000) SELECT n, n, REPEAT('x', 3000) FROM s",
		"INSERT INTO small VALUES (1)", "ANALYZE TABLE large")
	return k
}

func hasNoUncheckedTables(status migration.Status) bool {
	return status.Phase == migration.PhaseFollowing && len(status.UncheckedTables) == 0
}

func TestCutoverFindsAnUnloggedWriteToALargeTable(t *testing.T) {
	k := newOnePassTakeover(t, 1)
	resume := k.suspendBackgroundScans()
	k.follow()
	k.execute("SET sql_log_bin = 0", "UPDATE large SET body = 'unlogged' WHERE id = 500")
	resume()
	k.requireRejection("`shop`.`large`: row (id=500)", "migrate", "cutover")
}

func TestIndexCheckOutlastsTheLeader(t *testing.T) {
	k := newOnePassTakeover(t, 3)
	k.follow()
	k.waitForStatus(hasNoUncheckedTables)
	const started = "index-check-started"
	k.armFailpoint(started, failpoint.WaitAction)
	wait := k.startCLI("migrate", "verify")
	k.waitForFailpoint(started)
	k.armFailpoint(started, "") // A second check would end the quorum.
	k.armFailpoint("verify-after-save", "")
	k.waitForFailpoint("verify-after-save")
	k.disarmFailpoint(started + failpoint.WaitingSuffix)
	output, err := wait()
	require.NoError(t, err, output)
}

func TestIndexCheckMovesFromAKilledFollower(t *testing.T) {
	k := newOnePassTakeover(t, 3)
	k.armFailpoint("index-check-started", "")
	k.startMigration()
	k.waitForFailpoint("index-check-started")
	require.Empty(t, k.waitForStatus(hasNoUncheckedTables).Differences)
}
