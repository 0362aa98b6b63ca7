package storage

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// compactionCategory is the category with which Pebble creates the output files of a compaction.
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	spaceCheckInterval                       = 1 << 20
	// abandonmentDelay bounds the rate of attempts, since Pebble starts the next compaction at once.
	abandonmentDelay = 200 * time.Millisecond
)

// errCompactionAbandoned is no failure of the DB: Pebble deletes the partial output and tries again later.
var errCompactionAbandoned = errors.New("the compaction needs more disk space than is free")

// compactionFile is an output of a compaction that leaves the last free space to the log and to flushes.
type compactionFile struct {
	vfs.File
	fs   *orderingFS
	path string
	// allowedBytes may be written before the next check of the space.
	allowedBytes int
}

func (f *compactionFile) Write(data []byte) (int, error) {
	if f.allowedBytes -= len(data); f.allowedBytes < 0 {
		if !f.fs.hasCompactionSpace() {
			if time.Sleep(abandonmentDelay); !f.fs.hasCompactionSpace() {
				return 0, f.abandon()
			}
		}
		f.allowedBytes = spaceCheckInterval
	}
	return f.File.Write(data)
}

// abandon frees the file's space. Pebble closes no file after a failed write, and keeps such a blob file until the next start.
func (f *compactionFile) abandon() error {
	err := f.Close()
	if f.File = (unsyncedFile{vfs.NewMemFile(nil)}); isBlobFile(f.path) {
		err = errors.Join(err, f.fs.Remove(f.path))
	}
	return cmp.Or(err, errCompactionAbandoned)
}

// ReclaimSpace compacts the key ranges that have deletions, which Pebble otherwise does only as further writes arrive. It skips
// the compactions that lack disk space. Rows that an open Snapshot can read stay. Blob files are rewritten in the background.
func (d *DB) ReclaimSpace(ctx context.Context) error {
	defer d.pacer.suspend()()
	d.blobs.reclaimEnd.Store(time.Now().Add(reclaimPeriod).UnixNano())
	if err := d.FlushConcurrently(); err != nil {
		return err
	}
	attempted := map[pebble.TableNum]bool{}
	// Tables that are flushed during the call are left to the next one.
	var sequenceLimit pebble.SeqNum
	var unreclaimedBytes uint64
	for {
		levels, err := d.db.SSTables(pebble.WithProperties())
		if err != nil {
			return err
		}
		// Pebble drops the tombstones of the last level by itself.
		lastLevel := levels[len(levels)-1]
		levels = levels[:len(levels)-1]
		if len(attempted) == 0 {
			for _, table := range slices.Concat(levels...) {
				sequenceLimit = max(sequenceLimit, table.LargestSeqNum)
			}
		}
		// A listing reads every file, so each serves a whole level.
		tables := selectDisjointTables(levels, func(table pebble.SSTableInfo) bool {
			return table.Properties.NumDeletions > 0 && table.LargestSeqNum <= sequenceLimit && !attempted[table.FileNum]
		})
		if len(tables) == 0 {
			pinnedBytes, err := d.measureDeletedBlobs(lastLevel)
			d.unreclaimedBytes.Store(max(unreclaimedBytes, pinnedBytes))
			return err
		}
		for _, table := range tables {
			attempted[table.FileNum] = true
			err = d.db.Compact(ctx, table.Smallest.UserKey, slices.Concat(table.Largest.UserKey, []byte{0}), false)
			if errors.Is(err, errCompactionAbandoned) {
				var size uint64
				size, err = d.db.EstimateDiskUsage(table.Smallest.UserKey, table.Largest.UserKey)
				unreclaimedBytes = max(unreclaimedBytes, size)
			}
			if err != nil {
				return err
			}
		}
	}
}

// measureDeletedBlobs returns the size of the tables of lastLevel that have blob files and a range deletion, which only
// a snapshot keeps there. Pebble's estimate of deleted bytes omits those files.
func (d *DB) measureDeletedBlobs(lastLevel []pebble.SSTableInfo) (size uint64, err error) {
	hasRangeDeletion := map[uint64]bool{}
	for _, table := range lastLevel {
		hasRangeDeletion[uint64(table.FileNum)] = table.Properties.NumRangeDeletions > 0
	}
	tables, _, err := d.listLiveFiles()
	for _, table := range tables {
		if hasRangeDeletion[table.number] && len(table.blobs) > 0 {
			size += table.size
		}
	}
	return size, err
}

// selectDisjointTables returns the eligible tables of the first level that has any, but only one of level 0, whose tables overlap.
func selectDisjointTables(levels [][]pebble.SSTableInfo, isEligible func(pebble.SSTableInfo) bool) (selected []pebble.SSTableInfo) {
	for level := 0; level < len(levels) && len(selected) == 0; level++ {
		for _, table := range levels[level] {
			if isEligible(table) && (level > 0 || len(selected) == 0) {
				selected = append(selected, table)
			}
		}
	}
	return selected
}
