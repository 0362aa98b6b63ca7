package snapshot

import (
	"context"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/transport"
)

var twelveTables = dataset{120, 1000, 10, keepAll}

// openParallelReceiver calls beforeStream with the number of each read stream, from 1.
func openParallelReceiver(t *testing.T, options ReceiverOptions, beforeStream func(number int)) *Receiver {
	dial, streamCount := options.Dial, 0
	options.Dial = func(ctx context.Context, address, service string) (net.Conn, error) {
		if service == readService {
			streamCount++
			beforeStream(streamCount)
		}
		return dial(ctx, address, service)
	}
	receiver, err := OpenReceiver(options)
	require.NoError(t, err)
	receiver.streamSize = 1
	return receiver
}

func TestParallelStreamsResumeAfterPowerLossAtEveryStep(t *testing.T) {
	source := startSource(t, createDatabase(t, vfs.NewMem(), "/", twelveTables))
	options := source.buildOptions(openDatabase(t, vfs.NewMem(), "/"))
	var hasResumed bool
	for step := int64(0); ; step++ {
		disk, streamCount := vfs.NewCrashableMem(), 0
		var isArmed atomic.Bool
		var writeCount atomic.Int64
		options.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isArmed.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose && writeCount.Add(1) > step {
				return errorfs.ErrInjected
			}
			return nil
		}))
		receiver := openParallelReceiver(t, options, func(number int) { streamCount = number })
		isArmed.Store(true)
		_, err := receiver.Download(t.Context(), source.address, 10, acceptManifest)
		options.FS = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * int(step%2), RNG: rand.New(rand.NewPCG(uint64(step), 0))})
		progress, _ := source.requireTransfer(t, options)
		if writeCount.Load() <= step {
			require.NoError(t, err)
			require.Equal(t, maximumStreamCount, streamCount)
			require.Zero(t, progress.NetworkBytes)
			require.True(t, hasResumed)
			return
		}
		hasResumed = hasResumed || (progress.NetworkBytes > 0 && progress.NetworkBytes < progress.TotalBytes/2)
	}
}

func TestParallelStreamsNeverMixCheckpoints(t *testing.T) {
	source := startSource(t, createDatabase(t, vfs.NewMem(), "/", twelveTables))
	options := source.buildOptions(openDatabase(t, vfs.NewMem(), "/"))
	var receiver *Receiver
	var releaseError error
	receiver = openParallelReceiver(t, options, func(number int) {
		if number == 2 {
			_, releaseError = transport.Call[struct{}](t.Context(), source.dial, source.address, releaseService, receiver.staged.Manifest.ID)
		}
	})
	_, err := receiver.Download(t.Context(), source.address, 10, acceptManifest)
	require.NoError(t, releaseError)
	require.Error(t, err)
	source.requireTransfer(t, options)
}

func TestParallelStreamsReportACorruptFile(t *testing.T) {
	disk := vfs.NewMem()
	source := startSource(t, createDatabase(t, disk, "/", twelveTables))
	names, err := disk.List("/db")
	require.NoError(t, err)
	file, err := disk.OpenReadWrite("/db/"+names[slices.IndexFunc(names, func(name string) bool { return filepath.Ext(name) == ".sst" })], vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("corrupt"), 100)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	_, err = openParallelReceiver(t, source.buildOptions(openDatabase(t, vfs.NewMem(), "/")), func(int) {}).Download(t.Context(), source.address, 10, acceptManifest)
	require.True(t, storage.IsCorruption(err), "error: %v", err)
}
