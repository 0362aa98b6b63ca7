package diskfile

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestStartDelayGrowsUntilARepairIsComplete(t *testing.T) {
	quarantine := Quarantine{FS: vfs.NewMem(), Path: "/state"}
	for _, expectedDelay := range []time.Duration{0, 500 * time.Millisecond, 2 * time.Second, 8 * time.Second, 32 * time.Second} {
		require.Equal(t, expectedDelay, quarantine.GetStartDelay())
		require.NoError(t, quarantine.FS.MkdirAll(quarantine.Path, 0o700))
		require.NoError(t, quarantine.MoveDirectory())
	}
	require.NoError(t, quarantine.DeleteVersions())
	require.Zero(t, quarantine.GetStartDelay())
}
