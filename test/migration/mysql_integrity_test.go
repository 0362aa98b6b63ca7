//go:build mysql

package migration_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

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
	// A backup syncs the binlog.
	clustertest.RunCLI(t, "backup", "--cluster", leader.Address, "--output", t.TempDir())
	paths, err := filepath.Glob(filepath.Join(leader.DataDirectory, "binlog", "binlog.*"))
	require.NoError(t, err)
	corruptedCount := 0
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if strings.Contains(clustertest.RunCLI(t, "binlog", "decompress", path), marker) {
			corruptedCount++
			content[len(content)-1]++ // The last frame has the marker.
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
	require.Equal(t, 1, corruptedCount)
	k.execute("START REPLICA")
	k.RunCLI("migrate", "rollback", "--timeout", "1m")
	k.requireSameData()
	require.Equal(t, marker, queryValue(t, k.source, "SELECT body FROM notes WHERE id = 1"))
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
