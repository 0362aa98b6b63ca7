//go:build mysql

package migration_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/gtid"
)

const searchFailpoint = "follow-search-before-build"

// resumeUntil resumes a paused migration, whose builds then wait for the table's next statement, and blocks its stream after id.
func (k *takeover) resumeUntil(id gtid.GTID) {
	k.t.Helper()
	k.armFailpoint(searchFailpoint, "")
	k.armFailpoint("follow-committed-"+id.String(), failpoint.WaitAction)
	k.RunCLI("migrate", "resume")
	k.waitForFailpoint("follow-committed-" + id.String())
	k.disarmFailpoint(searchFailpoint)
}

func TestIndexThatTheSourceHasDroppedIsNotBuilt(t *testing.T) {
	const createIndex, dropIndex = "CREATE INDEX by_note ON entries (note)", "DROP INDEX by_note ON entries"
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.writeEntries(k.source, 3)
	k.follow()
	restartAfterCreation := func(id gtid.GTID, expectedIndexCount string, beforeRestart func()) {
		k.resumeUntil(id)
		require.Equal(t, expectedIndexCount, queryValue(t, k.connect(k.Leader()), "SELECT COUNT(*) FROM information_schema.STATISTICS WHERE INDEX_NAME = 'by_note'"))
		require.NoError(t, k.Nodes[0].Kill(t.Context()))
		beforeRestart()
		k.StartNodes()
		k.requireRecopied()
		k.RunCLI("migrate", "verify")
	}
	for _, test := range []struct {
		statements         []string
		expectedIndexCount string
	}{
		{[]string{"UPDATE entries SET note = id", "ALTER TABLE totals COMMENT 'other table'", "ALTER TABLE shop.entries DROP KEY by_note"}, "0"},
		{[]string{"ALTER TABLE entries DROP INDEX by_note, COMMENT 'changed'"}, "1"},
		{[]string{"CREATE TABLE copied LIKE entries", dropIndex, "DROP TABLE copied"}, "1"},
	} {
		k.RunCLI("migrate", "pause")
		k.execute(createIndex)
		creation := getLastGTID(t, k.source)
		k.execute(test.statements...)
		restartAfterCreation(creation, test.expectedIndexCount, func() {})
		require.Zero(t, k.Status().Migration.RecopyCount, test.statements)
	}

	// A comparison reads the source's definition while it has the index. The skipped build must outdate that result.
	k.armFailpoint("check-before-definitions", failpoint.WaitAction)
	k.execute("ALTER TABLE entries COMMENT 'compared'")
	k.waitForFailpoint("check-before-definitions")
	k.armFailpoint(searchFailpoint, "")
	k.execute(createIndex)
	k.armFailpoint("check-after-definitions", failpoint.WaitAction)
	k.disarmFailpoint("check-before-definitions" + failpoint.WaitingSuffix)
	k.waitForFailpoint("check-after-definitions")
	k.execute(dropIndex)
	k.waitUntilApplied()
	k.disarmFailpoint("check-after-definitions" + failpoint.WaitingSuffix)
	require.Empty(t, k.waitForStatus(func(status migration.Status) bool { return len(status.UncheckedTables) == 0 }).Differences)

	// The source loses the second statement, as in a failover.
	k.RunCLI("migrate", "pause")
	k.execute(createIndex)
	creation, executed := getLastGTID(t, k.source), readExecutedSet(t, k.source)
	k.execute(dropIndex)
	restartAfterCreation(creation, "0", func() {
		k.execute(createIndex, "RESET BINARY LOGS AND GTIDS", "SET GLOBAL gtid_purged = '"+executed.String()+"'", "ALTER TABLE totals COMMENT 'reused GTID'", "DELETE FROM entries LIMIT 1")
	})
}
