package binlogserver_test

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/server/binlogserver"
)

// sizedFS reports a given amount of free space.
type sizedFS struct {
	vfs.FS
	freeBytes atomic.Uint64
}

func (f *sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.freeBytes.Load()}, nil
}

func TestDefaultSizeLimitPurgesOldestFilesAndLogsTheirGTIDs(t *testing.T) {
	fileSystem, logPath := &sizedFS{FS: vfs.NewMem()}, filepath.Join(t.TempDir(), "log")
	fileSystem.freeBytes.Store(1 << 30)
	logFile, err := os.Create(logPath)
	require.NoError(t, err)
	t.Cleanup(func() { _ = logFile.Close() })
	n := openNode(t, binlogserver.Options{FS: fileSystem, Logger: slog.New(slog.NewTextHandler(logFile, nil))}, 0)
	n.applyUpTo(25)
	usage := n.log.MeasureUsage()
	require.Equal(t, binlogserver.Usage{Bytes: usage.Bytes, LimitBytes: (usage.Bytes + 1<<30) / 2}, usage)

	fileSystem.freeBytes.Store(0)
	require.Eventually(t, func() bool {
		content, _ := os.ReadFile(logPath)
		return strings.Contains(string(content), fmt.Sprintf("purged=%s", parseOwnSet(t, ":1-19")))
	}, time.Minute, 10*time.Millisecond)
	require.EqualValues(t, 19, n.log.MeasureUsage().LastEvictedNumber)
	_, err = n.dump(binlog.DumpRequest{GTIDSet: parseOwnSet(t, ":1-18")})
	requireFatal(t, err, "purged")
	require.Equal(t, []uint64{20, 21, 22, 23, 24, 25}, n.requireEvents(binlog.DumpRequest{GTIDSet: parseOwnSet(t, ":1-19")}).listNumbers(t))
}

func TestMaxSizeKeepsTheFilesThatFit(t *testing.T) {
	t.Run("plain", func(t *testing.T) { checkMaxSize(t, false) })
	t.Run("compressed", func(t *testing.T) { checkMaxSize(t, true) })
}

func checkMaxSize(t *testing.T, isCompressed bool) {
	disk := vfs.NewMem()
	unlimited := openNodeInFormat(t, isCompressed, binlogserver.Options{FS: disk}, 0)
	unlimited.applyUpTo(25)
	files, err := unlimited.ListFiles()
	require.NoError(t, err)

	require.NoError(t, unlimited.log.Sync())

	n := openNodeInFormat(t, isCompressed, binlogserver.Options{MaxSize: getStoredSize(t, disk, files[1].Name) + getStoredSize(t, disk, files[2].Name)}, 0)
	n.applyUpTo(25)
	require.NoError(t, n.log.Sync())
	require.Eventually(t, func() bool { return n.log.MeasureUsage().LastEvictedNumber > 0 }, time.Minute, 10*time.Millisecond)
	remaining, err := n.ListFiles()
	require.NoError(t, err)
	require.Equal(t, files[1:], remaining)
}
