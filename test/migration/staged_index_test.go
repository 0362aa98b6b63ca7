package migration_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/migration/copier"
)

// The stream changes, searches and redefines staged indexes, and the leader is killed in a merge. See journal/single-index-merge.md.
func TestStagedIndexesFollowTheStream(t *testing.T) {
	k := newUpstreamTakeover(t, 3)
	k.execute("CREATE TABLE customers (id INT PRIMARY KEY)", "INSERT INTO customers VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9)")
	names := []string{"changed", "altered", "truncated", "cascaded"}
	for _, name := range names {
		k.execute("CREATE TABLE "+name+" (id INT PRIMARY KEY, customer_id INT, code INT, note TEXT, KEY (customer_id), UNIQUE KEY (code DESC))",
			"INSERT INTO "+name+" SELECT n, n % 10, n * 7 % 1000, REPEAT('x', 500) FROM (SELECT a.id * 100 + b.id * 10 + c.id AS n FROM customers a, customers b, customers c) AS numbers")
	}
	k.execute("ALTER TABLE cascaded ADD FOREIGN KEY (customer_id) REFERENCES customers (id) ON DELETE CASCADE")
	k.armFailpoint("load-stage-all-indexes", "")
	k.armFailpoint("load-before-index-merge", failpoint.WaitAction)
	k.startMigration()
	k.waitForStatus(func(status migration.Status) bool {
		return status.Load != nil && len(status.Load.Tables) > len(names) && !slices.ContainsFunc(status.Load.Tables, func(table copier.TableStatus) bool { return !table.Complete })
	})
	k.waitForFailpoint("load-before-index-merge")
	for _, name := range names {
		k.execute("DELETE FROM "+name+" WHERE id % 7 = 0", "UPDATE "+name+" SET code = -code, customer_id = 9 - customer_id WHERE id % 3 = 0",
			"INSERT INTO "+name+" VALUES (7, 7, 49, ''), (1000, NULL, NULL, '')")
	}
	k.execute("DELETE FROM customers WHERE id = 4", "ALTER TABLE altered ADD KEY (note(5)), MODIFY code BIGINT", "TRUNCATE TABLE truncated", "INSERT INTO truncated VALUES (1, 1, 1, '')")
	// The next leader applies those transactions before it merges.
	k.armFailpoint("load-after-index-merge", "")
	require.NoError(t, k.Leader().Kill(t.Context()))
	k.waitForFailpoint("load-after-index-merge")
	k.StartNodes()
	k.waitForPhase(migration.PhaseFollowing)
	k.requireCaughtUp()
	k.RunCLI("migrate", "verify")
	require.Zero(t, k.Status().Migration.RecopyCount)
	for _, node := range k.Nodes {
		for _, name := range names {
			for _, column := range []string{"customer_id", "code"} {
				query := fmt.Sprintf("SELECT CONCAT_WS(' ', COUNT(*), SUM(CRC32(CONCAT_WS(' ', id, %s)))) FROM %s FORCE INDEX (%[1]s)", column, name)
				require.Equal(t, queryValue(t, k.source, query), queryValue(t, k.connect(node), query), query)
			}
		}
	}
}
