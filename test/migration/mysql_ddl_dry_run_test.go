//go:build mysql

package migration_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestOldSourceChecksDDLBeforeTheClusterCommitsIt(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE labels (id INT PRIMARY KEY, name VARCHAR(30), CHECK (id > 0))", "INSERT INTO labels VALUES (1, 'a')")
	k.follow()
	k.RunCLI("migrate", "cutover")
	cluster := k.connect(k.Leader())
	clustertest.Execute(t, cluster, "ALTER TABLE labels ADD CHECK (id < 100)")
	require.ErrorContains(t, sqlclient.Execute(t.Context(), cluster, "ALTER TABLE labels ADD KEY ((LOWER(name))), MODIFY name TEXT"), "3757")
	clustertest.Execute(t, cluster, "ALTER TABLE labels ADD weight INT, ALGORITHM = INSTANT")
	k.RunCLI("migrate", "rollback")
	k.requireSameData()
}
