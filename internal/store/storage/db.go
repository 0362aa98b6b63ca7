package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// DB is one Pebble database. Batches become durable in commit order, each entirely or not at all,
// when their memtable is flushed. One goroutine at a time may write; any number may read.
type DB struct {
	pebbleReader
	db          *pebble.DB
	filesystem  vfs.FS
	directory   string
	emptyRanges *emptyRangeCache
	blockCache  *pebble.Cache
	// stopCacheLimiter is nil without Options.ShrinksCache.
	stopCacheLimiter func()
	bulkLoad         *bulkLoad
	shapes           *shapeCache
	pacer            *pacer
	blobs            *blobPolicy
	separation       separationRegistry
	// unreclaimedBytes is the size of the largest key range that the last ReclaimSpace could not free.
	unreclaimedBytes atomic.Uint64
	// rows is nil without Options.CachesRows, and after ReleaseRowCache.
	rows atomic.Pointer[rowCache]
	// failure ends with the first background error. Pebble retries a failed flush forever.
	failure context.Context
	// hasUnflushedBatch is false only if every committed batch is durable.
	hasUnflushedBatch bool
}

// Open opens or creates the database in directory.
func Open(directory string, options Options) (*DB, error) {
	failure, setFailure := context.WithCancelCause(context.Background())
	onFailure := options.OnFailure
	options.OnFailure = func(err error) {
		onFailure(err)
		setFailure(err)
	}
	var db *pebble.DB
	err := validateCurrentManifest(options.FS, directory)
	if err == nil && options.MustExist {
		err = validateFormatMarker(options.FS, directory)
	}
	pebbleOptions, load, shapes := newPebbleOptions(options), &bulkLoad{}, &shapeCache{}
	pebbleOptions.AddEventListener(shapes.newEventListener())
	boundaries := &indexBoundaries{isBulkLoading: load.isRunning}
	pebbleOptions.Experimental.SpanPolicyFunc = boundaries.findSpanPolicy
	pacer := &pebbleOptions.FS.(*orderingFS).pacer
	pacer.isBulkLoading = load.isRunning
	pebbleOptions.AddEventListener(pacer.newEventListener())
	isOpening := &pebbleOptions.FS.(*orderingFS).isOpening
	blobs := &blobPolicy{canRewrite: func() bool {
		return !isOpening.Load() && (options.HasCompactionSpace == nil || options.HasCompactionSpace())
	}}
	pebbleOptions.Experimental.ValueSeparationPolicy = blobs.getPolicy
	if options.Predecessor != nil {
		pebbleOptions.Cache = options.Predecessor.blockCache
	} else {
		pebbleOptions.Cache = pebble.NewCache(pebbleOptions.CacheSize)
		defer pebbleOptions.Cache.Unref()
	}
	if err == nil {
		isOpening.Store(true)
		db, err = pebble.Open(directory, pebbleOptions)
		isOpening.Store(false)
	}
	if err != nil {
		return nil, fmt.Errorf("open storage in %s: %w", directory, classifyError(directory, err))
	}
	opened := &DB{pebbleReader: pebbleReader{reader: db}, db: db, emptyRanges: newEmptyRangeCache(db), filesystem: options.FS, directory: directory, failure: failure, blockCache: pebbleOptions.Cache}
	opened.bulkLoad, opened.shapes, opened.blobs, opened.separation.db = load, shapes, blobs, db
	if !options.mayLackTables {
		err = opened.checkBlobSizes()
	}
	if err == nil && !options.readOnly && !options.disableBackgroundWork {
		err = opened.separation.reload()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open storage in %s: %w", directory, err), db.Close())
	}
	boundaries.db.Store(db)
	if opened.pacer = pacer; options.PacesWrites {
		pacer.db.Store(db)
	}
	if options.ShrinksCache {
		opened.stopCacheLimiter = startCacheLimiter(opened.blockCache)
	}
	if options.CachesRows {
		opened.rows.Store(newRowCache(options.MemoryBudget / rowCacheDivisor))
	}
	return opened, nil
}

// OpenReadOnly opens an existing database for reading, with a small cache. Failures reach the caller
// only as errors of reads.
func OpenReadOnly(fs vfs.FS, directory string) (*DB, error) {
	return Open(directory, newReadOnlyOptions(fs))
}

func newReadOnlyOptions(fs vfs.FS) Options {
	return Options{FS: fs, MemoryBudget: 1 << 20, Logger: slog.New(slog.DiscardHandler), MustExist: true, readOnly: true, OnFailure: func(error) {}}
}

// openForOneChange opens an existing database without flushes and compactions of its own.
func openForOneChange(fs vfs.FS, directory string) (*DB, error) {
	return Open(directory, Options{
		FS: fs, MemoryBudget: 1 << 20, Logger: slog.New(slog.DiscardHandler), MustExist: true, disableBackgroundWork: true, OnFailure: func(error) {},
	})
}

// Close closes the database without a flush. Every Snapshot and Iterator must be closed first.
func (d *DB) Close() error {
	if d.stopCacheLimiter != nil {
		d.stopCacheLimiter()
	}
	defer d.pacer.suspend()()
	return d.db.Close()
}

// ReleaseRowCache frees the row cache of a database that stays open only for its remaining readers.
func (d *DB) ReleaseRowCache() { d.rows.Store(nil) }

// Writer receives changes of keys. It copies its arguments.
type Writer interface {
	Set(key, value []byte) error
	Delete(key []byte) error
}

// Batch is a Writer whose changes commit atomically. A later change of a key overrides an earlier one.
type Batch struct{ batch *pebble.Batch }

// NewBatch returns an empty batch with room for size bytes.
func (d *DB) NewBatch(size int) Batch {
	return Batch{d.db.NewBatchWithSize(size, pebble.WithMaxRetainedSizeBytes(8<<20))}
}

// Set implements Writer.
func (b Batch) Set(key, value []byte) error { return b.batch.Set(key, value, nil) }

// Delete implements Writer.
func (b Batch) Delete(key []byte) error { return b.batch.Delete(key, nil) }

// DeleteRange deletes the keys of [start, end).
func (b Batch) DeleteRange(start, end []byte) error { return b.batch.DeleteRange(start, end, nil) }

// Commit makes batch visible and releases it.
func (d *DB) Commit(batch Batch) error {
	d.hasUnflushedBatch = true
	d.pacer.committedBytes.Add(int64(batch.batch.Len()))
	if err := d.rows.Load().recordBatch(batch.batch, d.emptyRanges.getNextVersion()); err != nil {
		return err
	}
	defer d.emptyRanges.endWrite()
	if err := d.emptyRanges.beginCommit(batch.batch); err != nil {
		return err
	}
	if err := batch.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	return batch.batch.Close()
}

// Flush makes every committed batch durable. It is a write, in the sense of DB.
func (d *DB) Flush() error {
	if !d.hasUnflushedBatch {
		return nil
	}
	if err := d.FlushConcurrently(); err != nil {
		return err
	}
	d.hasUnflushedBatch = false
	return nil
}

// FlushConcurrently makes the batches committed before the call durable, while writes go on.
func (d *DB) FlushConcurrently() error {
	defer d.pacer.suspend()()
	flushed, err := d.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-d.failure.Done():
		return context.Cause(d.failure)
	}
}

// Ingest atomically and durably adds sstables that do not overlap each other, and removes paths.
func (d *DB) Ingest(paths []string) error {
	if err := d.raiseInlineLimit(paths); err != nil {
		return err
	}
	// Without the flush, a crash could keep the files and lose an earlier batch.
	if err := d.Flush(); err != nil {
		return err
	}
	d.rows.Load().recordUnknownKeys(d.emptyRanges.getNextVersion())
	d.emptyRanges.beginIngestion()
	defer d.emptyRanges.endWrite()
	if err := d.db.Ingest(context.Background(), paths); err != nil {
		return err
	}
	return d.separation.reload()
}

// Checkpoint creates directory with hard links to the durable state. It omits unflushed batches.
func (d *DB) Checkpoint(directory string) error {
	return classifyError(d.directory, d.db.Checkpoint(directory))
}

// GetDurable returns the value that key would have after a crash, or nil.
func (d *DB) GetDurable(key []byte) ([]byte, error) {
	iterator, err := d.db.NewIter(&pebble.IterOptions{
		LowerBound: key, UpperBound: append(key[:len(key):len(key)], 0), OnlyReadGuaranteedDurable: true,
	})
	if err != nil {
		return nil, err
	}
	var value []byte
	if iterator.First() {
		value, err = iterator.ValueAndErr()
		value = append([]byte{}, value...)
	}
	return value, errors.Join(err, iterator.Close())
}

// EstimateSize returns the approximate bytes on disk of the flushed rows of [start, end], with their large cells.
func (d *DB) EstimateSize(start, end []byte) (uint64, error) {
	size, err := d.db.EstimateDiskUsage(start, end)
	if err != nil || !d.IsSeparating() || bytes.Compare(end, []byte{LargeCellByte}) > 0 {
		return size, err
	}
	largeSize, err := d.db.EstimateDiskUsage(GetLargeCellBound(start), GetLargeCellBound(end))
	return size + largeSize, err
}

// Statistics describe the work of a DB since it was opened, and its size.
type Statistics struct {
	// TableBytes is the size of the live files.
	TableBytes int64
	// ObsoleteBytes estimates the replaced files that iterators keep open, and the deleted rows that are still stored.
	// It includes the key ranges with deletions that ReclaimSpace could not compact, since Pebble omits the deleted rows of level 0.
	ObsoleteBytes int64
	// WrittenBytes counts the output of flushes and compactions.
	WrittenBytes uint64
	// Each flush and each ingestion can add a sorted run.
	FlushCount, IngestionCount int64
	// ReadAmplification is the number of sorted runs that a read may consult.
	ReadAmplification      int
	RunningCompactionCount int64
	// CompactionDebtBytes estimates the bytes that compactions have yet to rewrite.
	CompactionDebtBytes                                      uint64
	CompactionDuration                                       time.Duration
	MemtableBytes                                            uint64
	BlockCacheBytes, BlockCacheHitCount, BlockCacheMissCount int64
}

// GetStatistics returns the current Statistics.
func (d *DB) GetStatistics() Statistics {
	metrics := d.db.Metrics()
	total, garbage := metrics.Total(), metrics.Table.Garbage
	statistics := Statistics{
		TableBytes:             total.TablesSize + int64(metrics.BlobFiles.LiveSize),
		ObsoleteBytes:          int64(metrics.Table.ZombieSize + metrics.BlobFiles.ZombieSize + max(garbage.PointDeletionsBytesEstimate+garbage.RangeDeletionsBytesEstimate, d.unreclaimedBytes.Load())),
		WrittenBytes:           d.pacer.writtenBytes.Load(),
		ReadAmplification:      metrics.ReadAmp(),
		FlushCount:             metrics.Flush.Count,
		IngestionCount:         int64(metrics.Ingest.Count),
		RunningCompactionCount: metrics.Compact.NumInProgress,
		CompactionDebtBytes:    metrics.Compact.EstimatedDebt,
		CompactionDuration:     metrics.Compact.Duration,
		MemtableBytes:          metrics.MemTable.Size,
		BlockCacheBytes:        metrics.BlockCache.Size,
		BlockCacheHitCount:     metrics.BlockCache.Hits,
		BlockCacheMissCount:    metrics.BlockCache.Misses,
	}
	return statistics
}

// Snapshot is a Reader of the state at its creation.
type Snapshot struct {
	pebbleReader
	rows *atomic.Pointer[rowCache]
}

// NewSnapshot returns a Snapshot of the batches committed so far.
func (d *DB) NewSnapshot() Snapshot {
	version := d.emptyRanges.getVisibleVersion()
	return Snapshot{pebbleReader{d.db.NewSnapshot(), d.emptyRanges, version, d.IsSeparating()}, &d.rows}
}

// Get implements Reader.
func (s Snapshot) Get(dst, key []byte) ([]byte, bool, error) { return readRow(s.GetUnjoined, dst, key) }

// GetUnjoined implements UnjoinedReader.
func (s Snapshot) GetUnjoined(dst, key []byte) ([]byte, bool, error) {
	return s.rows.Load().readKey(s.pebbleReader, s.pebbleReader.GetUnjoined, dst, key)
}

// IsCached reports whether the row cache has a version of key. It may be called after Close.
func (s Snapshot) IsCached(key []byte) bool { return s.rows.Load().containsKey(key) }

// Close releases the snapshot.
func (s Snapshot) Close() error { return s.reader.Close() }
