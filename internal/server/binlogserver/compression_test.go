package binlogserver_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/binlog/binlogfile"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/store/logentry"
)

func readPlainFile(t *testing.T, disk vfs.FS, path string) []byte {
	plain, err := binlogfile.OpenPlain(disk, path)
	require.NoError(t, err)
	content, err := io.ReadAll(plain)
	require.NoError(t, errors.Join(err, plain.Close()))
	return content
}

func getStoredSize(t *testing.T, disk vfs.FS, name string) int64 {
	info, err := disk.Stat(directory + "/" + name)
	require.NoError(t, err)
	return info.Size()
}

// applyWideRowsUpTo applies a fixed history of one file, in which every 500th transaction has row files and spans several frames.
func (n *node) applyWideRowsUpTo(lastNumber uint64) {
	buildWideInsert := func(id uint64) *logentry.Transaction {
		return buildInsert(int64(id), fmt.Sprintf("%x%0800d", rand.NewPCG(id, 0).Uint64(), id), startTime)
	}
	for number := n.state.ClientTransactionCount + 1; number <= lastNumber; number++ {
		if number%500 != 0 {
			n.apply(buildWideInsert(number))
			continue
		}
		visitRows := func(visit func([]logentry.RowChange) error) (err error) {
			for id := range uint64(700) {
				err = errors.Join(err, visit(buildWideInsert(number<<10+id).Rows))
			}
			return err
		}
		n.apply(&logentry.Transaction{Origin: logentry.OriginClient, CommitTime: startTime, RowFiles: &logentry.RowFiles{VisitRows: visitRows}})
	}
}

func TestCompressedFileHasTheBytesOfAPlainOneAndFullFramesBesideAReplica(t *testing.T) {
	const lastNumber, name = 1200, "binlog.000001"
	plainDisk, idleDisk, followedDisk := vfs.NewMem(), vfs.NewMem(), vfs.NewMem()
	plain, idle := openNodeInFormat(t, false, binlogserver.Options{FS: plainDisk}, 0), openNode(t, binlogserver.Options{FS: idleDisk}, 0)
	plain.applyWideRowsUpTo(lastNumber)
	idle.applyWideRowsUpTo(lastNumber)

	// The replica has each transaction before the next is applied.
	followed := openNode(t, binlogserver.Options{FS: followedDisk}, 0)
	followed.applyWideRowsUpTo(1)
	streamed := &replica{onEvent: func(event []byte) {
		if binlog.ParseHeader(event).Type == binlog.EventXID {
			followed.applyWideRowsUpTo(min(followed.state.ClientTransactionCount+1, lastNumber))
		}
	}}
	request := binlog.DumpRequest{GTIDSet: &gtid.Set{}, IsNonBlocking: true}
	require.NoError(t, followed.Dump(t.Context(), request.AppendCommand(nil), streamed))
	require.True(t, slices.EqualFunc(plain.requireEvents(request).events, streamed.events, slices.Equal))

	require.NoError(t, errors.Join(plain.log.Sync(), idle.log.Sync(), followed.log.Sync()))
	expected, err := diskfile.ReadAll(plainDisk, directory+"/"+name)
	require.NoError(t, err)
	require.True(t, slices.Equal(expected, readPlainFile(t, followedDisk, directory+"/"+name)))
	require.Equal(t, getStoredSize(t, idleDisk, name), getStoredSize(t, followedDisk, name))
	require.Equal(t, getStoredSize(t, idleDisk, name), idle.log.MeasureUsage().Bytes)
	require.Less(t, getStoredSize(t, idleDisk, name), int64(len(expected)/5))
}

func TestReleaseBeforeVersion12CanReadTheManifestUntilAFileIsCompressed(t *testing.T) {
	disk := vfs.NewMem()
	readManifestVersion := func(n *node) uint32 {
		require.NoError(t, n.log.Sync())
		manifest, err := diskfile.ReadAll(disk, directory+"/manifest")
		require.NoError(t, err)
		return binary.LittleEndian.Uint32(manifest)
	}
	n := openNodeInFormat(t, false, binlogserver.Options{FS: disk}, 0)
	n.applyUpTo(15)
	require.EqualValues(t, 1, readManifestVersion(n))
	n.state.HasAppliedVersion12 = true
	n.applyUpTo(25)
	require.EqualValues(t, 2, readManifestVersion(n))
	require.Len(t, openNode(t, binlogserver.Options{FS: disk}, 25).requireEvents(binlog.DumpRequest{}).listNumbers(t), 25)
}

func TestCorruptRangesOfFramesAreRepairedAcrossPowerLosses(t *testing.T) {
	peer := openNodeInFormat(t, false, binlogserver.Options{}, 0)
	peer.applyWideRowsUpTo(1100)
	expected := peer.requireEvents(binlog.DumpRequest{}).events
	for seed := range uint64(8) {
		random, disk := rand.New(rand.NewPCG(seed, 1)), vfs.NewCrashableMem()
		var durableCount uint64
		for durableCount < 1100 {
			n := openNode(t, binlogserver.Options{FS: disk, PeerRanges: peer.serveRanges}, durableCount)
			durableCount = min(durableCount+1+random.Uint64N(600), 1100)
			n.applyWideRowsUpTo(durableCount)
			require.NoError(t, n.log.Sync())
			file, err := disk.OpenReadWrite(directory+"/binlog.000001", vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			offset := random.Int64N(n.log.MeasureUsage().Bytes)
			_, err = file.WriteAt(make([]byte, 1+random.Int64N(n.log.MeasureUsage().Bytes-offset)), offset)
			require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
			if n.applyWideRowsUpTo(min(durableCount+random.Uint64N(600), 1100)); random.IntN(2) == 0 {
				require.NoError(t, n.log.Scrub(t.Context(), diskfile.SkipThrottling), "seed %d", seed)
			}
			disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
		}
		n := openNode(t, binlogserver.Options{FS: disk, PeerRanges: peer.serveRanges}, durableCount)
		require.NoError(t, n.log.Scrub(t.Context(), diskfile.SkipThrottling), "seed %d", seed)
		// The repair is durable, so no peer is needed again.
		n = openNode(t, binlogserver.Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})}, durableCount)
		require.NoError(t, n.log.Scrub(t.Context(), diskfile.SkipThrottling), "seed %d", seed)
		require.True(t, slices.EqualFunc(expected, n.requireEvents(binlog.DumpRequest{}).events, slices.Equal), "seed %d", seed)
	}
}

func TestRecoveryRemovesTheUnsyncedEndOfTheActiveFile(t *testing.T) {
	for _, isCompressed := range []bool{false, true} {
		const name = "/binlog.000001"
		disk, copyDirectory := vfs.NewMem(), t.TempDir()
		n := openNodeInFormat(t, isCompressed, binlogserver.Options{FS: disk}, 0)
		n.applyWideRowsUpTo(10)
		require.NoError(t, n.log.Sync())
		expected := readPlainFile(t, disk, directory+name)
		n.applyWideRowsUpTo(500)
		_, err := vfs.Clone(disk, vfs.Default, directory, copyDirectory)
		require.NoError(t, err)
		recovered, err := binlogserver.Open(copyDirectory, binlogserver.Options{})
		require.NoError(t, err)
		require.NoError(t, recovered.Close())
		require.True(t, slices.Equal(expected, readPlainFile(t, vfs.Default, copyDirectory+name)), "isCompressed: %t", isCompressed)
	}
}
