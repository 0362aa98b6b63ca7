package snapshot

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/ports"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/transport"
)

// dataset describes the rows of a test database. A row's value follows from its
// number and version, and about a third of it is incompressible.
type dataset struct {
	rowCount, rowSize, rowsPerTable int
	// getVersion returns zero for an absent row.
	getVersion func(row int) uint64
}

func keepAll(int) uint64 { return 1 }

// updateUniformly changes the given percentage of rows, and deletes a tenth of those.
func updateUniformly(percent int) func(int) uint64 {
	return func(row int) uint64 {
		switch draw := rand.New(rand.NewPCG(uint64(row), 7)).IntN(1000); {
		case draw < percent:
			return 0
		case draw < 10*percent:
			return 2
		}
		return 1
	}
}

type testDatabase struct {
	filesystem vfs.FS
	directory  string
	*storage.DB
}

func openDatabase(t testing.TB, filesystem vfs.FS, directory string) *testDatabase {
	require.NoError(t, diskfile.CreateDirectory(filesystem, directory))
	database, err := storage.Open(filesystem.PathJoin(directory, "db"), storage.Options{
		FS: filesystem, MemoryBudget: 8 << 20, Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {},
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = database.Close() })
	return &testDatabase{filesystem, directory, database}
}

func createDatabase(t testing.TB, filesystem vfs.FS, directory string, data dataset) *testDatabase {
	database := openDatabase(t, filesystem, directory)
	path, value := filesystem.PathJoin(directory, "table"), make([]byte, data.rowSize)
	for first := 0; first < data.rowCount; first += data.rowsPerTable {
		table, err := storage.NewTableWriterOn(filesystem, path)
		require.NoError(t, err)
		for row := first; row < min(first+data.rowsPerTable, data.rowCount); row++ {
			if version := data.getVersion(row); version != 0 {
				random := rand.NewPCG(uint64(row), version)
				for offset := 0; offset+24 <= len(value); offset += 24 {
					binary.LittleEndian.PutUint64(value[offset/3:], random.Uint64())
				}
				_ = table.Set(binary.BigEndian.AppendUint64([]byte{storage.FirstDataByte}, uint64(row)), value) // Close reports it.
			}
		}
		require.NoError(t, table.Close())
		require.NoError(t, database.Ingest([]string{path}))
	}
	return database
}

func (d *testDatabase) createCheckpoint(directory string) (Manifest, error) {
	return Manifest{Index: 10}, d.Checkpoint(directory)
}

func hashContent(t testing.TB, reader storage.Reader) uint64 {
	iterator, err := reader.NewIterator(nil, nil)
	require.NoError(t, err)
	digest := xxhash.New()
	for iterator.Next() {
		_, _ = digest.Write(iterator.Key())
		_, _ = digest.Write(iterator.Value())
	}
	require.NoError(t, iterator.Close())
	return digest.Sum64()
}

// testSource serves the snapshots of a database on a loopback port.
type testSource struct {
	address      string
	dial         transport.DialFunc
	expectedHash uint64
}

func startSource(t testing.TB, database *testDatabase) testSource {
	port, err := ports.ReserveOne()
	require.NoError(t, err)
	t.Cleanup(port.Release)
	address := ports.FormatAddress(port.First)
	peers, err := transport.New(transport.Options{ListenAddress: address, Logger: slog.Default(), Authorize: func(transport.Hello) error { return nil }})
	require.NoError(t, err)
	t.Cleanup(peers.Close)
	sender, err := OpenSender(database.filesystem, database.filesystem.PathJoin(database.directory, "out"), database.createCheckpoint)
	require.NoError(t, err)
	sender.Register(peers, func() {})
	peers.Serve()
	return testSource{address, func(ctx context.Context, address, service string) (net.Conn, error) {
		return peers.Dial(ctx, address, transport.Hello{Service: service})
	}, hashContent(t, database)}
}

func (s testSource) buildOptions(local *testDatabase) ReceiverOptions {
	return ReceiverOptions{
		FS: local.filesystem, Directory: local.filesystem.PathJoin(local.directory, "in"), Dial: s.dial, BytesPerSecond: 1 << 40,
		Checkpoint: local.createCheckpoint, LocalSize: func() int64 { return local.GetStatistics().TableBytes }, Logger: slog.New(slog.DiscardHandler),
	}
}

// requireTransfer completes a transfer, checks its result, and returns its
// progress and its duration without that check.
func (s testSource) requireTransfer(t testing.TB, options ReceiverOptions) (progress Progress, duration time.Duration) {
	start := time.Now()
	receiver, err := OpenReceiver(options)
	require.NoError(t, err)
	_, err = receiver.Download(t.Context(), s.address, 10, acceptManifest)
	require.NoError(t, err)
	progress = receiver.Progress()
	require.NoError(t, receiver.Install(context.Background(), func(directory string) error {
		duration = time.Since(start)
		installed, err := storage.OpenReadOnly(options.FS, directory)
		require.NoError(t, err)
		require.Equal(t, s.expectedHash, hashContent(t, installed))
		return installed.Close()
	}))
	return progress, duration
}

func TestTransferChoosesTheCheaperMethod(t *testing.T) {
	keepRows := func(first, end int) func(int) uint64 {
		return func(row int) uint64 {
			if row >= first && row < end {
				return 1
			}
			return 0
		}
	}
	for name, test := range map[string]struct {
		local, remote func(int) uint64
		// maximumFraction bounds the traffic of a delta transfer; zero expects the files.
		maximumFraction float64
	}{
		"equal":                  {keepAll, keepAll, 0.05},
		"5% updated or deleted":  {keepAll, updateUniformly(5), 0.12},
		"5% updated or inserted": {updateUniformly(5), keepAll, 0.12},
		"both ends added":        {keepRows(300, 11700), keepAll, 0.12},
		"both ends deleted":      {keepAll, keepRows(2000, 9000), 0.1},
		"90% updated":            {keepAll, updateUniformly(90), 0},
		"empty receiver":         {keepRows(0, 0), keepAll, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startSource(t, createDatabase(t, vfs.NewMem(), "/", dataset{12000, 1000, 200, test.remote}))
			progress, _ := source.requireTransfer(t, source.buildOptions(createDatabase(t, vfs.NewMem(), "/", dataset{12000, 1000, 700, test.local})))
			require.Equal(t, test.maximumFraction > 0, progress.IsDelta)
			require.Less(t, float64(progress.NetworkBytes)/float64(progress.TotalBytes), cmp.Or(test.maximumFraction, 1.01))
		})
	}
}

// The ranges here span several chunks, and the differences come in runs of every length.
func TestDeltaReproducesRandomDifferences(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawDataset := func() dataset {
			var versions []uint64
			for len(versions) < 40000 {
				version := []uint64{0, 1, 1, 1, 1, 1, 2}[random.IntN(7)]
				for range 1 << random.IntN(1+random.IntN(14)) {
					versions = append(versions, version)
				}
			}
			return dataset{40000, 24 * int(seed%3), 25000, func(row int) uint64 { return versions[row] }}
		}
		source := startSource(t, createDatabase(t, vfs.NewMem(), "/", drawDataset()))
		options := source.buildOptions(createDatabase(t, vfs.NewMem(), "/", drawDataset()))
		options.LocalSize = func() int64 { return 1 << 40 }
		progress, _ := source.requireTransfer(t, options)
		require.True(t, progress.IsDelta, "seed %d", seed)
	}
}

func TestDeltaSurvivesPowerLossAtEveryStep(t *testing.T) {
	source := startSource(t, createDatabase(t, vfs.NewMem(), "/", dataset{1200, 1000, 200, updateUniformly(5)}))
	original := vfs.NewCrashableMem()
	createDatabase(t, original, "/", dataset{1200, 1000, 500, keepAll})
	var hasResumed bool
	for step := int64(0); ; step++ {
		disk := original.CrashClone(vfs.CrashCloneCfg{})
		options := source.buildOptions(openDatabase(t, disk, "/"))
		var count atomic.Int64
		options.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose && count.Add(1) > step {
				return errorfs.ErrInjected
			}
			return nil
		}))
		receiver, err := OpenReceiver(options)
		if err == nil {
			_, err = receiver.Download(t.Context(), source.address, 10, acceptManifest)
		}
		if count.Load() <= step {
			require.NoError(t, err)
			require.True(t, hasResumed)
			return
		}
		disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * int(step%2), RNG: rand.New(rand.NewPCG(uint64(step), 0))})
		options = source.buildOptions(openDatabase(t, disk, "/"))
		receiver, err = OpenReceiver(options)
		require.NoError(t, err)
		hasResumed = hasResumed || (receiver.Progress().IsDelta && receiver.Progress().ReceivedBytes > 0)
		source.requireTransfer(t, options)
	}
}

func TestCorruptLocalTableFallsBackToTheFiles(t *testing.T) {
	source := startSource(t, createDatabase(t, vfs.NewMem(), "/", dataset{1200, 1000, 200, updateUniformly(5)}))
	disk := vfs.NewMem()
	local := createDatabase(t, disk, "/", dataset{1200, 1000, 1200, keepAll})
	names, err := disk.List("/db")
	require.NoError(t, err)
	for _, name := range names {
		if filepath.Ext(name) == ".sst" {
			content, err := disk.UnsafeGetFileDataBuffer("/db/" + name)
			require.NoError(t, err)
			content[len(content)/2] ^= 0xff
		}
	}
	progress, _ := source.requireTransfer(t, source.buildOptions(local))
	require.False(t, progress.IsDelta)
}

// BenchmarkTransfer compares both methods on 1.5 GB of rows, of which 5% changed.
func BenchmarkTransfer(b *testing.B) {
	for _, rowSize := range []int{3750, 200} {
		rowCount := 1500 << 20 / rowSize
		source := startSource(b, createDatabase(b, vfs.Default, b.TempDir(), dataset{rowCount, rowSize, rowCount / 64, updateUniformly(5)}))
		local := createDatabase(b, vfs.Default, b.TempDir(), dataset{rowCount, rowSize, rowCount / 64, keepAll})
		for _, megabytesPerSecond := range []int64{400, 110} {
			for _, method := range []string{"files", "delta", "files", "delta", "files", "delta"} {
				b.Run(fmt.Sprintf("row=%d/limit=%d/%s", rowSize, megabytesPerSecond, method), func(b *testing.B) {
					options := source.buildOptions(local)
					if options.BytesPerSecond = megabytesPerSecond << 20; method == "files" {
						options.LocalSize = func() int64 { return 0 }
					}
					for b.Loop() {
						progress, duration := source.requireTransfer(b, options)
						b.ReportMetric(duration.Seconds(), "transfer-s")
						b.ReportMetric(float64(progress.NetworkBytes)/1e6, "network-MB")
					}
				})
			}
		}
	}
}

func TestInterruptedInstallKeepsTheStagedFiles(t *testing.T) {
	source := startSource(t, createDatabase(t, vfs.NewMem(), "/", dataset{1200, 1000, 200, keepAll}))
	options := source.buildOptions(openDatabase(t, vfs.NewMem(), "/"))
	receiver, err := OpenReceiver(options)
	require.NoError(t, err)
	_, err = receiver.Download(t.Context(), source.address, 10, acceptManifest)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.Error(t, receiver.Install(ctx, func(string) error { return ctx.Err() }))
	progress, _ := source.requireTransfer(t, options)
	require.Zero(t, progress.NetworkBytes)
}

// downloadPart ends a transfer from s once it has staged fraction of the snapshot.
func (s testSource) downloadPart(t *testing.T, options ReceiverOptions, fraction float64) {
	var receiver atomic.Pointer[Receiver]
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if opened := receiver.Load(); opened != nil && operation.Kind == errorfs.OpRename && strings.Contains(operation.Path, partialName) {
			if progress := opened.Progress(); float64(progress.ReceivedBytes) > fraction*float64(progress.TotalBytes) {
				return errorfs.ErrInjected
			}
		}
		return nil
	}))
	opened, err := OpenReceiver(options)
	require.NoError(t, err)
	receiver.Store(opened)
	_, err = opened.Download(t.Context(), s.address, 10, acceptManifest)
	require.ErrorIs(t, err, errorfs.ErrInjected)
}

func TestTransferContinuesFromAnotherSender(t *testing.T) {
	// The senders have other files, and later ones have newer rows.
	startSender := func(rowsPerTable, updatedPercent int) testSource {
		return startSource(t, createDatabase(t, vfs.NewMem(), "/", dataset{12000, 1000, rowsPerTable, updateUniformly(updatedPercent)}))
	}
	first, second, third := startSender(200, 0), startSender(700, 1), startSender(500, 2)
	for name, test := range map[string]struct {
		// fractions are staged from first and from second. A maximumFraction of zero expects the files of third.
		fractions       []float64
		maximumFraction float64
	}{
		"most files":       {[]float64{0.9}, 0.25},
		"few files":        {[]float64{0.3}, 0},
		"files and deltas": {[]float64{0.85, 0.9}, 0.15},
	} {
		t.Run(name, func(t *testing.T) {
			local := openDatabase(t, vfs.NewMem(), "/")
			for index, fraction := range test.fractions {
				sender := []testSource{first, second}[index]
				sender.downloadPart(t, sender.buildOptions(local), fraction)
			}
			progress, _ := third.requireTransfer(t, third.buildOptions(local))
			require.Equal(t, test.maximumFraction > 0, progress.IsDelta)
			require.Less(t, float64(progress.NetworkBytes)/float64(progress.TotalBytes), cmp.Or(test.maximumFraction, 1.01))
		})
	}
}

func acceptManifest(Manifest) error { return nil }
