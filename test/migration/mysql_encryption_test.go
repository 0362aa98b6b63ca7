//go:build mysql

package migration_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

// resumeAndCrashAfter resumes a paused migration, and restarts its only node with id as the last committed transaction.
func (k *takeover) resumeAndCrashAfter(id gtid.GTID) {
	k.t.Helper()
	name := "follow-committed-" + id.String()
	k.armFailpoint(name, failpoint.WaitAction)
	k.RunCLI("migrate", "resume")
	// A recopy can end the connection between the commit and the failpoint.
	k.waitForStatus(func(migration.Status) bool { return k.readAppliedSet().Contains(id) })
	require.NoError(k.t, k.Nodes[0].Kill(k.t.Context()))
	k.StartNodes()
}

func TestEncryptionCheckSurvivesCrashAfterStatement(t *testing.T) {
	k := newMySQLTakeover(t, 1, mysqltest.MySQL80, "--plugin-dir="+filepath.Join(os.Getenv("MYSQL80_PREFIX"), "lib", "plugin"),
		"--early-plugin-load=keyring_file.so", "--keyring-file-data="+filepath.Join(t.TempDir(), "keys"))
	k.execute("CREATE TABLESPACE shared ADD DATAFILE 'shared.ibd'", "CREATE TABLE cards (id INT PRIMARY KEY) TABLESPACE shared", "CREATE TABLE plain (id INT PRIMARY KEY)")
	k.follow()
	for _, test := range []struct {
		table      string
		statements []string
	}{
		{"cards", []string{"ALTER TABLESPACE shared ENCRYPTION='Y'"}},
		{"tokens", []string{"ALTER DATABASE shop ENCRYPTION='Y'", "CREATE TABLE staged (id INT PRIMARY KEY)", "RENAME TABLE plain TO renamed, staged TO tokens"}},
		{"secrets", []string{"CREATE TABLE staged (id INT PRIMARY KEY)", "INSERT INTO staged VALUES (1)", "ALTER TABLE staged MODIFY id BIGINT, RENAME secrets"}},
	} {
		k.RunCLI("migrate", "pause")
		k.execute(test.statements...)
		k.resumeAndCrashAfter(getLastGTID(t, k.source))
		k.waitForStatus(func(status migration.Status) bool {
			return slices.ContainsFunc(status.InvalidTables, func(table migration.InvalidTable) bool {
				return table.Name == test.table && table.State == catalog.RecopyBlocked
			})
		})
	}
	require.Len(t, k.Status().Migration.InvalidTables, 3)
}
