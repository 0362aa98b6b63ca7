//go:build mysql

package source

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestMariaDBSnapshotReleasesItsMetadataLocks(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	config, err := ParseURL(mysqltest.Start(t, mysqltest.MariaDB).FormatURL())
	require.NoError(t, err)
	application, err := Connect(ctx, config)
	require.NoError(t, err)
	defer application.Close()
	require.NoError(t, application.Execute(ctx, "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "SET lock_wait_timeout = 0"))
	snapshot, err := OpenSnapshot(ctx, config, SnapshotOptions{ConnectionCount: 1})
	require.NoError(t, err)
	defer snapshot.Close()
	require.NoError(t, snapshot.readers[0].Execute(ctx, "SELECT * FROM d.t"))
	require.NoError(t, snapshot.readers[0].ReleaseMetadataLocks(ctx))
	require.NoError(t, application.Execute(ctx, "LOCK TABLES d.t WRITE"))
}
