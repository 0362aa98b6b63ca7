package storage

import (
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/scale"
)

const (
	// formatVersion is pinned so that a Pebble upgrade does not change the stored format.
	formatVersion = pebble.FormatValueSeparation
	// denseBlockSize applies with scale.UsesDenseStorage.
	denseBlockSize = 64 << 10
	// memtableCount is the number of memtables at which writes stall.
	memtableCount         = 4
	l0CompactionThreshold = 16
	// MaxReadAmplification is a value of Statistics.ReadAmplification above which a compaction is always due, so that a
	// writer may wait for it to fall. It is far below the value at which storage stalls all writes.
	MaxReadAmplification = 200
)

// Options configure a DB.
type Options struct {
	FS vfs.FS
	// MemoryBudget bounds the caches and the memtables together, in bytes.
	MemoryBudget int64
	Logger       *slog.Logger
	// CachesRows gives the point lookups of snapshots a cache of their own.
	CachesRows bool
	// ShrinksCache makes the block cache smaller while the live heap is near the memory limit of the process.
	ShrinksCache bool
	// PacesWrites spreads the output of flushes and compactions over time, for a database that shares its disk with a log.
	PacesWrites bool
	// Predecessor, if set, is an open database whose block cache this one shares, so that one MemoryBudget bounds both.
	Predecessor *DB
	// MustExist refuses to create a database.
	MustExist bool
	readOnly  bool
	// disableMemtableStall is for a writer that bounds its unflushed batches by itself.
	disableMemtableStall bool
	// disableBackgroundWork is for a database that is opened for one change.
	disableBackgroundWork bool
	// mayLackTables is for a database whose sstables are only listed.
	mayLackTables bool
	// BeforeFlush is called before committed batches become durable.
	BeforeFlush func()
	// HasCompactionSpace, if set, is polled by compactions, which are abandoned while it is false.
	HasCompactionSpace func() bool
	// OnFailure receives each failed background write and each corruption. The DB must not be
	// written afterward.
	OnFailure func(error)
}

// newFormatOptions returns the options that determine the layout of an sstable.
func newFormatOptions() *pebble.Options {
	options := &pebble.Options{FS: vfs.Default, FormatMajorVersion: formatVersion}
	options.Levels[0] = pebble.LevelOptions{
		BlockSize:      16 << 10,
		IndexBlockSize: 256 << 10,
		FilterPolicy:   bloom.FilterPolicy(10),
		Compression:    func() *sstable.CompressionProfile { return sstable.SnappyCompression },
	}
	if scale.UsesDenseStorage() {
		options.Levels[0].BlockSize = denseBlockSize
		options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.MinLZCompression }
	}
	return options
}

func getMemtableSize(memoryBudget int64) uint64 {
	return uint64(min(max(memoryBudget/(2*memtableCount), 256<<10), scale.Divide[int64](256<<20)))
}

// GetFileCacheSize returns the number of files that a database keeps open at most. It covers 4 TB in files of 32 MiB.
func GetFileCacheSize() int { return min(1<<17, diskfile.GetOpenFileLimit()/4) }

func newPebbleOptions(o Options) *pebble.Options {
	options := newFormatOptions()
	filesystem := &orderingFS{FS: o.FS, beforeFlush: o.BeforeFlush, hasCompactionSpace: o.HasCompactionSpace, onFailure: o.OnFailure}
	options.FS = filesystem
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.FastestCompression }
	// A lookup reads, allocates and decompresses a whole block. Ingested files keep larger ones, which compress better.
	options.Levels[0].BlockSize, options.Levels[0].IndexBlockSize = 4<<10, 32<<10
	if scale.UsesDenseStorage() {
		options.Levels[len(options.Levels)-1].BlockSize = denseBlockSize
	}
	options.Logger = pebbleLogger{logger: o.Logger, onFailure: o.OnFailure}
	options.ErrorIfNotExists, options.ReadOnly = o.MustExist, o.readOnly
	options.DisableConsistencyCheck = o.mayLackTables
	options.DisableAutomaticCompactions, options.DisableTableStats = o.disableBackgroundWork, o.disableBackgroundWork
	// The replicated log is the only write-ahead log.
	options.DisableWAL = true
	// A flushable ingestion is recovered from the WAL, so without one a crash loses it.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }

	// Pebble reserves the memtables in the block cache, so CacheSize bounds both.
	options.CacheSize = o.MemoryBudget
	if o.CachesRows {
		options.CacheSize -= o.MemoryBudget / rowCacheDivisor
	}
	options.MemTableSize = getMemtableSize(o.MemoryBudget)
	options.MemTableStopWritesThreshold = memtableCount
	if o.disableMemtableStall {
		options.MemTableStopWritesThreshold = math.MaxInt32
	}
	// The space of a dropped table is reclaimed only after its range deletion is flushed.
	options.FlushDelayDeleteRange = 10 * time.Second
	options.MaxOpenFiles = GetFileCacheSize()

	// A lookup reads a file's whole filter, so files stay small at every level.
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = scale.Divide(min(int64(16<<20)<<level, targetTableSize))
	}
	options.LBaseMaxBytes = scale.Divide[int64](512 << 20)
	// Pebble compacts L0 at half this many sublevels. Merging eight at once instead of two rewrites
	// the level below a quarter as often; see journal/storage-tuning.md.
	options.L0CompactionThreshold = l0CompactionThreshold
	// That threshold counts the files that overlap at one key, but a chain of files that each overlap only the previous
	// one also adds a sublevel for each. Only the number of files bounds the number of sublevels.
	options.L0CompactionFileThreshold = MaxReadAmplification / 2
	// The index files of a bulk load overlap and each adds a sublevel. Stalling writes on them
	// would stall the whole log behind compaction.
	options.L0StopWritesThreshold = 1000
	options.CompactionConcurrencyRange = func() (int, int) { return 1, max(2, min(runtime.GOMAXPROCS(0)/2, 6)) }

	options.EventListener = &pebble.EventListener{
		BackgroundError: func(err error) {
			if isCompactionFailure(err) {
				o.OnFailure(err)
			}
		},
		BlobFileRewriteBegin: func(info pebble.BlobFileRewriteInfo) {
			filesystem.rewrittenBlobName.Store(new(info.Input.DiskFileNum.String() + blobSuffix))
		},
		// Pebble passes the error of a rewrite only to this event.
		BlobFileRewriteEnd: func(info pebble.BlobFileRewriteInfo) {
			if isCompactionFailure(info.Err) {
				o.OnFailure(info.Err)
			}
		},
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			o.OnFailure(newCorruptionError(info.Path, info.Details))
		},
		WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
			o.Logger.Debug("storage write stall", "reason", info.Reason)
		},
	}
	return options
}

type pebbleLogger struct {
	logger    *slog.Logger
	onFailure func(error)
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf never returns, because Pebble's state is undefined after it.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.onFailure(fmt.Errorf(format, arguments...))
	select {}
}
