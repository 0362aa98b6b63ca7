//go:build mysql

package migration_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestResendRepairsTheOldSourceUnderTraffic(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		k.execute("CREATE TABLE parents (id INT AUTO_INCREMENT PRIMARY KEY, n INT)", "INSERT INTO parents VALUES (1, 0), (2, 0), (3, 0)",
			"CREATE TABLE children (parent_id INT, FOREIGN KEY (parent_id) REFERENCES parents (id))", "INSERT INTO children VALUES (1), (1)",
			"CREATE TRIGGER increment BEFORE INSERT ON parents FOR EACH ROW SET NEW.n = NEW.n + 1")
		k.follow()
		k.requireRejection("does not follow the cluster", "migrate", "resend", "--tables", "shop.parents")
		k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
		k.executeUnlogged("DELETE FROM parents WHERE id > 1")
		k.requireRejection("differs from the source", "migrate", "verify")
		k.requireRejection("transload migrate resend", "migrate", "rollback")
		cluster := k.connect(k.Leader())
		clustertest.Execute(t, cluster, "UPDATE parents SET n = 7 WHERE id = 2")
		k.waitForStatus(func(status migration.Status) bool {
			return status.ReverseStream != nil && strings.Contains(status.ReverseStream.Error, "HA_ERR_KEY_NOT_FOUND")
		})

		stopWrites := repeatInBackground(t, func() error { return sqlclient.Execute(t.Context(), cluster, "INSERT INTO parents (n) VALUES (0)") })
		k.requireRejection("is not a migrated table", "migrate", "resend", "--tables", "shop.absent")
		k.RunCLI("migrate", "resend", "--tables", "shop.parents")
		stopWrites()
		k.RunCLI("migrate", "verify")
		k.RunCLI("migrate", "rollback", "--timeout", "2m")
		k.requireSameData()
		require.Equal(t, "7,2,1", queryValue(t, k.source, "SELECT CONCAT_WS(',', (SELECT n FROM parents WHERE id = 2), (SELECT COUNT(*) FROM children), "+
			"(SELECT COUNT(*) FROM information_schema.TRIGGERS WHERE TRIGGER_NAME = 'increment'))"))
	})
}

func TestRollbackCarriesCounters(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		k.execute("CREATE TABLE tickets (id INT AUTO_INCREMENT PRIMARY KEY)")
		k.follow()
		k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
		clustertest.Execute(t, k.openSession(k.connect(k.Leader())), "BEGIN", "INSERT INTO tickets VALUES (), (), ()", "ROLLBACK")
		reader := k.openSession(k.source)
		defer discardSession(reader)
		clustertest.Execute(t, reader, "BEGIN", "SELECT * FROM tickets")
		k.RunCLI("migrate", "rollback")
		k.execute("INSERT INTO tickets VALUES ()")
		require.Equal(t, "4", queryValue(t, k.source, "SELECT id FROM tickets"))
	})
}
