//go:build mysql

package migration_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestRollbackPassesACorruptEventInTheLeadersBinlog(t *testing.T) {
	const marker = "the corrupt event"
	k := newMySQLTakeover(t, 3)
	k.execute("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
	k.follow()
	k.RunCLI("migrate", "cutover")
	leader := k.Leader()
	k.execute("STOP REPLICA IO_THREAD")
	clustertest.Execute(t, k.connect(leader), "INSERT INTO notes VALUES (1, '"+marker+"')", "INSERT INTO notes VALUES (2, '')")
	k.RunCLI("member", "check")
	// A backup starts a sync of the binlog.
	clustertest.RunCLI(t, "backup", "--cluster", leader.Address, "--output", t.TempDir())
	paths, err := filepath.Glob(filepath.Join(leader.DataDirectory, "binlog", "binlog.*"))
	require.NoError(t, err)
	var path string
	clustertest.WaitUntil(t, func() error {
		for _, path = range paths {
			if plain, err := clustertest.TryCLI(t, "binlog", "decompress", path); err == nil && strings.Contains(plain, marker) {
				return nil
			}
		}
		return errors.New("no binlog file has the marker")
	})
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)-1]++ // The last frame has the marker.
	require.NoError(t, os.WriteFile(path, content, 0o600))
	k.execute("START REPLICA")
	k.RunCLI("migrate", "rollback", "--timeout", "1m")
	k.requireSameData()
	require.Equal(t, marker, queryValue(t, k.source, "SELECT body FROM notes WHERE id = 1"))
}

func TestRollbackWaitsForTheBinlogsBacklog(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE notes (id INT PRIMARY KEY)")
	k.follow()
	k.RunCLI("migrate", "cutover")
	k.armFailpoint("before-binlog-write", failpoint.WaitAction)
	clustertest.Execute(t, k.connect(k.Leader()), "INSERT INTO notes VALUES (1)", "INSERT INTO notes VALUES (2)")
	k.waitForFailpoint("before-binlog-write")
	_, err := k.TryCLI("migrate", "rollback", "--timeout", "2s")
	require.Error(t, err, "the old source lacks two transactions")
	k.releaseFailpoint("before-binlog-write")
	clustertest.Execute(t, k.connect(k.Leader()), "INSERT INTO notes VALUES (3)")
	k.RunCLI("migrate", "rollback", "--timeout", "1m")
	k.requireSameData()
	require.Equal(t, "3", queryValue(t, k.source, "SELECT COUNT(*) FROM notes"))
}

func TestBackupAfterFinishLacksTheSourcePassword(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.follow()
	k.RunCLI("migrate", "cutover")
	countPasswordsInNewBackup := func() (plainCount, sealedCount int) {
		directory := t.TempDir()
		k.RunCLI("backup", "--output", directory)
		paths, err := filepath.Glob(filepath.Join(directory, "data", "*.sst"))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, storage.VisitTables(vfs.Default, []string{path}, nil, nil, func(_, value []byte) error {
				plainCount += bytes.Count(value, []byte(k.sourceEndpoint.Password))
				sealedCount += bytes.Count(value, []byte("sealed:"))
				return nil
			}))
		}
		return plainCount, sealedCount
	}
	plainCount, sealedCount := countPasswordsInNewBackup()
	require.Zero(t, plainCount)
	require.Positive(t, sealedCount)
	k.RunCLI("migrate", "finish")
	plainCount, sealedCount = countPasswordsInNewBackup()
	require.Zero(t, plainCount+sealedCount)
}
