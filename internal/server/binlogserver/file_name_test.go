package binlogserver_test

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/store/logentry"
)

func TestNewIdentityReusesNoFileName(t *testing.T) {
	options := binlogserver.Options{FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)}
	n := openNode(t, options, 0)
	n.applyUpTo(25)
	for _, losesManifest := range []bool{false, true} {
		formerFiles, err := n.ListFiles()
		require.NoError(t, err)
		n.apply(&logentry.Transaction{Identity: logentry.NewIdentity(n.state.ClusterID+"/recovered", n.state.Identity)})
		n.applyUpTo(25)

		require.NoError(t, n.log.Close())
		if losesManifest {
			require.NoError(t, options.FS.Remove(directory+"/manifest"))
		}
		n.openLog(options)
		require.NoError(t, n.log.Backfill(t.Context()))
		require.True(t, n.PurgedGTIDSet().FilterByUUID(n.state.ServerUUID).IsEmpty())
		for _, former := range formerFiles {
			_, err := n.dump(binlog.DumpRequest{FileName: former.Name})
			requireFatal(t, err, former.Name)
		}
	}
}
