//go:build mysql

package migration_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestClusterFollowsAfterRollbackAndCutsOverAgain(t *testing.T) {
	k := newMySQLTakeover(t, 3)
	k.createLedger()
	k.execute("CREATE TABLE keyless (side TEXT)")
	k.follow("--databases", database)
	for round := range 3 {
		k.RunCLI("migrate", "cutover")
		k.requireOnlyClusterWritable()
		cluster := k.connect(k.Leader())
		k.writeEntries(cluster, 3)
		clustertest.Execute(t, cluster, "INSERT INTO keyless VALUES ('cluster')", fmt.Sprintf("ALTER TABLE totals ADD round_%d INT", round), fmt.Sprintf("CREATE USER user_%d", round))

		require.Empty(t, k.listRecopiedTables(func() {
			k.RunCLI("migrate", "rollback")
			k.requireOnlySourceWritable()
			k.writeEntries(k.source, 3)
			k.execute("INSERT INTO keyless VALUES ('source'), ('source')")
		}))
		require.Equal(t, migration.PhaseRolledBack, k.Status().Migration.Phase)
		require.Equal(t, readExecutedSet(t, k.source).String(), readExecutedSet(t, cluster).String())
		requireRejected(t, cluster, "SET GLOBAL read_only = OFF")
		if round == 1 {
			k.RunCLI("migrate", "pause")
			clustertest.Restart(t, k.Leader())
			k.writeEntries(k.source, 1)
			k.RunCLI("migrate", "resume")
			k.RunCLI("migrate", "verify")
		}
	}
	require.Equal(t, "19", queryValue(t, k.source, "SELECT entry_count FROM totals"))
	k.RunCLI("migrate", "finish")
	k.requireRejection("no migration is running", "migrate", "wait")
	k.requireRejection("rolled_back", "migrate", "cutover")
	k.requireOnlySourceWritable()
}
